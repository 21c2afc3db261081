// Entries that a reorganisation has opened again. Every feed and every tally is past them, and a peer that
// joined while they were settled never had them.
//
// A hint makes each peer ask for a whole tally, which shows them. But a cheat can keep those waiting for
// their budget. So they are offered to each peer that has not asked in time. Only what a block had settled is
// offered, since a cheat can have its other entries set aside and opened again for nothing.
#pragma once

#include "relay/fluff/exchange/feed.hpp"

namespace larkspur {

class Reopened {
 public:
  Reopened(Context context, Feed& feed) : context_(context), feed_(feed) {}

  void connected(PeerId peer) { asked_at_.reset(peer) = kLongAgo; }
  // Every peer has been sent a hint for these.
  void hinted(Time now, std::vector<Position> positions) {
    if (!positions.empty()) batches_.push({now, std::move(positions)});
  }
  void asked_for_whole_tally(Time now, PeerId peer) { asked_at_[peer] = now; }

  void review(Time now) {
    if (batches_.empty() || now < batches_.front().hinted_at + tuning::kWaitForWholeTally) return;
    const Batch batch = *batches_.pop();
    std::vector<PoolMatch> open;
    for (const Position position : batch.positions) {
      const PoolEntry entry = entry_at(context_.pool, position);
      if (entry.present && entry.fate == Fate::kOpen) open.push_back({position, entry.id});
    }
    for (const PeerId peer : context_.links.all()) {
      if (asked_at_[peer] < batch.hinted_at) feed_.offer_again(peer, open);
    }
  }

 private:
  struct Batch {
    Time hinted_at;
    std::vector<Position> positions;
  };

  Context context_;
  Feed& feed_;
  Fifo<Batch> batches_;
  PerPeer<Time> asked_at_;
};

}  // namespace larkspur
