// A node that makes blocks: its key, when it signs a sheet, and when it may draft.
//
// Neither a sheet nor a draft leaves before its marks are on disk. Each sheet's number is saved with them,
// and an idle maker signs an empty sheet each second. So a disk that is a few seconds old lacks a number that
// peers hold, and that is how a maker notices one. It then takes a new key, as a wiped maker does, and drafts
// nothing until the chain has let that in as a newcomer.
//
// So after a restart it first asks its peers. It signs nothing until one has answered, unless it has nobody
// to dial. It drafts after `tuning::kAskingForOwnSheets` even so, since its pledges must not expire for want
// of a peer. It can't notice an old disk if no peer is in reach, or if the roster has changed meanwhile.
#pragma once

#include <tl/expected.hpp>

#include "relay/pledges/sheet_flood.hpp"
#include "relay/pledges/signer.hpp"

namespace larkspur {

class Maker {
 public:
  // What all of a node's pledging shares.
  struct Shared {
    const Sheets& sheets;
    const SheetFlood& flood;
    const PledgeBook& book;
    const ChainHead& head;
  };

  Maker(Time now, Context context, const Spendable& spendable, Shared shared, MakerMemory memory);

  const MakerKey& key() const { return keys_.key(); }
  void roster_changed(Time now);
  void ledger_changed() { reviewed_at_.reset(); }
  void head_changed();
  void blocks_dropped(std::uint64_t above);
  void heard_of(Fingerprint id) { signer_.heard_of(id); }
  // A peer has brought this genuine sheet.
  void fetched(const wire::Sheet& sheet);

  // The ledger is `whole` unless it has half of a block. A sheet needs it `current` too.
  void tick(Time now, bool whole, bool current);
  Time deadline() const { return tick_at_; }
  tl::expected<BlockDraft, NoDraft> draft(Time now, const BlockHash& parent, std::chrono::sys_seconds time,
                                          std::size_t max_bytes, bool whole);

  std::optional<MarksToSave> poll_save() { return marks_.poll_save(); }
  // Returns the sheet that has waited for that, if any.
  std::optional<wire::Sheet> synced(std::uint64_t save);
  void recalled(const RecalledShelf& shelf);
  bool is_synced(std::uint64_t save) const { return save <= synced_; }
  void describe(PledgeStatus& status) const;

 private:
  void take_new_key();
  void hear_peers(Time now);
  void review(bool current);

  Context context_;
  Spendable spendable_;
  Shared shared_;
  Random random_;
  std::uint64_t synced_;
  bool has_heard_peers_;  // or its key is new
  Marks marks_;
  MakerKeys keys_;
  Signer signer_;
  Time asking_since_;
  Time tick_at_;
  Time signed_at_ = kLongAgo;
  std::optional<std::uint64_t> reviewed_at_;  // the number of the last sheet then
  std::optional<wire::Sheet> unsynced_;
  std::uint64_t save_of_sheet_ = 0;
  unsigned keys_given_up_ = 0;
};

}  // namespace larkspur
