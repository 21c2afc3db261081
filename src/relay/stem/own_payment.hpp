// One of the node's own payments, as a state machine. own_payments.hpp drives it.
//
//   kSaving -> kWaiting <-> kStemmed -> kLaunched
//                  ^            |
//                  +------- kResting
//
// It leaves any state once it is back. It returns to `kWaiting` when the node has lost all its peers, or the
// policy has stopped accepting it.
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/small_vector.hpp>

#include "relay/stem/stem_routes.hpp"

namespace larkspur {

struct OwnPayment {
  enum class State : std::uint8_t {
    kSaving,    // the outbox has yet to sync it
    kWaiting,   // for a first hop, or on the shelf
    kStemmed,   // its last attempt's timer runs
    kLaunched,  // by this node; it only awaits a witness
    kResting,   // between two rounds of attempts, since our pool is too full to launch it
    kLapsed,    // it has expired, but only by the wall clock
  };
  struct Attempt {
    AddressKey address;
    Time at;
    StemHop hop;
    bool quiet;
  };

  void enter(State next, Time now) {
    state = next;
    since = now;
  }
  void start_over() {
    state = State::kWaiting;
    attempts.clear();
    late = false;
    respite = {};
  }
  // Or tens of thousands that are long overdue would keep the node busy.
  Time next_look(Time now) const {
    const Duration out = state == State::kStemmed || state == State::kLaunched ? now - since : Duration{};
    return now + std::clamp(out / 8, tuning::kLookAgain, tuning::kSlowLink);
  }
  std::vector<AddressKey> tried() const {
    std::vector<AddressKey> hops;
    for (const Attempt& attempt : attempts) hops.push_back(attempt.address);
    return hops;
  }

  Transaction transaction;
  Time kept_until{};
  State state = State::kSaving;
  bool to_come = false;    // it is counted as in flight
  bool late = false;       // too late for tallies to undo an echo
  bool had_room = false;   // in the pool, at the end of a rest
  bool thawed = false;     // a freeze has moved `began_at`
  Time began_at = kNever;  // the promised time runs from then
  Time since = kLongAgo;   // it was last stemmed, launched or put to rest
  Duration patience{};     // for a restart or our own upload
  Duration respite{};      // from its deadline, since all quiet hops were away
  Duration rest{};         // the length of its last rest
  // `FirstHops::connected_before`, when the node first came back from an outage after `began_at`.
  std::optional<Duration> first_return{};
  boost::container::small_vector<Attempt, 2> attempts{};
  boost::container::small_flat_map<AddressKey, Time, 2> witnesses{};  // when each last showed it
};

}  // namespace larkspur
