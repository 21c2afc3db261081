// Where some of the pool's bodies lay at one moment, so that another thread can read them.
//
// The pool goes on meanwhile, and may delete or rewrite a segment. So a body that is not there is no sign of
// damage, and is only left out. `Pool::body` then has the last word.
#pragma once

#include <functional>

#include "larkspur/chain.hpp"
#include "store/disk/disk.hpp"

namespace larkspur::store {

class DetachedBodies {
 public:
  struct Place {
    std::size_t index = 0;  // the caller's name for it
    Fingerprint id;
    Position segment = 0;
    std::size_t offset = 0;
    std::size_t size = 0;  // of the record's payload
  };

  // Both must outlive it.
  DetachedBodies(const Chain& chain, Folder& folder) : chain_(chain), folder_(folder) {}

  void add(const Place& place) { places_.push_back(place); }
  void add(std::size_t index, const RawTx& body) { in_memory_.emplace_back(index, body); }
  // On any one thread. It goes in the order of the log, so that it opens each file once.
  void read(const std::function<void(std::size_t index, const RawTx&)>& take);

 private:
  const Chain& chain_;
  Folder& folder_;
  std::vector<Place> places_;
  std::vector<std::pair<std::size_t, RawTx>> in_memory_;
};

}  // namespace larkspur::store
