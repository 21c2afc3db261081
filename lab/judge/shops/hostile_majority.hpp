// The promises to shops need most of a node's outbound peers to be honest.
#pragma once

#include "lab/judge/deadlines/streams.hpp"

namespace larkspur::lab {

// When at least half of the node's outbound links led to adversaries, in order. A node with none is not
// excused.
std::vector<Span> hostile_majorities(const Evidence& evidence, NodeIndex node);

}  // namespace larkspur::lab
