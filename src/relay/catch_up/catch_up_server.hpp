// Answers a peer's catch-up: names, a page at a time and only when asked, the entries in the buckets where
// its digests differ from ours. Pages go in the last lane, behind stems and fresh transactions.
// The first page has the newest entries, which a shop may be waiting for. The rest go oldest first: those
// were on their way as the peer went down, and their senders may have gone down with it.
//
// A catch-up costs two passes over the minutes concerned, and 64 KiB while it lasts. A peer may start one
// each second, and a few more at once. After its first, an inbound peer's wait their turn for a shared
// budget. Each page does a bounded part of those passes, so in a large pool the first pages are empty.
#pragma once

#include "relay/catch_up/scan_budget.hpp"
#include "relay/containers/pool_summary.hpp"
#include "relay/fluff/offer_draft.hpp"

namespace larkspur {

class CatchUpServer {
 public:
  CatchUpServer(Context context, const PoolSummary& summary)
      : context_(context), summary_(summary), budget_(context.settings) {}

  void reset(PeerId peer);
  void send_summary(Time now, PeerId peer);
  void digests(Time now, PeerId peer, wire::Digests&& digests);
  void next_page(PeerId peer);
  std::optional<wire::Message> poll_page(PeerId peer);
  // Begins the catch-ups that the budget now allows. Call several times a second.
  void review(Time now);

 private:
  struct Client {
    TokenBucket summary_requests;
    bool summary_sent = false;
    bool served_before = false;
    bool waiting = false;  // for the budget, with its digests in `differences`
    bool paging = false;
    bool page_due = false;
    bool newest_sent = false;
    Position folded = 0;  // our entries before this are in `differences`
    Position cursor = 0;
    Position end = 0;
    wire::Digests differences;
  };

  void begin(PeerId peer);

  Context context_;
  const PoolSummary& summary_;
  ScanBudget budget_;
  PerPeer<Client> clients_;
  std::vector<PeerId> queue_;  // a peer is in it once at most, and keeps its place if it starts again
};

}  // namespace larkspur
