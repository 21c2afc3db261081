// Asks peers for the evidence that they offer, has the chain check it, and tells the policy.
//
// Every peer is heard, inbound ones too, since evidence needs no trust. An offer is taken up only if the pool
// has an open entry of that sender and conflict key, and the offer outlasts any dispute that we have. So a
// decoy costs its maker a funded entry, and each piece comes once. Bad evidence costs the peer its link.
//
// A request claims its contests, and other peers wait for one timeout. That is all that a withholder gains.
// An offer that finds no entry is kept until one comes, up to `tuning::kMostAwaitedOffers` for each peer. A
// peer that has had more is asked for its whole list again. So is every peer after a reorganisation, or when
// the clock goes back.
//
// Evidence that is news is free, like a new payment. Each of our own disputes earns every peer one free
// offer, and so does time. The next page is asked for only while the peer has those, or its budget has plenty
// to spare. So a cheat can't make an honest peer's offers cost it its link.
//
// Checks take a share of the one thread that decides, so all peers together get `tuning::kTimeOfEvidence` for
// each, and take turns. Urgent offers go first, and wait only for urgent news. A peer loses that right while
// it has had over its share of them checked in vain.
#pragma once

#include "larkspur/chain.hpp"
#include "relay/containers/timers.hpp"
#include "relay/containers/token_bucket.hpp"
#include "relay/evidence/dispute_log.hpp"
#include "relay/evidence/evidence_flow.hpp"

namespace larkspur {

class EvidenceFetcher {
 public:
  EvidenceFetcher(Context context, const Chain& chain, Policy& policy, DisputeLog& log);

  void connected(PeerId peer) { sources_.reset(peer); }
  void disconnected(PeerId peer);
  void receive(Now now, PeerId peer, const wire::Disputes& page);
  void receive(Now now, PeerId peer, wire::Evidence&& evidence);
  // Has the peer asked as if it had offered this. Its answer may well be empty.
  void suspect(Time now, PeerId peer, const wire::Dispute& dispute) {
    enqueue(source_of(peer), now, {dispute});
  }
  // Whether it has yet to be asked for something, or to answer.
  bool busy(PeerId peer) const {
    return sources_[peer] && (sources_[peer]->queued > 0 || !sources_[peer]->asked.empty());
  }
  // Whether evidence may be held up or dropped on its way here.
  bool may_lack_some(Time now) const { return flow_.is_flood(now) || log_.is_crowded(); }
  // Offers that were passed over may be wanted after all.
  void start_over();
  // Call several times a second, with what `DisputeLog::review` returns.
  void review(Now now, std::span<const wire::Contest> opened);

 private:
  struct Offer {
    wire::Dispute dispute;
    bool has_waited = false;  // for another peer's claim
    bool urgent = false;
  };
  struct Asked {
    wire::Contest contest;
    DisputeLog::Entry entry;
    bool urgent = false;
  };
  struct Claim {
    Time until;
    PeerId peer;
  };
  struct Source {
    boost::unordered_flat_map<wire::Contest, Minute, SaltedHasher> awaited;
    Timers<Offer> urgent_offers, other_offers;
    TokenBucket checks_in_vain;  // of urgent ones
    std::size_t queued = 0;
    Fifo<Asked> asked;  // answers come in this order
    std::int64_t free_offers = 0;
    bool has_offered = false;
    bool page_is_due = true;
    bool needs_list = false;
    Time listed_at = kLongAgo;
  };

  Source& source_of(PeerId peer);
  void enqueue(Source& source, Time due, Offer offer);
  // Takes one offer's turn, and adds it to the request if it is wanted now.
  void consider(Now now, PeerId peer, Offer offer, wire::GetEvidence& request);
  void ask_for_evidence(Now now, PeerId peer);
  void ask_for_page(Time now, PeerId peer);
  // Returns whether it was news.
  bool take(Now now, PeerId peer, const Asked& asked, Bytes evidence);
  void release(PeerId peer, const wire::Contest& contest);

  Context context_;
  const Chain& chain_;
  Policy& policy_;
  DisputeLog& log_;
  PerPeer<std::unique_ptr<Source>> sources_;  // those that have offered anything, or been asked
  std::vector<PeerId> turns_;                 // the same
  boost::unordered_flat_map<wire::Contest, Claim, SaltedHasher> claims_;
  TokenBucket checks_;
  TokenBucket urgent_news_;  // of those
  EvidenceFlow flow_;
  std::uint64_t log_end_ = 1;  // at the last review
  Minute minute_ = 0;
};

}  // namespace larkspur
