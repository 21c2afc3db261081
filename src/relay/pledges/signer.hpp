// Chooses what a maker's next sheet holds. It signs a payment only if all of these hold:
//
//   - It has marked no rival. Otherwise the payment is an open entry of the pool, and so never a stem.
//   - Each earlier conflict key of its sender is spent, or has a pledge of this maker. Unless the last of
//   those
//     is pledged by all, the payment is signed as its follower.
//   - The sender's account covers them all.
//   - It expires `tuning::kPledgeMargin` or more after the newest block's time.
//   - The unsettled pledges stay within `Settings::block_bytes`.
//
// What other makers have signed goes first, so that they agree. The rest must bid the going rate, and the
// best go first. An unsettled pledge is signed again under a new roster, after a restart or a fork, when what
// it followed has been settled, and before peers forget its sheet while it lacks a signature.
//
// A pledge that no block could take has followed a payment that lost to a rival. So it will never count, and
// it gives up its room when that is short. Or a cheat could fill the room for an hour at the price of one
// payment.
#pragma once

#include "relay/pledges/pledge_book.hpp"
#include "relay/pledges/spendable.hpp"

namespace larkspur {

class Signer {
 public:
  Signer(const Spendable& spendable, Marks& marks, const PledgeBook& book)
      : spendable_(spendable), marks_(marks), book_(book) {}

  // Holds the marks against the ledger. Call it after any change of that, before the next sheet or draft.
  // Only a ledger that is `current` shows that a pledge will never count.
  void review(const ChainHead& head, bool current);
  void roster_changed();
  // Another maker has named it.
  void heard_of(Fingerprint id) { heard_.push_back(id); }
  // Call in place of `fill` while the maker may not sign.
  void idle();
  // The caller gives the sheet the marks' next number, unless it is empty.
  void fill(Time now, const ChainHead& head, MakerIndex own, wire::Sheet::Contents& sheet);
  static bool is_full(const wire::Sheet::Contents& sheet) {
    return sheet.outright.size() + sheet.followers.size() >= wire::kMaxSheetIds;
  }

 private:
  void follow_run(Marks::Entry& first, PolicyData account);
  void follow_going_rate(Time now);
  void queue_heard(MakerIndex own);
  void queue_fresh();
  void queue_passed_over(MakerIndex own);
  void sign_all(std::deque<Slot>& slots, const ChainHead& head, wire::Sheet::Contents& sheet);
  void prefetch(const Slot& slot) const;
  bool sign(const Slot& slot, const ChainHead& head, wire::Sheet::Contents& sheet);
  std::optional<Transaction> choose(const Slot& slot, const ChainHead& head, const PolicyData& account) const;

  const Spendable& spendable_;
  Marks& marks_;
  const PledgeBook& book_;
  Position next_entry_ = spendable_.pool.end();
  std::vector<Fingerprint> heard_;
  // The slots to try, in this order.
  std::deque<Slot> of_others_;
  std::deque<Slot> fresh_;
  std::deque<Slot> again_;
  bool looks_back_ = true;                     // at the entries that it has passed over
  std::deque<std::pair<Time, double>> rates_;  // the lowest going rate of late is the first
};

// Whether a maker whose newest block has this time may sign it.
bool expires_late_enough(Minute expiry, std::optional<std::chrono::sys_seconds> time);

}  // namespace larkspur
