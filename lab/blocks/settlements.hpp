// What the stand-in chain did in a run, and when each node heard of it.
#pragma once

#include <boost/container/small_vector.hpp>
#include <map>

#include "lab/blocks/timetable.hpp"

namespace larkspur::lab {

// A block spent a transaction's nonce.
struct Settling {
  BlockNumber in = 0;
  BlockNumber dropped_by = 0;  // the block that undid this, if any did
  bool confirmed = false;      // or else replaced

  bool holds_at(BlockNumber block) const { return in <= block && (dropped_by == 0 || block < dropped_by); }
};

struct Settlements {
  std::vector<Duration> made;  // by block, less 1
  // By transaction, spam included, as the chain stands: the block that spent its nonce, or 0, and whether it
  // was the one to spend it.
  std::vector<BlockNumber> settled_in;
  std::vector<bool> confirmed;
  std::multimap<TxIndex, Settling> undone;  // each transaction's in order
  std::vector<Duration> reorganisations;    // when each was made
  // The blocks that confirm a payment that no node was sent, each with the block that dropped it, or 0.
  std::map<BlockNumber, BlockNumber> unrelayed;
  TxIndex first_unrelayed = kUnknownTx;  // each is numbered so much above its block
  // The unsettled payments of cheats that the last maker's block could not take, each with when it was
  // drafted. They were not in the draft, had expired, or could not be paid for.
  std::map<TxIndex, Duration> turned_down;
  std::vector<Duration> roster_changes;  // when each block was made that changed it, after the first

  // By node, then disk, then block less 1: from when the block was sent until the node said that it had it.
  using Hearings = std::vector<std::vector<Span>>;
  std::vector<Hearings> heard;

  // In order.
  using History = boost::container::small_vector<Settling, 4>;
  History history(TxIndex tx) const;
  // For a node that has taken the blocks up to this one.
  std::optional<Settling> as_of(TxIndex tx, BlockNumber block) const;
  // Whether any block replaced it, even one that was dropped.
  bool replaced(TxIndex tx) const;
  bool stands_confirmed(TxIndex tx) const { return tx < confirmed.size() && confirmed[tx]; }

  // These give kForever for what never happened, so also for block 0 and in a run without a chain.
  Duration made_at(BlockNumber block) const { return block == 0 ? kForever : made[block - 1]; }
  Span heard_of(NodeIndex node, std::size_t disk, BlockNumber block) const;
  // For the first time, and for good.
  Duration settled_at(TxIndex tx) const { return made_at(first_block(tx)); }
  Duration finally_settled_at(TxIndex tx) const { return made_at(last_block(tx)); }
  // For the first time.
  Duration replaced_at(TxIndex tx) const;
  // From when the node was sent the first block that settled it, until it had taken the one that did for
  // good.
  Span heard_settled(NodeIndex node, std::size_t disk, TxIndex tx) const {
    return {heard_of(node, disk, first_block(tx)).begin, heard_of(node, disk, last_block(tx)).end};
  }

 private:
  BlockNumber first_block(TxIndex tx) const;
  BlockNumber last_block(TxIndex tx) const { return tx < settled_in.size() ? settled_in[tx] : 0; }
};

}  // namespace larkspur::lab
