// What each peer may cost this node. There is one rule: a link pays for every byte that it carries, and a
// little for each pool entry that is read on its behalf. Only these are free:
//
//   - a transaction that is new to the pool, a push, and a stem. At home, a peer pays for a new one that it
//     pushes after its share has been taken away;
//   - at home, pushes of what the pool holds, up to the bytes that other peers have lately fetched from us.
//     Those were news to the network, so our pushers bring them back;
//   - at a public node, two bodies for each pool entry. Serving the pool is what such a node is for;
//   - at a public node, a funded sender's body that the pool declines, if it is a launch or its budget is
//     spent. A cheat can make any two pools differ, and must not be able to part their nodes.
//   Until the node has a ledger, any sender may be funded;
//   - at a public node, the frame of a message that has transactions;
//   - an answer that the pool can't take because its disk lags or is full, if the budget is spent. That is
//   two
//     bodies at most for each id that was asked for;
//   - a sheet that we asked for, and a new one that a public node gives. See relay/pledges/sheet_flood.hpp.
//
// A link earns an allowance with time and with the pool's growth, and can save up a little of it. It has one
// credit for what we take from the peer, and one for what we give it. So helping a peer never stops us from
// hearing it. While a credit is below zero we ask for nothing, or answer nothing. A peer that goes on
// sending regardless is dropped. An address keeps its debts, so a new link gains it nothing at once.
//
// But the node at that address may have lost its disk, or be another. So a public node gives each further
// link a *second helping*: it repays one body for each pool entry, with its listing, over
// `tuning::kSecondHelping`.
//
// A home node may be the only way out for thousands of payments, if its other peers have echoed them. It
// can't tell the last honest peer from a hostile one that only claims to lack them. So any peer may *borrow*
// for the first copy of an entry, whoever's it is. It pays
// that back from the allowance that it does not use. So loans add only once to what a peer costs, however
// long it stays.
//
// Some charges are no fault of the peer. Its clock or its ledger may differ from ours, another peer may have
// been quicker, and it may not have heard that we want no more pushes. Whichever byte ends a link, the peer
// is blamed only if it would have been dropped without those charges too.
//
// Savings that are nothing to a fast line can fill a slow one for many seconds. So while a home node's line
// is congested, a peer that wastes far more than the others *rests*: its credit counts as spent, so it is
// asked for nothing. It is dropped only for what we never asked for. An answer and a push are of our own
// making, and their sender can't know that they are of no use. What an honest peer usually sends is excused
// altogether, up to the pool's growth, and a peer is blamed only beyond that. One that comes back is held to
// this rule for half a minute, congested or not. A pusher is compared with the other pushers too, since they
// alone bring what a lagging ledger declines.
//
// If most outbound peers run low together, the cause is not one of them. Our ledger may differ from theirs,
// or they may all have lost their disks. Then none of them is held back, unless we take over twice as much
// from it as from the median one: a cheating sender can bring that state about. A home node's upload has a
// total as well, which holds even then. It earns twice a link's allowance, and can save up one pool's worth.
#pragma once

#include "relay/links/links.hpp"

namespace larkspur {

enum class Flow : std::uint8_t { kTaken, kGiven };

class Budgets {
 public:
  Budgets(Time now, const Settings& settings, const Pool& pool, Links& links);

  void connected(PeerId peer);
  // Call while `links` still knows the peer.
  void disconnected(PeerId peer);
  void pool_grew(std::size_t bytes) { growth_ += static_cast<std::int64_t>(bytes); }
  // Pays the allowances. Call several times a second.
  void review(Time now);

  // `why` is `kUnwanted` for a charge that is no fault of the peer.
  void charge(PeerId peer, Flow flow, std::size_t bytes, Drop::Why why = Drop::Why::kMisbehaved);
  void charge_reading(PeerId peer, Flow flow, std::size_t entries) {
    charge(peer, flow, (entries + tuning::kEntriesReadPerByte - 1) / tuning::kEntriesReadPerByte);
  }
  // For what the peer sends at its own pace, which is all but its tallies and their pages.
  void charge_waste(PeerId peer, std::size_t bytes, Drop::Why why = Drop::Why::kMisbehaved);
  // For a body that the pool holds.
  void charge_copy(PeerId peer, Flow flow, std::size_t bytes, Drop::Why why = Drop::Why::kMisbehaved);
  // The same, if it came as a push that we had subscribed to.
  void charge_pushed_copy(PeerId peer, std::size_t bytes, Drop::Why why);
  // At home: the peer has been given this many bytes of an entry that it had not been given before.
  void gave_first_copy(PeerId peer, std::size_t bytes);
  // Call before the charge for a body that an honest peer might have sent. It is no sign of a flood.
  void excuse(PeerId peer, std::size_t bytes) {
    accounts_[peer].excused_lately += static_cast<std::int64_t>(bytes);
  }
  // The same for one that is rare from an honest peer, but that we asked for.
  void invited(PeerId peer, std::size_t bytes) {
    accounts_[peer].invited_lately += static_cast<std::int64_t>(bytes);
  }
  // Call before the charge for a body that we asked for. The peer must pay that debt, but is not dropped for
  // it, since we ask for nothing more meanwhile.
  void allow_overdraft(PeerId peer, std::size_t bytes);
  // For such a body, if it is declined.
  void charge_declined_answer(PeerId peer, std::size_t bytes);
  // Cancels the debt that such bodies have run up, and leaves it enough for the lists that name more.
  void forgive_overdraft(PeerId peer);
  // For a body that was declined, and that a block has since made welcome. A peer can bring that about at
  // will and never send the body again, so at home refunds have a rate, and are kept for when the credit is
  // low.
  void refund(PeerId peer, std::size_t bytes);
  // For what must not hold up the peer's payments. It is paid for from the allowance that the peer does not
  // use. False while the peer owes more for such things than it can save up.
  bool try_giving_on_account(PeerId peer, std::size_t bytes);
  // Whether it has lately wasted clearly more than an honest peer might.
  bool wasteful(PeerId peer) const;
  bool spent(PeerId peer, Flow flow) const;
  // What it has borrowed and used, and has not earned since.
  std::int64_t on_loan(PeerId peer) const;
  std::int64_t most_saved_up() const;
  void prefetch(PeerId peer) const { accounts_.prefetch(peer); }

 private:
  using Credits = std::array<std::int64_t, 2>;  // by `Flow`
  struct Account {
    Credits credits{};
    std::int64_t taken_lately = 0;  // older bytes fade over about ten seconds
    std::int64_t wasted_lately = 0;
    std::int64_t excused_lately = 0;    // of that
    std::int64_t blameless_lately = 0;  // of that too
    std::int64_t invited_lately = 0;    // and of that
    std::int64_t blameless = 0;         // how much higher `kTaken` would stand without the blameless charges
    std::int64_t overdraft = 0;         // beyond the usual one
    std::int64_t refunded = 0;          // less what its rate has allowed since
    Time suspect_until = kLongAgo;
    Time rests_until = kLongAgo;
    std::int64_t echoes_due = 0;  // what other peers have fetched, less what this one has pushed back
    std::int64_t may_borrow = 0;  // for the first copies that it has been given
    std::int64_t borrowed = 0;
    std::int64_t on_account = 0;
    std::uint64_t copies = 0;          // excused so far, counted as if from the start of the log
    std::uint64_t second_helping = 0;  // the bodies that are left of it
    std::int64_t to_repay = 0;         // for the others
  };
  struct Debtor {
    AddressKey address;
    Account account;
  };

  std::int64_t most_upload_saved_up() const;
  std::int64_t honest_waste(const Account& account) const;
  void lend(PeerId peer);
  void repay_second_helping(Account& account, Duration elapsed) const;
  // Lanes rest while what we give is spent. Call before anything that raises that credit.
  void wake_if_spent(PeerId peer);

  const Settings& settings_;
  const Pool& pool_;
  Links& links_;
  PerPeer<Account> accounts_;
  std::array<std::vector<Debtor>, 2>
      debtors_;                          // inbound and outbound, so that strangers clear no other debts
  std::array<bool, 2> most_are_low_{};   // by `Flow`
  std::int64_t usually_taken_ = 0;       // the median of the outbound peers
  std::int64_t taken_from_pushers_ = 0;  // the median of those that push
  std::int64_t home_upload_;
  std::int64_t growth_ = 0;
  std::int64_t grown_lately_ = 0;
  Time paid_at_;
};

}  // namespace larkspur
