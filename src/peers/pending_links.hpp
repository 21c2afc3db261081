// The links that are up, but that the relay has not been shown. A link is pending until both ends have agreed
// to keep it, and a visit is pending throughout. None may stay longer than 3 s.
#pragma once

#include "larkspur/protocol/endpoint.hpp"
#include "peers/crowding.hpp"

namespace larkspur {

class PendingLinks {
 public:
  static constexpr std::size_t kMostInbound = 256;

  void add_outbound(Time now, PeerId peer);
  // Returns a link that must be closed to make room, if there are too many: peers/crowding.hpp.
  std::optional<PeerId> add_inbound(Time now, PeerId peer, const NetAddress& remote, Duration standing);
  void remove(PeerId peer);

  // Removes and returns a link that has stayed too long.
  std::optional<PeerId> poll_expired(Time now);
  Time deadline() const { return due_; }

 private:
  struct Entry {
    PeerId peer{};
    Time since{};
    CrowdMember caller;
  };

  std::vector<Entry> inbound_;   // oldest first
  std::vector<Entry> outbound_;  // oldest first
  Time due_ = kNever;
};

}  // namespace larkspur
