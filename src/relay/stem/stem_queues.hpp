// Stems that wait for room on their link. Own and relayed ones share a queue, and leave it alike.
//
// A full queue drops a relayed newcomer: whoever holds a stem has a timer on it, so that costs only time. An
// own one is kept, or strangers could make the node launch its payments itself.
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
  // Whether links are moving, but too slowly for our own stems. A frozen peer is not our upload's fault, nor
  // is one slow peer among several, nor one that dawdles over other nodes' stems.
  bool congested(Time now) const;

 private:
  struct Waiting {
    Time since;
    RawTx raw;
    std::uint8_t hops;
    Whose whose;
  };
  struct Queue {
    Fifo<Waiting> waiting;
    std::size_t bytes = 0;
    Time moved_at = kLongAgo;
    Time resumed_at = kLongAgo;  // both are of own stems
    Duration last_wait{};
  };

  Context context_;
  PerPeer<Queue> queues_;
};

}  // namespace larkspur
