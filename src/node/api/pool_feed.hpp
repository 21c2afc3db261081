// GET /v1/pool: the pool in order of delivery, as a page or as a live stream of server-sent events.
//
// A reader is only a cursor into the store. Entries are read a few dozen at a time, when its socket has
// room, so a reader costs the same little memory however slow it is and however much it asks for.
//
// Readers are what makes the store sync promptly: a stream for as long as it is attached, and a page if it
// would otherwise miss an entry that is over 50 ms old. The page then waits for that one sync.
#pragma once

#include "node/http/http.hpp"
#include "store/store.hpp"

namespace larkspur {

// After this a reader is told what there is, since the disk may never answer.
inline constexpr Duration kLongestWaitForSync = std::chrono::milliseconds(500);

// As the API spells an entry of the pool with this fate.
std::string_view state_name(Fate fate);

class PoolFeed {
 public:
  // Pages in progress and streams together. Each holds at most about 140 KiB.
  static constexpr std::size_t kMaxReaders = 512;

  explicit PoolFeed(Store& store) : store_(store) {}

  // The response must not outlive this.
  HttpResponse answer(const HttpRequest& request);

 private:
  class Reader;

  Store& store_;
  std::size_t readers_ = 0;
  std::size_t streams_ = 0;
};

}  // namespace larkspur
