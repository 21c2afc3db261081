// Stems that wait for room on their link. Own and relayed ones share a queue, and leave it alike.
//
// A full queue drops a relayed newcomer: whoever holds a stem has a timer on it, so that costs only time. An
// own one is kept, or strangers could make the node launch its payments itself.
//
// The queues also show whether the upload can carry what the wallets send. A link is *backed up* if it keeps
// moving and yet never clears our own stems. It is *clogged* if those would take long to leave at its pace.
// One clogged link may be its peer's doing, so new payments then take a second link. Only if that clogs too
// is the upload to blame. A link that stands still is neither, and relayed stems never count as waiting.
#pragma once

#include "relay/stem/stem_routes.hpp"

namespace larkspur {

class StemQueues {
 public:
  explicit StemQueues(Context context) : context_(context) {}

  void reset(PeerId peer) { queues_.reset(peer); }
  enum class Whose : std::uint8_t { kOwn, kRelayed };
  void send(Time now, StemHop hop, const Transaction& transaction, Whose whose);
  std::optional<wire::Message> poll_transmit(Now moment, PeerId peer);
  // Whether a stem that was queued for this peer by then has yet to leave.
  bool still_waiting(PeerId peer, Time by) const {
    return !queues_[peer].waiting.empty() && queues_[peer].waiting.front().since <= by;
  }
  std::size_t own_bytes(PeerId peer) const { return queues_[peer].own_bytes; }
  bool clogged(Time now, PeerId peer) const;
  // Whether two links are clogged, or the only one is.
  bool congested(Time now) const;
  // Whether stems wait and none has left for a while, as in a partition. That is not the upload's doing.
  bool stand_still(Time now) const;
  // Whether two links are backed up, or messages queue on most of them.
  bool backed_up(Time now) const;

  // An own payment that was queued for this peer at that time has come back.
  void came_back(Time now, PeerId peer, Time sent_at);
  // Whether own payments are coming back by this peer, but only ones that were queued by about that time.
  bool yet_to_reach(Time now, PeerId peer, Time sent_at) const;

 private:
  struct Waiting {
    Time since;
    RawTx raw;
    std::uint8_t hops;
    Whose whose;
    bool echoed;  // the pool had it already, so that is no sign of its fluff
  };
  struct Queue {
    Fifo<Waiting> waiting;
    std::size_t bytes = 0;
    std::size_t own_bytes = 0;
    Time moved_at = kLongAgo;
    Time behind_since = kNever;   // every message since then has left own stems waiting
    std::size_t bytes_moved = 0;  // since then
    Time came_back_at = kLongAgo;
    Time newest_back = kLongAgo;  // when that payment was queued
  };

  void note_pace(Time now, Queue& queue, Time waited_since, std::size_t bytes);
  bool backed_up(Time now, PeerId peer) const;
  std::ptrdiff_t enough_links() const { return context_.links.dialled().size() > 1 ? 2 : 1; }

  Context context_;
  PerPeer<Queue> queues_;
  Time moved_at_ = kLongAgo;    // any of them
  Time resumed_at_ = kLongAgo;  // after all had stood still
};

}  // namespace larkspur
