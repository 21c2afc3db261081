// Offers this node's disputes to every peer, and sends the evidence that they ask for.
//
// A peer gets one page of offers after its `Hello`, and one more for each `GetDisputes`. So nothing is sent
// while nobody cheats, and nothing queues for a slow peer. Urgent disputes go first. In each rank, new ones
// go ahead of the list of older ones, which a peer is given on a new link and whenever it asks again. All of
// it goes behind fresh payments.
//
// A new dispute is free to offer, like a push. At a public node it also earns each peer one free piece of
// evidence, and an older one costs what a body does. A home node lends for that piece, as for an entry's
// first copy. All else is paid from the peer's budget, and waits unless that has plenty to spare. So a flood
// of evidence never stops the answers to a peer's requests for payments. A piece that is made for one peer
// alone is never free, and ends the peer's free ones.
#pragma once

#include "relay/evidence/dispute_log.hpp"

namespace larkspur {

class EvidenceFeed {
 public:
  EvidenceFeed(Context context, DisputeLog& log) : context_(context), log_(log) {}

  void connected(PeerId peer) {
    readers_.reset(peer).ranks.fill({.cursor = log_.end(), .list_end = log_.end()});
  }
  void receive(PeerId peer, const wire::GetDisputes& question);
  void receive(PeerId peer, const wire::GetEvidence& question);
  // Call several times a second.
  void review();
  bool owes(PeerId peer) const;
  // What it returns has been paid for.
  std::optional<wire::Message> poll_transmit(PeerId peer);

 private:
  struct Progress {
    std::uint64_t cursor = 1;
    std::uint64_t listed = 1;  // of the older disputes, those from here up to `list_end` are still to come
    std::uint64_t list_end = 1;
    bool wants_list = false;
  };
  struct Reader {
    std::array<Progress, DisputeLog::kRanks> ranks;
    std::size_t free_pieces = 0;
    std::size_t free_asked = 0;  // of those that are wanted
    bool wants_page = true;
    std::vector<wire::GetEvidence::Wanted> wanted;  // the next is last
  };

  bool owes_page(PeerId peer) const;
  bool owes_evidence(PeerId peer) const;
  wire::Evidence next_evidence(PeerId peer);

  Context context_;
  DisputeLog& log_;
  PerPeer<Reader> readers_;
};

}  // namespace larkspur
