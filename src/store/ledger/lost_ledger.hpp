// Sees to it that the chain hears of a reset that damage has forced.
//
// A snapshot with no parent does not say what it builds on. The first to come may be one that was begun for
// the old ledger, and that lacks most accounts. So it is refused, however often it comes. Its poster then
// learns that the height is 0, and makes another.
#pragma once

#include "larkspur/ledger.hpp"
#include "store/disk/disk.hpp"

namespace larkspur::store {

class LostLedger {
 public:
  static constexpr const char* kNote = "ledger-lost";  // an empty file, which the repair leaves

  LostLedger(Folder& folder, const Ledger& ledger)
      : ledger_(ledger), is_noted_(folder.open(kNote) != nullptr) {
    if (is_noted_ && ledger.height() > 0) folder.remove(kNote);
  }

  bool may_build_on_it(const Block& block) {
    const std::pair reach(block.since.value_or(0), block.height);
    if (!is_noted_ || ledger_.height() > 0 || block.parent || reach.first == 0) return false;
    if (!first_) first_ = reach;
    return first_ == reach;
  }

 private:
  const Ledger& ledger_;
  bool is_noted_;
  std::optional<std::pair<std::uint64_t, std::uint64_t>> first_;
};

}  // namespace larkspur::store
