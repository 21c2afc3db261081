// What the stand-in chain did in a run, and when each node heard of it.
#pragma once

#include "lab/chain/timetable.hpp"

namespace larkspur::lab {

struct Settlements {
  std::vector<Duration> made;  // by height, less 1
  // By transaction, spam included: the block that spent its nonce, or 0, and whether it was the one to spend
  // it.
  std::vector<Height> settled_in;
  std::vector<bool> confirmed;

  // By node, then disk, then height less 1: from when the block was sent until the node said that it had it.
  using Hearings = std::vector<std::vector<Span>>;
  std::vector<Hearings> heard;

  // These give kForever for what never happened, so also in a run without a chain.
  Duration settled_at(TxIndex tx) const {
    return tx < settled_in.size() && settled_in[tx] != 0 ? made[settled_in[tx] - 1] : kForever;
  }
  bool replaced(TxIndex tx) const { return settled_at(tx) != kForever && !confirmed[tx]; }
  Span heard_settled(NodeIndex node, std::size_t disk, TxIndex tx) const {
    if (settled_at(tx) == kForever || disk >= heard[node].size() || settled_in[tx] > heard[node][disk].size())
      return {kForever, kForever};
    return heard[node][disk][settled_in[tx] - 1];
  }
};

}  // namespace larkspur::lab
