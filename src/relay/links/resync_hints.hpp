// Resync hints that this node owes its peers, for entries that it will not name to them one by one.
//
// A hint makes a peer catch up with us, and that is cheap only once the two pools are nearly alike: a node
// that is still filling up would have to list all that it has. So hints wait while it is busy. But peers can
// keep it busy, so they go out even then, slowly enough for a home node's upload.
#pragma once

#include "relay/links/links.hpp"

namespace larkspur {

class ResyncHints {
 public:
  explicit ResyncHints(Context context) : context_(context) {}

  void owe(PeerId peer) {
    if (std::ranges::find(owed_, peer) == owed_.end()) owed_.push(peer);
  }

  // Call several times a second.
  void review(Time now, bool busy) {
    if (owed_.empty()) next_at_ = now + tuning::kResyncHintWhileBusy;
    while (!owed_.empty() && (!busy || now >= next_at_)) {
      const PeerId peer = *owed_.pop();
      if (context_.links.is_open(peer)) context_.links.send(peer, wire::ResyncHint{});
      if (!context_.settings.listens) next_at_ = now + tuning::kResyncHintWhileBusy;
    }
  }

 private:
  Context context_;
  Fifo<PeerId> owed_;
  Time next_at_{};
};

}  // namespace larkspur
