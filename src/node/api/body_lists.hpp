// The long answers that a maker of blocks asks for: POST /v1/transactions/lookup, and the entries that GET
// /v1/pool/best has chosen. They read only the pool, so a stem is never among them.
//
// Their bodies lie all over the pool's log, and each takes microseconds to read, hash and write as JSON. So
// the event loop only finds where they are, and up to four threads do the rest, which start with the first
// long answer. They keep a few thousand ahead of the socket, so an answer holds 4 MiB, or 16 at most.
#pragma once

#include <boost/asio/io_context.hpp>

#include "node/api/feed.hpp"
#include "program/lazy_threads.hpp"
#include "store/store.hpp"

namespace larkspur {

// One of the `entries` of a block, as JSON.
void append_block_entry(const Chain& chain, const FeedQuery& shown, const RawTx& body, std::string& out);

class BodyLists {
 public:
  static constexpr std::size_t kMostIds = 10'000;
  // With room for the layout that a JSON printer adds.
  static constexpr BodyLimits kLookupBodies{kMostIds * 128, std::size_t{64} << 20};
  static constexpr long kMostAtOnce = 16;

  // `wake_readers` is `HttpServer::resume_bodies`. No response may be read once this is gone.
  BodyLists(boost::asio::io_context& io, Store& store, std::function<void()> wake_readers)
      : io_(io), store_(store), wake_readers_(std::move(wake_readers)) {}

  // For `Api::prepare`. It parses the JSON.
  PreparedRequest prepare_lookup(const HttpRequest& request);
  // If there are too many under way.
  std::optional<HttpResponse> refusal() const;
  // A later entry may depend on an earlier one. So if one expires before it is read, the list ends there.
  HttpResponse entries(std::vector<Position> positions, std::uint64_t height, const FeedQuery& shown);

 private:
  class List;
  class Entries;
  class Lookup;

  void run_aside(std::function<void()> job);

  boost::asio::io_context& io_;
  Store& store_;
  std::function<void()> wake_readers_;
  std::shared_ptr<void> ticket_ = std::make_shared<bool>();  // each answer that is under way has a copy
  LazyThreads threads_;
};

}  // namespace larkspur
