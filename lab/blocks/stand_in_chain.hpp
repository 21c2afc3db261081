// A stand-in for the chain, with no consensus: it funds the plan's payers, follows one node's pool stream,
// and makes blocks of what it saw there. It is pure, and the simulator and the testnet both run it.
//
// A block spends every nonce below a payer's `next_nonce`, and a wallet that skips a turn leaves a gap. So
// the stand-in reads the plan to learn which payment of a wallet comes next, and holds the later ones back
// until that shows. It passes over one only when any acknowledgement of it would be past its last deadline,
// so that it can't hide a loss. Cheats get no such care: their first spend of a nonce to be seen wins. A
// spammer's lower nonces are replaced. An overspender's are confirmed in order, for as long as its money
// lasts.
//
// A reorganisation is one block that takes the place of the last few. Half of the payments that those
// confirmed, drawn at random, count as seen only `reorg_wait` later. They are confirmed later, and a rival
// gets ahead of them. Money that the dropped blocks paid in is paid in again at once, so that no honest payer
// overspends.
#pragma once

#include <map>
#include <set>

#include "chain/larkspur_chain.hpp"
#include "lab/blocks/settlements.hpp"
#include "lab/scenario/plan/dice.hpp"
#include "lab/scenario/plan/payers.hpp"
#include "larkspur/ledger.hpp"

namespace larkspur::lab {

// The id of the payment that this block confirms though no node was sent it, and back; 0 for any other id.
TxId unrelayed_id(BlockNumber block);
BlockNumber block_of_unrelayed(const TxId& id);

class StandInChain {
 public:
  // How long a payment is waited for while its sender and the followed node are both in touch with the chain.
  static constexpr Duration kPatience = std::chrono::seconds(35);

  explicit StandInChain(const Plan& plan);

  // The honest public node whose stream it reads now, or kNoNode. It keeps to one until a fault strikes that,
  // and then takes the one that has been in touch the longest.
  NodeIndex follow(Duration now) { return followed_ = successor(followed_, now); }
  NodeIndex successor(NodeIndex followed, Duration now) const;
  // The stream showed this. Repeats and what the plan doesn't know are ignored.
  void saw(TxIndex tx, const TxId& id, Duration now);

  Duration next_block_at() const { return timetable_.made_at(blocks() + 1); }
  Block make_block(Duration now, Duration unix_time_at_start = {});

  // How many it has made, dropped ones included.
  BlockNumber blocks() const { return static_cast<BlockNumber>(settlements_.made.size()); }
  // With `heard` left for the shell to fill in.
  const Settlements& settlements() const { return settlements_; }

 private:
  struct Seen {
    Duration at{};
    TxId id;
  };
  using Place = std::pair<std::uint64_t, TxIndex>;  // a transaction, after its nonce
  struct Holder {
    PublicKey key{};
    Account account;
    std::vector<Place> spends;  // all that the plan has it sign, in order
    std::size_t settled = 0;    // of those
    std::set<Place> waiting;    // the rest, if they were seen
  };
  // What the chain does to an account of its own accord.
  struct Transfer {
    Payer payer;
    std::optional<std::uint64_t> sum;  // paid in; with none, all that it owns is moved on
    std::uint64_t next_nonce = 0;      // at least
  };
  // What it takes to drop a block.
  struct Undo {
    BlockNumber block = 0;
    std::map<Payer, std::pair<Account, std::size_t>> holders;  // each one's `account` and `settled` before
    std::vector<Transfer> transfers;
  };

  void enrol(TxIndex tx);
  void reorganise(Duration now);
  void drop_block(Duration now);
  Holder& change(Payer payer);
  void carry_out(const Transfer& transfer);
  bool ripe(TxIndex tx, Duration now) const;
  bool given_up_on(TxIndex tx, Duration now) const;
  std::optional<TxIndex> next_in_turn(const Holder& holder, Duration now) const;
  std::optional<TxIndex> next_of_cheat(Payer payer, const Holder& holder, Duration now) const;
  void confirm(TxIndex tx, Block& block);
  void spend_nonces(Holder& holder, std::uint64_t next_nonce);

  const Plan& plan_;
  Timetable timetable_;
  Dice dice_;  // for the shape of the chain, which does not depend on what its blocks hold
  Dice delay_dice_;
  std::map<Payer, Holder> holders_;
  std::map<TxIndex, Seen> seen_;
  std::multimap<BlockNumber, Transfer> transfers_;  // still to come
  std::vector<Undo> standing_;                      // the chain as it stands, by height less 1
  std::size_t greatest_height_ = 0;
  NodeIndex followed_ = kNoNode;
  Settlements settlements_;
};

}  // namespace larkspur::lab
