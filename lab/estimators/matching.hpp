// A node's wallet has one key, so keys compete for nodes: a maximum-weight matching, found approximately.
#pragma once

#include <optional>

#include "lab/estimators/knowledge.hpp"

namespace larkspur::lab {

// For each key, the nodes that may own it.
using Beliefs = std::vector<Candidates>;

// The same, once the other keys' claims on each node are allowed for (belief propagation).
Beliefs weigh_claims(const Knowledge& knowledge, const Beliefs& priors);

// Each key's likeliest node, which is best for the hit rate. With `only`, the attacker cares for senders of
// that kind alone, and blames no other.
std::vector<Guess> blame_likeliest(const Knowledge& knowledge, const Beliefs& beliefs,
                                   std::optional<NodeKind> only);

// Gives no node two keys, surest pairs first, which is best for precision. Keys left over go to one
// scapegoat.
std::vector<Guess> blame_once_each(const Knowledge& knowledge, const Beliefs& beliefs,
                                   std::optional<NodeKind> only);

}  // namespace larkspur::lab
