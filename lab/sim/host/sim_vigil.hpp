// Writes down what a simulated node would answer for `watching` and `covered_for_ms`, at every moment.
//
// Both answers come from the node's own `Watch`. A payment's count only grows with the time, until its cover,
// the watch or the peers' vouching changes. So it is read again only then, and as the first thing after a
// pause. While thousands of counts stand at 0, those are read only once in a tally period. Each then shows
// the same start, but its first two seconds may go unrecorded.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>
#include <set>

#include "lab/sim/host/host_clock.hpp"
#include "watch/watch.hpp"

namespace larkspur::lab {

class SimVigil {
 public:
  SimVigil(const Plan& plan, const Catalogue& catalogue, const HostClock& clock)
      : plan_(plan), catalogue_(catalogue), clock_(clock) {}

  void started(Relay& relay);
  // It was paused or killed, and answers nothing until the next `update`.
  void stopped() { close_all(); }
  // After any input to the relay.
  void update();
  void block_taken(bool catching_up);
  // Its cover may have changed.
  void look_at(TxIndex tx, bool covered);

  // What is still open lasts for ever.
  Vigil take() { return std::move(vigil_); }

 private:
  static constexpr std::size_t kNoReading = SIZE_MAX;

  void read(TxIndex tx, std::size_t& reading);
  void close(std::size_t& reading);
  void close_all();

  const Plan& plan_;
  const Catalogue& catalogue_;
  const HostClock& clock_;
  const Relay* relay_ = nullptr;
  std::optional<Watch> watch_;
  VouchChanges changes_;
  bool may_have_gained_ = false;
  Duration gains_read_at_{};
  Time watching_since_ = kNever;
  boost::unordered_flat_map<TxIndex, std::size_t> covered_;  // each with the place of its open reading
  boost::unordered_flat_set<TxIndex> held_back_;             // those of them whose count stands at 0
  std::set<std::pair<std::uint64_t, TxIndex>> by_sender_;    // all of them
  Vigil vigil_;
};

}  // namespace larkspur::lab
