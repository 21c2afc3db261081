// The relay protocol for one node, as a pure state machine: admission, stem, embargo, fluff and catch-up.
//
// It owns no socket, clock, thread or source of entropy. The node and the simulator are two shells around
// it. Peers reach it through `Endpoint`; wallets and the disk through the calls below. Each `Now` is the
// machine's own, and the relay corrects it if chain time shows it to be wrong.
#pragma once

#include <tl/expected.hpp>

#include "larkspur/chain.hpp"
#include "larkspur/pledges.hpp"
#include "larkspur/protocol/actions.hpp"
#include "larkspur/protocol/endpoint.hpp"
#include "larkspur/settings.hpp"

namespace larkspur {

enum class Accepted : std::uint8_t {
  kDurable,    // a repeat of what is already on disk: acknowledge it now
  kAfterSync,  // acknowledge it once an `Acknowledge` names it
};

// What the disk held at start-up, besides the pool (all of which must be synced by then).
struct Recovered {
  std::vector<Transaction> outbox;
  RouteMemory routes;
  std::vector<Transaction> guests{};  // the payments that were saved for guests alone
  MakerMemory maker{};
};

struct PeerStatus {
  PeerId id{};
  Direction direction = Direction::kOutbound;
  bool listens = false;
  unsigned slices_pushed = 0;      // to us, of wire::kSliceCount
  bool catching_up = false;        // we are, from it
  wire::Features features = 0;     // those that both ends support
  std::int64_t bytes_on_loan = 0;  // what a home node has given it beyond its budget
};

struct RelayStatus {
  bool ready = false;   // as `Relay::ready` says
  bool behind = false;  // has peers, and is over 5 s behind most of them
  // It has shown that it holds all that half of its peers held this long ago. Or it started then.
  Duration behind_by{};
  Duration
      unheard_for{};  // how far it trails what most sources have told: relay/fluff/exchange/watermarks.hpp
  std::vector<PeerStatus> peers;
  std::size_t declined =
      0;  // peers' transactions that are known and were not taken: relay/admission/recent_rejects.hpp
};

class Relay final : public Endpoint {
 public:
  // `pool`, `chain` and `ledger` must outlive it. `seed` must be secret and fresh at each start.
  Relay(Now now, const Settings& settings, Pool& pool, const Chain& chain, const RandomSeed& seed,
        Recovered recovered, const Ledger& ledger = Ledger::none());
  ~Relay() override;

  // A pool that drops entries must keep this one from now on, even if a peer brought it first.
  tl::expected<Accepted, Refusal> submit(Now now, RawTx raw, Intent intent = Intent::kPay);
  // A sudden surplus should wait until the network has had time to show a lag. So a shell queues submissions,
  // and asks this before it begins on the first, which `arrived` then. It gives the time at which to ask
  // again, or nothing if the wait is over. No wait is longer than `tuning::kLongestHold`.
  std::optional<Time> holds(Time now, Time arrived, std::size_t ahead = 0, bool of_guest = false) const;
  // Whether an overload gets this payment `kQueueFull`, behind `ahead` others that are about to be submitted.
  // That needs no signature. So a shell that checks those beforehand should ask first, and refuse it if so.
  bool sheds(Time now, const RawTx& raw, std::size_t ahead = 0, bool of_guest = false);
  // Those of this sender that `submit` has taken, and the pool has yet to.
  const InFlight& in_flight(const Sender& sender) const;
  // The checks that `submit` makes of a new payment, for a node whose own payments leave by another way.
  // `in_flight` are its sender's that are on their way, and `bytes_to_come` is the size of everybody's.
  tl::expected<Transaction, Refusal> vet(Now now, RawTx raw, const InFlight& in_flight,
                                         std::size_t bytes_to_come, Intent intent = Intent::kPay) const;
  void outbox_synced(Now now, const TxId& id);
  // An acknowledged payment that the pool has lost is in the outbox again, and synced.
  void restore(Now now, const Transaction& payment);
  // The same three for a gateway's guests, who are wallets with no node. Their payments go on like peers'
  // stems, and the answer depends on no stem or own payment. Acknowledge one when its `Save` is synced.
  std::optional<Refusal> submit_for_guest(Now now, RawTx raw, Intent intent = Intent::kPay);
  void guest_synced(Now now, const TxId& id);
  void restore_for_guest(Now now, const Transaction& payment);
  // The outbox has deleted these own payments, long after they expired. No clock has them sent again.
  void give_up(std::span<const TxId> ids);
  // Every pool entry before `end` is on disk.
  void pool_synced(Position end);
  bool is_synced(Position position) const;
  // From now on wallets are refused, and the shell refuses those that still wait.
  void disk_failed();
  // The node will soon stop, so those who dialled it are told to get their transactions elsewhere. Nothing
  // else changes: a payment that left sooner for it would give its sender away.
  void drain();
  // As `Settings::pool_bytes`. A pool that holds more keeps it.
  void resize_pool(std::size_t bytes);
  std::optional<Action> poll_action();
  // The ledger has just taken this block.
  void settle(Now now, const Block& block);
  // The ledger has taken a whole step, which came `waited` ago. Its newest block's time now expires payments.
  // If the chain calls that block its `newest`, and a step has brought it, then it also tells the time.
  void hear_time(Now now, bool newest, bool has_blocks, Duration waited = {});
  // Call before asking the pool or the policy for an answer. The clock may have jumped since the last tick.
  void follow_clock(Now now);
  // The time that the relay goes by. Don't pass it back to the relay.
  Now agreed(Now now) const;
  ClockStatus clock(Now now) const;
  // The ledger has just gone back. A large rollback may come in pieces, its accounts before its ids.
  void unsettle(Now now, const Rollback& rollback);
  // Whether the policy is still working through a block, a rollback or an expiry. `tick` takes the steps. Let
  // one block's work end before the next block comes.
  bool reviewing() const;
  // One at a time. Null for none.
  void observe(PoolObserver* observer);
  // What the chain's `make_policy` gave.
  Policy& policy();
  const Policy& policy() const;

  // Whether this is an acknowledged payment of the node's own that no peer has been seen to hold yet.
  bool relaying(const TxId& id) const;
  // Whether the pool has this own payment, and peers have shown that they hold it too. For one that has been
  // retired, that is by their tallies since it was last settled or set aside.
  bool witnessed(const TxId& id) const;
  // Of an own payment, until a `Retire` brings that.
  std::optional<OwnTrace> trace(const TxId& id) const;
  // Whether it is an own payment that has expired by the wall clock, and is kept in case that is wrong.
  bool lapsed(const TxId& id) const;
  // Whether the ledger is below the height that most outbound peers had 10 s ago, and still have.
  bool ledger_trails_peers() const;
  // The height that most outbound peers claim.
  std::uint64_t peers_height() const;
  // As `Ledger::confirmed` says.
  bool confirmed(const TxId& id) const;
  // Normally 0. After a clock that was ahead, or with one that is behind, the pool may have dropped what has
  // yet to expire. It can't take anything that expires within this many minutes, lest that be a repeat.
  Minute closed_minutes(Now now) const;
  // Whether it has peers, hears most of them, has caught up, has fetched what it declined before its first
  // block, has room in its pool, and has no `closed_minutes`. This and the next are cheap, and are right even
  // as the first call after a freeze.
  bool ready(Now now) const;
  // Whether it is ready, and is at most 5 s behind most of its outbound peers. If it was
  // told to dial several, it must once have had half of them. `ready` waits ten seconds for that.
  bool keeps_up(Now now) const;
  // Whether this node can't take transactions in as fast as the network makes them. It then
  // does not keep up.
  bool line_too_thin() const;
  RelayStatus status(Now now) const;

  // Until then the ledger counts as having the chain's newest block. Only so long does the node sign pledges,
  // or come to call a payment pledged.
  void ledger_current_until(Time until);
  // A shop's node says so. It then fetches the makers' sheets, and must call `poll_pledged`.
  void want_pledges(bool wanted);
  // Since when it has known that every maker has signed this payment, or `kNever`. It may forget a settled
  // one.
  Time pledged_since(const TxId& id) const;
  // Each payment that has become so, whomever it pays, and whether or not the pool has it yet.
  std::optional<Fingerprint> poll_pledged();
  WaitingFor waiting_for(Now now, const TxId& id) const;
  // The makers whose sheets have named it so far.
  std::vector<MakerKey> signed_by(const TxId& id) const;
  PledgeStatus pledge_status(Now now) const;
  // These five are for a maker, which has `Settings::block_bytes`. Poll after any input, and after `draft`.
  std::optional<MarksToSave> poll_marks();
  void marks_synced(Now now, std::uint64_t save);
  void marks_recalled(const RecalledShelf& shelf);
  bool marks_are_synced(std::uint64_t save) const;
  // The payments for a block on `parent`, which will have this time.
  tl::expected<BlockDraft, NoDraft> draft(Now now, const BlockHash& parent, std::chrono::sys_seconds time,
                                          std::size_t max_bytes);

  // For a shell that calls `RawTx::verify_ahead` on other threads: whether `receive` would now check this
  // transaction in order to take it. It is only advice, since the relay checks whatever has no verdict.
  bool would_check(Now now, PeerId from, const RawTx& raw, bool as_stem) const;
  // A hint that it is about to be asked of each of these.
  void prefetch(std::span<const RawTx> transactions) const;

  // How many bytes from peers are in the machine, and have yet to reach `receive`. Say so about ten times a
  // second. Without it, a network that is short of cores is slower to hold its wallets back.
  void input_waits(std::size_t bytes);

  // For a shell that runs many relays by turns: this one runs soon, and then will get this message.
  void prefetch() const;
  void prefetch(PeerId peer, const wire::Message& message) const;

  void connected(Now now, PeerId peer, LinkInfo link) override;
  void disconnected(Now now, PeerId peer) override;
  void receive(Now now, PeerId peer, wire::Message&& message) override;
  bool receive_visit(Now now, const wire::Stem& stem) override;
  void expect_peers(std::size_t count) override;
  void expect_hops(std::size_t count) override;
  bool wants_reserve(Time now) const override;
  void tick(Now now) override;
  Time deadline() const override;
  std::optional<PeerId> poll_ready() override;
  std::optional<wire::Message> poll_transmit(Now now, PeerId peer) override;
  std::optional<Drop> poll_drop() override;
  bool wants_receipt(Time now, PeerId peer) override;
  void acknowledged(Time now, PeerId peer, Duration took) override;
  bool wasteful(PeerId peer) const override;
  std::span<const PeerId> replaceable() const override;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace larkspur
