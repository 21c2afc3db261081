// The links that are up, but that the relay has not been shown. A link is pending until both ends have agreed
// to keep it, and a visit is pending throughout. None may stay longer than 3 s.
#pragma once

#include "larkspur/protocol/endpoint.hpp"

namespace larkspur {

class PendingLinks {
 public:
  static constexpr std::size_t kMostInbound = 256;

  explicit PendingLinks(std::size_t most_for_a_machine) : most_for_a_machine_(most_for_a_machine) {}

  void add_outbound(Time now, PeerId peer);
  // Returns a link that must be closed to make room, if a limit is passed. That is the oldest from the same
  // machine if the machine is over its limit, and otherwise the oldest of all.
  std::optional<PeerId> add_inbound(Time now, PeerId peer, const NetAddress& remote);
  void remove(PeerId peer);

  // Removes and returns a link that has stayed too long.
  std::optional<PeerId> poll_expired(Time now);
  Time deadline() const { return due_; }

 private:
  struct Entry {
    PeerId peer{};
    Time since{};
    NetAddress machine;
  };

  std::size_t most_for_a_machine_;
  std::vector<Entry> inbound_;   // oldest first
  std::vector<Entry> outbound_;  // oldest first
  Time due_ = kNever;
};

}  // namespace larkspur
