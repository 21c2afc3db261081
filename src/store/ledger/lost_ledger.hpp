// Sees to it that the chain hears of a reset that damage has forced.
//
// A snapshot with no parent does not say what it builds on. It may have been made for the old ledger, and
// lack most accounts. So it is refused until the ledger has a block, or the operator has removed the note.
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

  bool may_build_on_it(const Block& block) const {
    return is_noted_ && ledger_.height() == 0 && block.since && !block.parent;
  }

 private:
  const Ledger& ledger_;
  bool is_noted_;
};

}  // namespace larkspur::store
