// Measures how far this node is behind, and hears how busy and how far behind the network is.
//
// While traffic is heavy, nodes send each peer a *pulse* ten times a second. It is dated, and a public node's
// names a few of the entries that its pool has just taken. A node's *lag* behind a source is the time that
// the pulse spent in queues, plus the traffic that those samples show the node to lack still. That counts
// every queue from the source's pool to ours, whether a line, the event loop or the signatures are the cause.
// A sample weighs more the longer it is missing. In a network with no room, a few payments wait for ever
// behind fresh ones, and those are the ones that get late.
// Stems are in no pool yet. So the time that input waits in this machine is lag too.
//
// Every figure is one that more than half of some peers reach, and a silent peer counts as zero:
//
//   - The node's own lag is that behind most of its sources, or that wait.
//   - A public node reports that, and the lag of most of those who dialled it. So home nodes have a voice.
//   - The network's lag is what most sources report. The node's own only breaks a tie.
//   - So is the network's rate, but it is at most that of our own pool. Old payments that are replayed to one
//     node don't raise the first, and lies don't raise the second.
//
// So a few liars, a thin line and a node that is catching up all count for nothing. A report travels two hops
// at most, and can't keep itself alive. Strangers who fill most public nodes' slots can feign any lag, and
// overload_floor.hpp limits what that gains them. Peers without `wire::kPulses` have no vote.
//
// A pulse is made from the pool and from peers' input, so it can't show a stem or an own payment. A source
// can make it hold `tuning::kLongestLag` of samples, and look those up twice in a `tuning::kPulseInterval`.
#pragma once

#include "relay/admission/recent_rejects.hpp"
#include "relay/containers/recent_rate.hpp"

namespace larkspur {

class Lag {
 public:
  Lag(Time now, Context context, RecentRejects& rejects)
      : context_(context), rejects_(rejects), measured_at_(now) {}

  void connected(PeerId peer) { peers_.reset(peer); }
  void greeted(Time now, PeerId peer) { peers_[peer].undelayed = now; }
  void receive(Time now, PeerId peer, const wire::Pulse& pulse);
  // The relay has been given this many bytes of messages.
  void took(std::size_t bytes) { taken_ += bytes; }
  // This many have reached the machine, and have yet to reach the relay.
  void waiting(std::size_t bytes) { waiting_ = bytes; }

  // Works out the figures below, and sends the pulses. `deliveries` is a running count that leaves out
  // catch-up. Call it at each review while there is no `deadline`.
  void tick(Time now, std::uint64_t deliveries);
  // Call when that count may have grown. The first pulses of a leap don't wait for a review.
  void pooled(Time now, std::uint64_t deliveries);
  Time deadline() const { return deadline_; }

  // Whether anything suggests that traffic is heavy. That can be well before the figures below show it.
  bool seems_heavy(Time now, std::uint64_t deliveries) const;

  Duration own() const { return own_; }
  Duration input_wait() const { return input_wait_; }
  // Whether input has waited without a break for a usual spread, and the network's lag is far less than ours.
  bool alone_short_of_processor(Time now) const {
    return now - drained_at_ >= tuning::kUsualSpread && input_wait_ >= tuning::kUsualLag &&
           own_ > 2 * of_network_;
  }
  Duration of_network() const { return of_network_; }
  double network_rate() const { return network_rate_; }

 private:
  struct Sample {
    ShortId id{};
    Time named_at{};
    Duration stands_for{};  // of the source's traffic
  };
  struct Peer {
    Time heard_at = kLongAgo;
    Time undelayed{};  // when its last pulse would have come without queues
    std::uint32_t sent_ms = 0;
    double rate = 0;
    Duration its_own = {};
    Duration reported{};  // that, or its diallers'
    Duration behind{};    // we are
    Time sampled_at = kLongAgo;
    std::vector<Sample> lacking;
  };

  // What `excess_` has come to by now.
  double excess(Time now, std::uint64_t deliveries) const;
  // The traffic of this source that the pool still lacks. The pulse covers `period`.
  Duration follow_samples(Time now, PeerId peer, std::span<const ShortId> ids, Duration period);
  // How long input waits in this machine.
  Duration follow_input(Duration period);
  template <typename Figure>
  Figure reached_by_most(Time now, std::span<const PeerId> peers, Figure Peer::* figure,
                         const Figure* tie_break = nullptr) const;
  Duration of_diallers(Time now) const;
  void send_pulses(Time now, Position first_new);

  Context context_;
  RecentRejects& rejects_;
  Time deadline_ = kNever;
  Time heard_at_ = kLongAgo;  // any pulse
  Time measured_at_;
  Position pool_end_ = context_.pool.end();  // these two, then
  std::uint64_t deliveries_ = 0;
  std::size_t taken_ = 0;  // since then
  std::size_t waiting_ = 0;
  Duration waited_{};  // as last measured
  RecentRate bytes_;
  RecentRate entries_;
  RecentRate fresh_entries_;
  double excess_ = 0;  // fresh entries, beyond `tuning::kHeavyRate`
  Time heavy_until_ = kLongAgo;
  Duration input_wait_{};
  Time drained_at_ = measured_at_;  // when that was last no lag
  Duration own_{};
  Duration of_network_{};
  double network_rate_ = 0;
  PerPeer<Peer> peers_;
};

}  // namespace larkspur
