// GET /v1/pool: the pool in order of delivery.
//
// Readers are what makes the store sync promptly: a stream for as long as it is attached, and a page if it
// would otherwise miss an entry that is over 50 ms old. The page then waits for that one sync.
#pragma once

#include "node/api/feed.hpp"
#include "store/store.hpp"

namespace larkspur {

// As the API spells an entry of the pool with this fate.
std::string_view state_name(Fate fate);

class PoolFeed {
 public:
  explicit PoolFeed(Store& store) : store_(store) {}

  // The response must outlive neither this nor `readers`.
  HttpResponse answer(const HttpRequest& request, FeedReaders& readers);

 private:
  class Reader;

  Store& store_;
  std::size_t streams_ = 0;
};

}  // namespace larkspur
