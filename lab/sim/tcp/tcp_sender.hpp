// The sending half of a TCP connection, as Linux has it: what is in flight, what is lost, and when to send.
//
// A packet is lost once a later one has arrived (RACK, RFC 8985; no packets overtake each other here). After
// two round trips of silence the last packet goes again, as a probe. After the retransmission timeout (RFC
// 6298, at least 200 ms above the round trip) all that is in flight counts as lost, and the timeout doubles.
// Small packets that were lost together go again as one.
#pragma once

#include <deque>
#include <memory>

#include "lab/sim/stage/segment.hpp"
#include "lab/sim/tcp/congestion.hpp"

namespace larkspur::lab {

class TcpSender {
 public:
  // The first byte may go before the far end has told its window. It opens the connection.
  explicit TcpSender(std::unique_ptr<CongestionControl> congestion) : congestion_(std::move(congestion)) {}

  void write(std::size_t bytes);
  // Takes the acknowledgement in a packet from the far end.
  void receive(Duration now, const Segment& segment);
  // The next packet that may leave now, with only the sender's part filled in.
  std::optional<Segment> poll_transmit(Duration now);
  // When that may have one again, if nothing else happens.
  Duration deadline() const;

  StreamOffset sent() const { return sent_; }
  std::size_t unsent() const { return written_ - sent_; }
  bool all_acknowledged() const { return unsent() == 0 && outstanding_.empty(); }

 private:
  // How much had arrived by some moment. The difference of two gives a rate.
  struct Progress {
    Packets delivered = 0;
    Duration delivered_at{};
    Duration last_was_sent_at{};
    bool short_of_data = false;
  };
  struct Outstanding {
    enum class State : std::uint8_t { kInFlight, kLost, kArrived };

    StreamOffset begin = 0;
    std::uint32_t length = 0;
    State state = State::kLost;
    bool resent = false;
    Duration sent_at{};
    std::uint64_t order = 0;  // among all packets sent, copies included
    Progress progress;        // at `sent_at`

    StreamOffset end() const { return begin + length; }
  };
  using State = Outstanding::State;

  void set_state(Outstanding& packet, State state);
  std::optional<Outstanding> take_arrivals(const Segment& segment, AckNews& news);
  void measure_round_trip(Duration sample);
  void measure_rate(const Outstanding& newest, AckNews& news);
  void follow_repair(const Segment& segment, AckNews& news);
  void begin_repair(Repair repair);
  void time_out(Duration now);
  void set_timers(Duration now, bool afresh);
  Duration timeout() const;

  std::uint32_t next_length() const;
  bool may_send() const;
  Segment send_new(Duration now);
  Segment send_lost(Duration now);
  Segment send(Duration now, Outstanding& packet);

  std::unique_ptr<CongestionControl> congestion_;
  StreamOffset written_ = 0;
  StreamOffset sent_ = 0;
  StreamOffset window_end_ = 1;
  std::deque<Outstanding> outstanding_;  // from the first that is not acknowledged
  std::array<Packets, 3> count_{};       // of those, by state
  std::uint64_t sends_ = 0;
  std::uint64_t newest_arrived_ = 0;  // its `order`
  Duration last_sent_at_ = kForever;
  Duration next_send_at_ = Duration::min();
  StreamOffset window_full_until_ = 0;

  Progress progress_;
  Packets short_of_data_until_ = 0;

  std::optional<Duration> smoothed_round_trip_;
  Duration round_trip_spread_{};
  Duration least_round_trip_ = kForever;

  Repair repair_ = Repair::kNone;
  StreamOffset repair_ends_at_ = 0;
  std::optional<Duration> timed_out_at_;  // until the next acknowledgement shows whether that was needless
  int doublings_ = 0;
  Duration timeout_at_ = kForever;
  Duration probe_at_ = kForever;
  bool probed_ = false;
};

}  // namespace larkspur::lab
