// Passes on the exhibits of excess_spends.hpp: each once on a link, the most urgent first.
//
// Lone spends go to public nodes, among which the halves of a double spend then meet, and proofs go to every
// peer. A home node passes on only what it would have launched itself.
//
// Nobody pays a fee for any of this, so all cheats together get 16 kB a second of a link, 256 KiB at once,
// and behind everything else; from a home node, a quarter of that. What a peer sends beyond twice that burst
// is ignored, and is waste.
#pragma once

#include "relay/links/links.hpp"
#include "relay/settlement/excess_spends.hpp"

namespace larkspur {

class ExcessFeed {
 public:
  ExcessFeed(Context context, const ExcessSpends& spends) : context_(context), spends_(spends) {}

  void connected(PeerId peer) { readers_.reset(peer); }
  // The slot has a new exhibit, for all peers or for none.
  void kept(ExcessSpends::Slot slot, bool pass_on);
  // What was kept for no peer is for all after all.
  void pass_on(ExcessSpends::Slot slot);
  // The peer has shown that it has this exhibit.
  void holds(PeerId peer, ExcessSpends::Slot slot);
  // Whether the peer may send this much more.
  bool admits(Time now, PeerId peer, std::span<const RawTx> transactions);

  // Call five times a second.
  void review(Time now);
  std::optional<wire::Message> poll(Time now, PeerId peer);

 private:
  struct Reader {
    std::vector<bool> told;  // by slot; not yet, beyond its end
    std::size_t cursor = 0;  // into `order_`
    Pace sent;
    Pace received;
  };

  bool owed(PeerId peer, ExcessSpends::Slot slot) const;

  Context context_;
  const ExcessSpends& spends_;
  PerPeer<Reader> readers_;
  std::vector<bool> passed_on_;  // by slot
  std::vector<ExcessSpends::Slot> order_;
  bool reorder_ = false;
};

}  // namespace larkspur
