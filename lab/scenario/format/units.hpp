// How the lab names nodes, transactions and moments.
#pragma once

#include <cmath>
#include <cstdint>
#include <limits>

#include "larkspur/protocol/time.hpp"

namespace larkspur::lab {

// Public nodes come first, then home nodes, then the supernode and the censor if there are any.
using NodeIndex = std::uint32_t;
inline constexpr NodeIndex kNoNode = std::numeric_limits<NodeIndex>::max();

// Nodes are dealt to machines in turn, so each machine has its share of both kinds.
inline std::size_t machine_of(NodeIndex node, std::size_t machines) { return node % machines; }

enum class NodeKind : std::uint8_t { kPublic, kHome };

// Unless a scenario says otherwise, wallets sign with an expiry this many minutes ahead of their node's
// clock.
inline constexpr Minute kWalletExpiry = 20;

// A transaction is named by the place in `Plan::submissions` of the submission that first made it.
using TxIndex = std::uint32_t;
inline constexpr TxIndex kUnknownTx = std::numeric_limits<TxIndex>::max();

// Blocks are numbered from 1 in the order in which they are made. After a reorganisation, a block's number is
// higher than its height.
using BlockNumber = std::uint32_t;

// A moment of a run is a `Duration` since the start of its first load phase.
inline constexpr Duration kForever = Duration::max();

inline Duration from_seconds(double seconds) { return Duration(std::llround(seconds * 1e6)); }
inline double to_seconds(Duration duration) {
  return duration == kForever ? std::numeric_limits<double>::infinity()
                              : std::chrono::duration<double>(duration).count();
}

// From `begin` up to, but without, `end`.
struct Span {
  Duration begin{};
  Duration end{};

  bool contains(Duration at) const { return begin <= at && at < end; }
  // Whether it covers any moment from `first` to `last`, both included.
  bool touches(Duration first, Duration last) const { return begin <= last && first < end; }
  auto operator<=>(const Span&) const = default;
};

}  // namespace larkspur::lab
