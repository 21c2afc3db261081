// GET /v1/pool: the pool in order of delivery.
//
// Readers are what makes the store sync promptly: a stream for as long as it is attached, and a page if it
// would otherwise miss an entry that is over 50 ms old. The page then waits for that one sync.
//
// An entry that only one clock calls expired may come back, and a reader that had passed it would never know.
// So a stream shows it, as `expired`. So does a page if the chain gives its time, which soon ends the doubt.
// Without that, the doubt lasts 70 minutes after any long stop, so a page leaves it out and says so.
//
// An entry that was dropped and has come again is left out. After a vast flood the pool can't tell which
// those are, and leaves out too many. A new log then begins, which has them all. That happens at most once a
// minute, so a cheat can't keep readers from reaching the end.
#pragma once

#include "node/api/feed.hpp"
#include "node/api/pool_epochs.hpp"
#include "store/store.hpp"

namespace larkspur {

// As the API spells an entry of the pool with this fate.
std::string_view state_name(Fate fate);

class PoolFeed {
 public:
  PoolFeed(Store& store, const Relay& relay) : store_(store), relay_(relay) {}

  // Call it once, before any reader comes. If it fails, the node must not serve readers.
  [[nodiscard]] bool name_log(const std::filesystem::path& folder);
  // The response must outlive neither this nor `readers`.
  HttpResponse answer(const HttpRequest& request, FeedReaders& readers);

 private:
  class Reader;

  void renew_log_if_due();

  Store& store_;
  const Relay& relay_;
  PoolEpochs epochs_;
  bool hides_new_entries_ = false;  // perhaps: some were left out while the pool could not tell
  Time renews_at_ = kLongAgo;
  std::size_t streams_ = 0;
};

}  // namespace larkspur
