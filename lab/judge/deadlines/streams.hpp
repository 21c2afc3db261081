// One node's pool stream: what arrived when, whether it was clean, and how full it made the pool.
#pragma once

#include <algorithm>

#include "lab/judge/deadlines/cohorts.hpp"
#include "lab/judge/deadlines/occupancy.hpp"
#include "lab/judge/record/result.hpp"

namespace larkspur::lab {

// A moment to a tenth of a millisecond, in half the room of a `Duration`. It spans 59 hours.
using Tick = std::int32_t;
inline constexpr Duration kTick = std::chrono::microseconds(100);
inline constexpr Tick kNeverTick = std::numeric_limits<Tick>::max();

inline Tick to_tick(Duration at) {
  return static_cast<Tick>(std::min<Duration::rep>(at / kTick, kNeverTick));
}
inline Duration from_tick(Tick tick) { return tick == kNeverTick ? kForever : tick * kTick; }

// What is known of each transaction before any stream is read.
class TxFacts {
 public:
  struct Entry {
    Tick expires = 0;        // by a true clock
    std::uint16_t size = 0;  // 0 unless a wallet sent it and it was valid
  };

  TxFacts(const Plan& plan, const Record& record);

  std::size_t size() const { return entries_.size(); }
  const Entry& operator[](TxIndex tx) const { return entries_[tx]; }
  // The submissions that went to this node.
  const std::vector<TxIndex>& submitted_to(NodeIndex node) const { return by_node_[node]; }

 private:
  std::vector<Entry> entries_;
  std::vector<std::vector<TxIndex>> by_node_;
};

// Everything that the parts of the judge share.
struct Evidence {
  const Plan& plan;
  const Record& record;
  Cohorts cohorts{plan, record};
  TxFacts catalogue{plan, record};
};

// By a true clock, for a transaction that was sent.
Duration expiry_of(const Evidence& evidence, TxIndex tx);

// When the node took the block that left a pool filler's payment unaffordable; kForever for any other
// payment. From then on it excuses no refusal, whether or not the node has set it aside.
Duration unaffordable_from(const Evidence& evidence, NodeIndex node, std::size_t disk, TxIndex tx);

// The faults, and when this cohort's link is too slow.
std::vector<Span> backlogs_of(const Evidence& evidence, const Cohort& cohort);

// From when no honest pool is full any more. `kForever` if none ever was, or one still is.
Duration room_everywhere_from(const Evidence& evidence);

// Reads streams one after another, in the same memory.
class Stream {
 public:
  explicit Stream(const Evidence& evidence) : evidence_(evidence) {}

  // Adds a violation for each entry that is invalid or a repeat. Spam is left to spam_checks.hpp.
  void read(NodeIndex node, Violations& violations);

  // By transaction; kNeverTick for those that this disk never got.
  std::span<const Tick> arrivals(std::size_t disk) const { return arrivals_[disk]; }
  // The same, or when it took the block that confirms the transaction, if that was sooner.
  std::span<const Tick> had(std::size_t disk) const { return had_.empty() ? arrivals_[disk] : had_[disk]; }
  // How many of those the relay had not brought when their block was sent.
  std::size_t by_block_only() const { return by_block_only_; }
  std::size_t deliveries() const { return deliveries_.size(); }
  std::uint64_t bytes() const { return bytes_; }
  // The bytes in its pool. Its own payments count from their acknowledgement, and all until it has taken the
  // block that settles them.
  Occupancy occupancy() const;
  // A full pool excuses a node only if it filled while a backlog was building up or being cleared. At any
  // other time, wallets should have been refused sooner.
  std::vector<Span> overflows(const std::vector<Span>& backlogs) const;

 private:
  void add_what_blocks_brought();

  const Evidence& evidence_;
  NodeIndex node_ = 0;
  std::vector<Delivery> deliveries_;
  std::vector<std::vector<Tick>> arrivals_;
  std::vector<std::vector<Tick>> had_;  // empty without a chain
  std::size_t by_block_only_ = 0;
  std::uint64_t bytes_ = 0;
};

}  // namespace larkspur::lab
