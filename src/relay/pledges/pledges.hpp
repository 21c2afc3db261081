// Joins the parts of pledging, as far as this node needs them.
//
// A public node carries sheets. A shop's node reads them too, and a maker's also signs them. A home node that
// is neither takes no part. Sheets are read and signed only while the ledger is current, since the roster of
// an old one may have been dismissed.
#pragma once

#include "relay/pledges/maker.hpp"

namespace larkspur {

class Pledges {
 public:
  Pledges(Time now, Context context, const Chain& chain, const Ledger& ledger, Policy& policy,
          MakerMemory memory);

  // These two take effect by the next review.
  void want(bool wanted) { wanted_ = wanted; }
  void ledger_current_until(Time until) { current_until_ = until; }
  // The ledger has taken a block or a piece of one, or has dropped those above some height.
  void ledger_changed(Time now, bool partial, std::optional<std::uint64_t> dropped_above);

  void greeted(PeerId peer) { flood_.greeted(peer); }
  void disconnected(PeerId peer) { flood_.disconnected(peer); }
  // Returns whether the message is one of `wire::kSheets`, on a link that has that feature.
  bool receive(Time now, PeerId peer, const wire::Message& message);
  SheetFlood& flood() { return flood_; }

  void review(Time now);
  void tick(Time now);
  Time deadline() const { return maker_ ? maker_->deadline() : kNever; }

  Time pledged_since(const TxId& id) const { return book_.pledged_since(id.fingerprint()); }
  std::optional<Fingerprint> poll_pledged() { return newly_pledged_.pop(); }
  WaitingFor waiting_for(Time now, const TxId& id) const;
  std::vector<MakerKey> signed_by(const TxId& id) const;
  PledgeStatus status(Time now) const;

  tl::expected<BlockDraft, NoDraft> draft(Time now, const BlockHash& parent, std::chrono::sys_seconds time,
                                          std::size_t max_bytes);
  std::optional<MarksToSave> poll_save() { return maker_ ? maker_->poll_save() : std::nullopt; }
  void synced(Time now, std::uint64_t save);
  void recalled(const RecalledShelf& shelf) {
    if (maker_) maker_->recalled(shelf);
  }
  bool is_synced(std::uint64_t save) const { return maker_ && maker_->is_synced(save); }

 private:
  bool reads() const { return wanted_ || maker_; }
  bool is_current(Time now) const { return now < current_until_; }
  void follow_ledger(Time now);
  void read_sheets(Time now);
  bool awaits_earlier(const Header& header) const;

  Context context_;
  Spendable spendable_;
  ChainHead head_;
  Sheets sheets_;
  SheetFlood flood_;
  PledgeBook book_;
  std::unique_ptr<Maker> maker_;
  Fifo<Fingerprint> newly_pledged_;
  Time current_until_ = kLongAgo;
  bool wanted_ = false;
  bool is_whole_ = true;  // the ledger does not have half of a block
};

}  // namespace larkspur
