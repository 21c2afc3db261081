// Sees to it that the chain hears of a reset that damage has forced.
//
// A snapshot with no parent does not say what it builds on. It may have been made for the old ledger, and
// lack most accounts. So it is refused until the loss is made up: the ledger is back at the height that it
// had, or has taken a snapshot that names its parent. The operator may also remove the note.
//
//   ledger-lost   that height, in 8 bytes. It is empty if the damage has hidden it.
#pragma once

#include "store/ledger/durable_ledger.hpp"

namespace larkspur::store {

class LostLedger {
 public:
  // Call it before the damaged files go.
  static void leave_note(Folder& folder);

  LostLedger(Folder& folder, DurableLedger& ledger);

  bool may_build_on_it(const Block& block) const { return lost_height_ && block.since && !block.parent; }
  // Call the one before the ledger is given a block, and the other after each piece that it takes.
  void note_coming(const Block& block) { is_snapshot_ = block.since.has_value(); }
  void end_if_made_up();

 private:
  Folder& folder_;
  DurableLedger& ledger_;
  std::optional<std::uint64_t> lost_height_;
  bool is_snapshot_ = false;
};

}  // namespace larkspur::store
