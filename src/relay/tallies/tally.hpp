// A tally accounts for a set of transactions in a few bits each, to someone who holds nearly the same set.
//
// The sender XORs a salted 64-bit hash of each transaction into one of several buckets. The receiver can't
// simply do the same and compare: the two took each transaction at slightly different moments, so near the
// cut it can't know which of its own the sender had yet. But that is a linear system. With the sure ones
// XORed out, a bucket must be the XOR of some of the doubtful ones, and Gaussian elimination says which.
// If there is no solution, one side holds something that the other doesn't.
//
// With n doubtful transactions in a bucket a real difference passes unseen with chance 2^(n-64), and n is
// at most 48. The salt is drawn after the transactions were made, so grinding them does not help.
#pragma once

#include "larkspur/protocol/tuning.hpp"
#include "relay/containers/salted_hash.hpp"

namespace larkspur {

// Which of `unknowns` XOR to `target`, as a bit for each; nothing if none do, or if there are too many.
std::optional<std::uint64_t> solve_xor(std::span<const std::uint64_t> unknowns, std::uint64_t target);

}  // namespace larkspur
