// Which valid transactions one node's pool takes, and what blocks do to those that it holds.
//
// As it stands, `Policy` suits a chain whose accounts the relay is not told about:
//   - The pool takes two transactions that conflict, so that everyone can see the conflict, and no third.
//   - A block confirms the ids that it names, and replaces the entries that conflict with them.
//   - A rollback opens them again.
// Keys are free, so this does not keep a spammer from filling the pool. An `AccountChain` charges for room.
// A chain with other rules derives its own policy, and returns it from `Chain::make_policy`.
//
// A policy reads the pool and the ledger, and is never shown a peer's stem after judging it. It must keep
// nothing from a call to a const method, or peers could find out which stems the node has seen.
#pragma once

#include <map>
#include <variant>

#include "larkspur/ledger.hpp"
#include "larkspur/pool.hpp"
#include "larkspur/protocol/time.hpp"
#include "larkspur/settings.hpp"

namespace larkspur {

// No peer is blamed for a transaction that is deferred or rejected, since its ledger may differ from ours.
enum class Verdict : std::uint8_t {
  kAccept,
  kDefer,   // not now; it is judged again after each block and each expiry, and fetched again if it then fits
  kReject,  // not unless the chain rolls back
};

// Why a wallet's transaction was refused.
enum class Busy : std::uint8_t {
  kConflict,
  kPoolFull,
  kQueueFull,
  kDiskFailed,
  kProxyDown,
  kLedgerBehind,
  kFirstHopAway,
  kDraining  // only a node says it, and never a `Relay`
};
struct PolicyRefusal {
  std::string_view code;         // for programs, such as "unfunded"; both must be string literals
  std::string_view explanation;  // for people
  // A newer block may lift it. A node whose ledger may be old then says `ledger-behind` in its place.
  bool rests_on_ledger = false;
  std::uint64_t needed = 0;  // what would have been enough, for `NodeProgram::explain`
  bool operator==(const PolicyRefusal&) const = default;
};
using Refusal = std::variant<Invalid, Busy, PolicyRefusal>;
std::string_view code(const Refusal& refusal);  // as the HTTP API spells it

// One sender's transactions that this node has taken from wallets and that have not reached its pool yet, by
// conflict key.
using InFlight = std::multimap<std::uint64_t, Header>;

// Whether a wallet means its transaction to take the place of one that it conflicts with.
enum class Intent : std::uint8_t { kPay, kReplace };

// Which of a sender's unsettled transactions an answer counts.
struct Unsettled {
  InFlight in_flight;
  Position before = UINT64_MAX;  // the pool's entries below this
};

// How a policy changes the pool. The relay implements it.
class FateSink {
 public:
  virtual ~FateSink() = default;
  virtual void set_fate(Position position, Fate fate) = 0;
};

class Policy {
 public:
  // Two are what an alert about a conflict needs.
  static constexpr std::size_t kMostRivals = 2;

  // All of these outlive the policy.
  struct Context {
    const Settings& settings;
    const Pool& pool;
    const Ledger& ledger;
    FateSink& fates;
    std::uint64_t secret = 0;  // for hash tables whose keys strangers choose
  };

  explicit Policy(const Context& context) : context_(context) {}
  virtual ~Policy() = default;

  // Judges a transaction that is not in the pool and that no block has confirmed. Its signature may not have
  // been checked yet. This is called for whatever any peer sends, so it should cost a few lookups.
  virtual Verdict judge(const Header& header) const;
  // A hint that it will soon be asked that.
  virtual void prefetch(const Header& header) const { pool().prefetch_conflicts(header); }
  // A second one, by which time what the first has fetched is there.
  virtual void prefetch_further(const Header& /*header*/) const {}
  // As `judge`, for a wallet's transaction, and at least as strict. A conflict with one that is `in_flight`
  // must not be refused, or the answer would reveal a stem.
  virtual std::optional<Refusal> judge_own(const Header& header, const InFlight& in_flight) const;
  // The same, with `Intent::kReplace`. It may allow one conflict, and must refuse a second, in flight or not.
  // By default it allows none.
  virtual std::optional<Refusal> judge_replacement(const Header& header, const InFlight& in_flight) const {
    return in_flight.contains(header.conflict_key) ? Busy::kConflict : judge_own(header, in_flight);
  }
  // These were deferred, and each would now be accepted. They have one sender, and are in order of conflict
  // key. Says which of them would fit together, so that the rest need not be fetched.
  virtual std::vector<bool> fit_together(std::span<const Header> headers) const;

  // The most bytes of one sender that are worth relaying as stems at one time.
  virtual std::size_t most_in_stems(const Sender& /*sender*/) const { return SIZE_MAX; }

  // The pool holds entries that the policy has not been told of: at the start, or when a clock is put back.
  // This calls `appended` for each that is not settled. A policy may leave that to `work`. Until it has none
  // left, the pool then takes only what is confirmed or set aside, and wallets are told to try again.
  virtual void reload();
  // The pool has a new entry, which is open. It was accepted, or is confirmed already, or is one of the
  // node's own that was deferred. The last kind must be set aside here.
  virtual void appended(Position position, const Header& header);
  // The ledger has just taken this block.
  virtual void block_added(const Block& block);
  // The ledger has just gone back. A large rollback may come in pieces, its accounts before its ids.
  virtual void rolled_back(const Rollback& rollback);
  // The pool has dropped the entries that expire by this minute.
  virtual void expired(Minute /*minute*/) {}

  // The node answers nobody during a call. So a policy may put off what a block, a rollback or the clock
  // leaves it to do, and say so here. The relay then calls `work`, which should take a few milliseconds,
  // until none is left. Meanwhile each sender must be judged as it was before the change, or as after it.
  virtual bool has_work() const { return false; }
  virtual void work() {}

  // The relay calls this before anything that may change the pool, and several times a second.
  void set_time(Now now) {
    set_time(now, [] {});
  }
  // The same, when the ledger has changed and `tell` tells the policy of it. A new minute waits for that, or
  // it would have the policy judge by accounts whose block it has yet to hear of.
  void set_time(Now now, const auto& tell) {
    if (now.time - now_.time > tuning::kFreeze) resumed();
    const bool is_new_minute = std::exchange(now_, now).minute != now.minute;
    tell();
    if (is_new_minute) minute_changed();
  }

  // For shops: an unsettled entry is covered if its sender's account can pay it, and nothing is known to
  // conflict with it. This says since when it has been so without a break, and nothing if it is not.
  virtual std::optional<Time> covered_since(const TxId& /*id*/) const { return std::nullopt; }
  bool covered(const TxId& id) const { return covered_since(id).has_value(); }
  // A peer has sent this as fluff, and the pool has not taken it, for its verdict or for its expiry. It may
  // still conflict with an entry. If the first call returns true, the relay checks the signature and makes
  // the second.
  virtual bool wants_to_hear(const Header& /*header*/) const { return false; }
  virtual void heard(const Header& /*header*/) {}
  // An entry for which that may have changed, for any reason but its own settlement or expiry.
  virtual std::optional<Position> poll_coverage_change() { return std::nullopt; }

  // Only a node's HTTP API uses the next four. It calls the first until that returns true, before it asks
  // the others or writes a `NodeProgram::Page`. So a policy may make its index then, a few milliseconds at a
  // time.
  virtual bool survey() { return true; }
  // The sender's account as it would be if the chain confirmed what is unsettled.
  virtual PolicyData pending_account(const Sender& sender, const Unsettled& /*counted*/) const {
    return ledger().account(sender);
  }
  // Open entries of at most so many bytes that one block could confirm in this order, the best-paying first.
  // Nothing if the policy can't tell.
  virtual std::optional<std::vector<Position>> best(std::size_t /*bytes*/) const { return std::nullopt; }
  // The same, for a policy that minds expiries. `latest` is the later of the node's time and the chain's.
  virtual std::optional<std::vector<Position>> best_at(std::size_t bytes, Now /*latest*/) const {
    return best(bytes);
  }

  // A maker of blocks needs `best`, and the next two. They suit a chain whose senders use their conflict keys
  // in order, and on which only a sender's own transactions can make its later ones fail. The conflict key
  // that a block would have to use next. Nothing if the policy can't tell.
  virtual std::optional<std::uint64_t> next_key(const PolicyData& /*account*/) const { return std::nullopt; }
  // The account once a block has confirmed this transaction. Nothing if the account can't have it next.
  virtual std::optional<PolicyData> account_after(const Header& /*header*/,
                                                  const PolicyData& /*account*/) const {
    return std::nullopt;
  }
  // What it offers for its room in a block, and the least for which a maker pledges that room.
  virtual double bid(const Header& /*header*/) const { return 0; }
  virtual double going_rate() const { return 0; }

 protected:
  Now now() const { return now_; }
  // The wall clock shows another minute. It may have leapt, in either direction.
  virtual void minute_changed() {}
  // The node has been frozen, and may have missed blocks.
  virtual void resumed() {}
  const Settings& settings() const { return context_.settings; }
  const Pool& pool() const { return context_.pool; }
  const Ledger& ledger() const { return context_.ledger; }
  Fate fate_of(Position position) const { return entry_at(pool(), position).fate; }
  // Whether the chain has settled any of these entries.
  bool any_settled(std::span<const Position> positions) const;
  // The entries in `rollback.replaced` that still have that fate.
  std::vector<Position> still_replaced(const Rollback& rollback) const;
  // Takes effect at once. An entry that is `Ledger::spent_unlisted`, and has no confirmed rival, gets
  // `kDeferred` in place of `kReplaced`.
  void set_fate(Position position, Fate fate) { context_.fates.set_fate(position, fate); }

 private:
  void confirm(Position position);

  Context context_;
  Now now_;
};

}  // namespace larkspur
