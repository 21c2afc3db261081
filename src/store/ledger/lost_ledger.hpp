// Sees to it that the chain hears of a reset that damage has forced.
//
// A snapshot with no parent does not say what it builds on. If it is a run's first post, it may have been
// begun for the old ledger, and lack most accounts. So it is refused, however often it comes. Any refusal
// tells the poster that the height is 0, so its next snapshot is whole.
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
    if (!is_noted_ || ledger_.height() > 0) return false;
    const std::pair reach(block.since, block.height);
    if (!first_) first_ = reach;
    return block.since && !block.parent && first_ == reach;
  }

 private:
  const Ledger& ledger_;
  bool is_noted_;
  std::optional<std::pair<std::optional<std::uint64_t>, std::uint64_t>> first_;
};

}  // namespace larkspur::store
