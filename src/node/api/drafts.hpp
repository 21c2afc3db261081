// POST /v1/chain/draft: the payments for a maker's next block.
//
// A request waits while the relay says "not yet", and then until its marks are synced. The answer is made
// from the payments in memory, so nothing that happens to the pool can cut it short.
#pragma once

#include <vector>

#include "larkspur/relay.hpp"
#include "node/api/feed.hpp"

namespace larkspur {

class Drafts {
 public:
  static constexpr std::size_t kMostAtOnce = 16;
  static constexpr Duration kLongestWait = tuning::kAskingForOwnSheets + std::chrono::seconds(3);

  // `marked` has the shell save the relay's new marks.
  Drafts(boost::asio::io_context& io, Relay& relay, const Chain& chain, const Ledger& ledger,
         std::function<void()> marked);

  // For `Api::prepare`.
  PreparedRequest prepare(const HttpRequest& request);
  // Call when marks have been synced.
  void advance();

 private:
  struct Question {
    BlockHash parent{};
    std::chrono::sys_seconds time;
    std::size_t max_bytes = 0;
    FeedQuery shown;
  };
  struct Waiting {
    Question question;
    HttpReply reply;
    Time give_up_at;
    std::optional<BlockDraft> draft{};
    std::uint64_t height = 0;  // of its parent
  };

  static tl::expected<Question, BadField> parse(const HttpRequest& request);
  std::optional<HttpResponse> answer(Waiting& waiting);

  Relay& relay_;
  const Chain& chain_;
  const Ledger& ledger_;
  std::function<void()> marked_;
  std::vector<Waiting> waiting_;
  Alarm retry_;
};

// Adds the roster to the status, and a maker's own key.
void describe_makers(const PledgeStatus& status, boost::json::object& document);

}  // namespace larkspur
