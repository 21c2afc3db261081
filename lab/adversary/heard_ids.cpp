#include "lab/adversary/heard_ids.hpp"

#include <algorithm>

namespace larkspur::lab {

void HeardIds::add(ShortId id) {
  if (known_.contains(id)) return;
  const std::lock_guard lock(mutex_);
  added_.push_back(id);
}

void HeardIds::publish() {
  std::ranges::sort(added_);
  for (const ShortId id : added_) {
    if (known_.insert(id).second) published_.push_back(id);
  }
  added_.clear();
}

}  // namespace larkspur::lab
