// Sees to it that the chain hears of a reset that damage has forced.
//
// A snapshot with no parent does not say what it builds on. It may have been made for the old ledger, and
// lack most accounts. So it is refused until the loss is made up: the ledger is back at the height that it
// had. If the damage has hidden that, it takes a snapshot that names its parent, or a block that is dated
// after this start. Blocks with no date must have come for so long that the first is forgotten. The operator
// may also remove the note.
//
//   ledger-lost   that height, in 8 bytes. Format 4 left it empty, and then it ends with any block.
#pragma once

#include "store/ledger/durable_ledger.hpp"

namespace larkspur::store {

class LostLedger {
 public:
  // Call it before the damaged files go.
  static void leave_note(Folder& folder);

  LostLedger(Folder& folder, DurableLedger& ledger, std::int64_t wall_ms);

  bool may_build_on_it(const Block& block) const { return lost_height_ && block.since && !block.parent; }
  // Call the one before the ledger is given a block, and the other after each piece that it takes.
  void note_coming(const Block& block);
  void end_if_made_up();

 private:
  Folder& folder_;
  DurableLedger& ledger_;
  std::optional<std::uint64_t> lost_height_;
  std::chrono::sys_seconds started_at_;
  bool seems_new_;
};

}  // namespace larkspur::store
