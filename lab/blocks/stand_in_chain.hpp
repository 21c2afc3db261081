// A stand-in for the chain, with no consensus: it funds the plan's payers, follows a few nodes' pool streams,
// and makes blocks of what it saw there. It is pure, and the simulator and the testnet both run it.
//
// A block spends every nonce below a payer's `next_nonce`, and a wallet that skips a turn leaves a gap. So
// the stand-in reads the plan to learn which payment of a wallet comes next, and holds the later ones back
// until that shows. It passes over one only when any acknowledgement of it would be past its last deadline,
// so that it can't hide a loss. Cheats get no such care: their first spend of a nonce to be seen wins. A
// spammer's lower nonces are replaced. An overspender's are confirmed in order, for as long as its money
// lasts.
//
// With makers, a block takes a double spender's or an overspender's payment only from its maker's draft. So
// it is the makers' nodes that keep a pledge, and the chain never learns what shops were told.
//
// A reorganisation is one block that takes the place of the last few, and has no draft. Half of the payments
// that those confirmed, drawn at random, count as seen only `reorg_wait` later. They are confirmed later, and
// a rival gets ahead of them. Money that the dropped blocks paid in is paid in again at once, so that no
// honest payer overspends. Makers keep their pledges on every branch, so none is made that would let one
// expire.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <map>
#include <set>

#include "lab/blocks/roster_keeper.hpp"
#include "lab/blocks/settlements.hpp"
#include "lab/scenario/plan/dice.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

class StandInChain {
 public:
  // How long a payment is waited for while its sender and two followed nodes are in touch with the chain.
  static constexpr Duration kPatience = std::chrono::seconds(35);
  static constexpr std::size_t kFollowed = 3;

  struct Followed {
    Duration since{};  // it has been in touch
    NodeIndex node = 0;
    auto operator<=>(const Followed&) const = default;
  };
  // Gives the body of one of the plan's transactions, or of an unrelayed one.
  using Bodies = std::function<RawTx(TxIndex)>;
  // Gives a transaction's expiry, where that is cheaper than its body.
  using Expiries = std::function<std::chrono::sys_seconds(TxIndex)>;

  StandInChain(const Plan& plan, Bodies bodies, Expiries expiries = {});

  // The honest public nodes whose streams it reads now, the longest in touch first: three, and every maker.
  std::vector<Followed> followed(Duration now) const;
  // A stream showed this. Repeats and what the plan doesn't know are ignored.
  void saw(TxIndex tx, Duration now);
  bool has_seen(TxIndex tx) const { return tx < seen_.size() && seen_[tx].at != kForever; }

  // A maker's node has started with this key.
  void maker_has_key(NodeIndex node, const MakerKey& key, Duration now);
  bool knows_all_makers() const { return roster_.has_heard_from_all(); }
  // The maker of the next block, if that needs a draft. Otherwise kNoNode.
  NodeIndex drafter(Duration now) const;
  // That node has answered, with the newest block as the parent. Only cheats' payments matter.
  void drafted(NodeIndex maker, std::span<const TxIndex> draft, bool complete, Duration asked_at);

  Duration next_block_at() const { return timetable_.made_at(blocks() + 1); }
  // A block that nobody will be sent is made more quickly without its transactions' bodies.
  MadeBlock make_block(Duration now, Duration unix_time_at_start = {}, bool with_bodies = true);

  // How many it has made, dropped ones included.
  BlockNumber blocks() const { return static_cast<BlockNumber>(settlements_.made.size()); }
  // With `heard` left for the shell to fill in.
  const Settlements& settlements() const { return settlements_; }

 private:
  struct Seen {
    Duration at = kForever;
    std::chrono::sys_seconds newest_block{};  // when it was first seen
    std::chrono::sys_seconds expiry{};
  };
  using Place = std::pair<std::uint64_t, TxIndex>;  // a transaction, after its nonce
  struct Holder {
    Payer payer{};
    BlockNumber changed_in = 0;
    PublicKey key{};
    Account account{};
    std::vector<Place> spends{};  // all that the plan has it sign, in order
    std::size_t settled = 0;      // of those
    std::set<Place> waiting{};    // the rest, if they were seen
  };
  // What the chain does to an account of its own accord.
  struct Transfer {
    Payer payer;
    std::optional<std::uint64_t> sum;  // paid in; with none, all that it owns is moved on
    std::uint64_t next_nonce = 0;      // at least
  };
  struct Before {
    std::size_t holder = 0;
    Account account;
    std::size_t settled = 0;
  };
  // What it takes to drop a block.
  struct Undo {
    BlockNumber block = 0;
    std::chrono::sys_seconds time{};
    std::vector<Before> holders{};
    std::vector<Transfer> transfers{};
  };
  struct Draft {
    Duration asked_at{};
    std::set<TxIndex> payments{};
  };

  void enrol_payers();
  void fund(const Spend& spend);
  std::size_t place_of(Payer payer) const;
  void keep_waiting(Place place);
  void reorganise(Duration now, std::chrono::sys_time<Duration> date);
  bool lets_a_pledge_expire(const Undo& parent, std::chrono::sys_time<Duration> next_draft) const;
  void drop_block(Duration now);
  void update_roster(Duration now);
  Holder& change(std::size_t place);
  void carry_out(const Transfer& transfer);
  bool ripe(TxIndex tx, Duration now) const;
  Duration watched_since(Duration now) const;
  std::optional<TxIndex> next_in_turn(const Holder& holder, Duration now, Duration watched_since) const;
  bool may_take(const Holder& holder, TxIndex tx) const;
  std::optional<TxIndex> next_of_cheat(const Holder& holder, Duration now) const;
  void note_turned_down(const Holder& holder, Duration asked_at);
  void confirm(TxIndex tx);
  void add_unrelayed(MadeBlock& block);
  void spend_nonces(Holder& holder, std::uint64_t next_nonce);

  const Plan& plan_;
  Bodies bodies_;
  Expiries expiries_;
  Timetable timetable_;
  Dice dice_;  // for the shape of the chain, which all but never depends on what its blocks hold
  Dice delay_dice_;
  std::vector<Holder> holders_;                     // by payer
  std::vector<std::uint32_t> holder_of_;            // by transaction
  boost::dynamic_bitset<> may_wait_;                // by holder
  std::vector<Seen> seen_;                          // by transaction
  std::multimap<BlockNumber, Transfer> transfers_;  // still to come
  std::vector<Undo> standing_;                      // the chain as it stands, by height less 1
  std::size_t final_height_ = 0;
  RosterKeeper roster_;
  std::vector<std::optional<MakerKey>> maker_keys_;  // by seat
  std::map<TxId, TxIndex> handed_over_;
  std::optional<Draft> draft_;  // for the next block
  Settlements settlements_;
};

}  // namespace larkspur::lab
