// The short ids that the censor has heard on any of its links, each once.
//
// Many threads may `add` and `read` at the same time. An id can be read only after the next `publish`, which
// must run alone. So what a simulated censor knows does not depend on the order in which threads ran.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <mutex>
#include <span>
#include <vector>

#include "larkspur/tx_id.hpp"

namespace larkspur::lab {

class HeardIds {
 public:
  void add(ShortId id);
  void publish();
  // The published ids, oldest first.
  std::span<const ShortId> read() const { return published_; }

 private:
  std::vector<ShortId> published_;
  boost::unordered_flat_set<ShortId> known_;  // the same ids
  std::mutex mutex_;
  std::vector<ShortId> added_;
};

}  // namespace larkspur::lab
