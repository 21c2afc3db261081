// The body of PUT /v1/chain/snapshot, line by line: the step's head, its blocks, every account by rising key,
// and their count. Without that last line a body that broke off would pass for all the accounts.
//
// Its calls wait for the sender and for the disk, so they belong on a thread of their own. It holds one line.
#pragma once

#include "node/api/sorted_spends.hpp"
#include "node/api/step_json.hpp"
#include "node/http/body_stream.hpp"

namespace larkspur {

class SnapshotReader {
 public:
  // As large as a whole step, so that any block fits.
  static constexpr std::size_t kLongestLine = std::size_t{256} << 20;

  template <typename T>
  using Read = tl::expected<T, HttpResponse>;

  SnapshotReader(const StepJson& json, BodyStream& body) : json_(json), body_(body) {}

  Read<Step> read_head();
  // Returns whether it had any block.
  Read<bool> read_rest(SnapshotSink& sink);

 private:
  // It is good until the next call. Nothing at the end of the body. Blank lines are passed over.
  Read<std::optional<std::string_view>> next_line();
  HttpResponse wrong_line(const BadField& wrong) const;
  Read<void> take_block(const boost::json::object& members, StepJson::Lists& lists, SnapshotSink& sink);
  Read<void> take_account(const StepJson::Read<AccountUpdate>& update, SnapshotSink& sink);
  Read<void> take_count(const boost::json::object& members, SnapshotSink& sink);
  Read<void> flush_accounts(SnapshotSink& sink);
  HttpResponse first_unspent() const;

  const StepJson& json_;
  BodyStream& body_;
  std::string text_;
  std::size_t line_begins_ = 0;  // in `text_`
  std::uint64_t line_number_ = 0;
  BlockId keep_;
  std::uint64_t last_height_ = 0;
  SortedSpends spends_;
  std::vector<AccountUpdate> accounts_;
  std::uint64_t account_count_ = 0;
  Sender last_key_{};
};

}  // namespace larkspur
