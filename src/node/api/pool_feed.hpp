// GET /v1/pool: the pool in order of delivery.
//
// Readers are what makes the store sync promptly: a stream for as long as it is attached, and a page if it
// would otherwise miss an entry that is over 50 ms old. The page then waits for that one sync.
//
// An entry that only one clock calls expired may come back, and a reader that had passed it would never know.
// So a stream shows it, as `expired`. So does a page if the chain gives its time, which soon ends the doubt.
// Without that, the doubt lasts 70 minutes after any long stop, so a page leaves it out and says so.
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

  PoolEpochs& epochs() { return epochs_; }
  // The response must outlive neither this nor `readers`.
  HttpResponse answer(const HttpRequest& request, FeedReaders& readers);

 private:
  class Reader;

  Store& store_;
  const Relay& relay_;
  PoolEpochs epochs_;
  std::size_t streams_ = 0;
};

}  // namespace larkspur
