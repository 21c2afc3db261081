// Stems that wait for room on their link. Own, relayed and spare ones each wait in their lane.
//
// A full queue drops a relayed newcomer: whoever holds a stem has a timer on it, so that costs only time. An
// own one is kept, or strangers could make the node launch its payments itself. While the upload is short of
// room even for stems, those who send them get equal shares of it, so a flood crowds out no quiet sender.
//
// The queues also show whether the upload can carry what the wallets send. A link is *clogged* if it is the
// bottleneck itself, and its own stems would take long to leave. That may be its peer's doing, so new
// payments then take a second link. Wallets are refused only for a full line, or for two such links.
#pragma once

#include "relay/links/scheduler.hpp"
#include "relay/stem/stem_routes.hpp"

namespace larkspur {

class StemQueues {
 public:
  StemQueues(Context context, const Uplink& uplink, const Scheduler& scheduler)
      : context_(context), uplink_(uplink), scheduler_(scheduler) {}

  void reset(PeerId peer) { queues_.reset(peer); }
  // A spare stem is an own one that has been sent before. Bulk is relayed for a peer that sends many, and
  // goes second.
  enum Whose : std::uint8_t { kOwn, kRelayed, kBulk, kSpare };
  void send(Time now, StemHop hop, const Transaction& transaction, Whose whose);
  std::optional<wire::Message> poll_transmit(Now now, PeerId peer, Lane lane);
  // Call for each stem that the peer sends. Nothing if it is beyond the peer's share.
  std::optional<Whose> takes_from(Time now, PeerId peer, std::size_t bytes);
  // False if the upload is known to be too slow for so many bytes of own payments.
  bool carries_in_time(Time now, std::size_t bytes) const;
  void review();

  // Whether an own stem that was queued for this peer by then has yet to leave.
  bool still_waiting(PeerId peer, Time by) const { return oldest_own(peer) <= by; }
  // Whether one may have left only just now, after a long wait. It has had no time to come back.
  bool just_left(Time now, PeerId peer, Time by) const {
    const Time left_at = queues_[peer].left_late_at;
    return by < left_at - tuning::kSlowLink && now < left_at + tuning::kSlowLink;
  }
  // Whether one has yet to leave, through no fault of the hop. That delivers, and is either brisk or has a
  // fair share of a full upload.
  bool waits_for_the_line(Time now, PeerId peer, Time by) const;
  std::size_t own_bytes(PeerId peer) const { return queues_[peer].own_bytes; }
  // The bytes of all own stems that wait, and of what their sockets hold ahead of them.
  std::size_t yet_to_cross() const;
  // In seconds, for a new own stem on this link.
  double time_to_cross(Time now, PeerId peer) const;
  bool clogged(Time now, PeerId peer) const;
  // Whether the upload is full, or messages queue on most links.
  bool backed_up(Time now) const { return context_.links.backed_up() || upload_is_full(now); }

  // An own payment that was queued for this peer at that time has come back. It may have been given to that
  // peer `alone`.
  void came_back(Time now, PeerId peer, Time sent_at, bool alone);
  // Whether own payments are coming back by this peer, but only ones that were queued by about that time.
  bool yet_to_reach(Time now, PeerId peer, Time sent_at) const;

 private:
  struct Waiting {
    Time since;
    RawTx raw;
    std::uint8_t hops;
    bool echoed;  // the pool had it already, so that is no sign of its fluff
  };
  struct Queue {
    std::array<Fifo<Waiting>, 4> waiting;  // by `Whose`
    std::size_t relayed_bytes = 0;
    std::size_t own_bytes = 0;
    std::size_t brought_lately = 0;  // by the peer; older bytes fade over `tuning::kUsualSpread`
    Time moved_at = kLongAgo;        // an own stem last left, or the peer spoke while one waited
    Time left_late_at = kLongAgo;
    Time behind_since = kNever;  // every message since then has left own stems waiting
    Time came_back_at = kLongAgo;
    Time delivered_at = kLongAgo;  // the same, for one that no other hop had
    Time newest_back = kLongAgo;   // when that payment was queued
  };

  static bool is_relayed(Whose whose) { return whose == kRelayed || whose == kBulk; }
  Time oldest_own(PeerId peer) const;  // when it was queued, or never
  // Whether the link is alive, and yet never clears its own stems.
  bool is_behind(Time now, PeerId peer) const;
  std::ptrdiff_t links_behind(Time now) const;
  bool upload_is_full(Time now) const;

  Context context_;
  const Uplink& uplink_;
  const Scheduler& scheduler_;
  PerPeer<Queue> queues_;
  std::vector<PeerId> senders_;  // of stems, lately
};

}  // namespace larkspur
