// A stand-in for the chain, with no consensus: it funds the plan's payers, follows one node's pool stream,
// and makes blocks of what it saw there. It is pure, and the simulator and the testnet both run it.
//
// A block spends every nonce below a payer's `next_nonce`, and the plan's nonces have gaps. So the stand-in
// reads the plan to learn which payment of a wallet comes next, and holds the later ones back until that
// shows. It passes over one only when any acknowledgement of it would be past its last deadline, so that it
// can't hide a loss. Cheats get no such care: their first spend of a nonce to be seen wins, and lower nonces
// are replaced.
#pragma once

#include <deque>
#include <map>

#include "lab/chain/settlements.hpp"
#include "lab/scenario/plan/payers.hpp"
#include "relay/boundary/ledger.hpp"

namespace larkspur::lab {

class StandInChain {
 public:
  // How long a payment is waited for while its sender and the followed node are both in touch with the chain.
  static constexpr Duration kPatience = std::chrono::seconds(35);

  explicit StandInChain(const Plan& plan);

  // The honest public node whose stream it reads now, or kNoNode. It keeps to one until a fault strikes that,
  // and then takes the one that has been in touch the longest.
  NodeIndex follow(Duration now);
  // The stream showed this. Repeats and what the plan doesn't know are ignored.
  void saw(TxIndex tx, const TxId& id, Duration now);

  Duration next_block_at() const { return timetable_.made_at(height() + 1); }
  Block make_block(Duration now);

  Height height() const { return static_cast<Height>(settlements_.made.size()); }
  // With `heard` left for the shell to fill in.
  const Settlements& settlements() const { return settlements_; }

 private:
  struct Seen {
    Duration at{};
    TxId id;
  };
  struct Holder {
    PublicKey key{};
    Account account;
    std::deque<TxIndex> unsettled;  // all that the plan has it sign, in order of nonce
    std::map<TxIndex, Seen> seen;   // of those
  };
  struct Deposit {
    Payer payer;
    std::uint64_t sum = 0;
  };

  void enrol(TxIndex tx);
  bool ripe(const Seen& seen, Duration now) const { return now - seen.at >= confirms_after_; }
  bool given_up_on(TxIndex tx, Duration now) const;
  void settle_in_turn(Holder& holder, Duration now, Block& block);
  void settle_at_once(Holder& holder, Duration now, Block& block);
  void confirm(Holder& holder, TxIndex tx, Block& block);

  const Plan& plan_;
  Timetable timetable_;
  Duration confirms_after_;
  std::map<Payer, Holder> holders_;
  std::multimap<Height, Deposit> deposits_;  // still to come
  NodeIndex followed_ = kNoNode;
  Settlements settlements_;
};

}  // namespace larkspur::lab
