// One direction of an emulated TCP connection, as arithmetic on sizes and times. It holds no bytes.
//
// A packet waits for the sender's uplink, flies for the latency, and waits for the receiver's downlink. A
// flow books its next packet on a line only when its last has gone, so busy flows take turns and share it
// fairly. Bookings start from when the packet was ready, not from when a thread noticed, so lateness loses no
// capacity.
#pragma once

#include <deque>
#include <optional>
#include <random>

#include "lab/testnet/machine/lateness.hpp"

namespace larkspur::lab {

// A node's uplink or downlink. Flows on any thread share it.
class SharedLine {
 public:
  // Infinity for no cap.
  explicit SharedLine(double bytes_per_second) : bytes_per_second_(bytes_per_second) {}

  double bytes_per_second() const { return bytes_per_second_; }
  // When a packet that is ready at `ready` will have passed, after all that were booked before it.
  Clock::time_point book(Clock::time_point ready, std::size_t size);

 private:
  double bytes_per_second_;
  std::atomic<Clock::time_point> free_at_{};
};

class Flow {
 public:
  struct Path {
    SharedLine& uplink;
    SharedLine& downlink;
    Clock::duration latency;
    double jitter = 0;  // each packet takes up to this share longer
  };
  Flow(Path path, std::uint32_t seed);

  // How many more bytes may be taken from the sender. It stays 0 while the receiver does not read.
  std::size_t room() const { return queue_limit_ - queued_; }
  void accept(Clock::time_point now, std::size_t size);
  // The sender has closed. That news travels like a packet, behind the others.
  void accept_end(Clock::time_point now);
  // Nothing leaves before `time`, and whatever is in the air is sent again then.
  void hold_until(Clock::time_point time);

  // Moves every packet whose time has come, and returns how many bytes left the sender.
  std::size_t advance(Clock::time_point now);
  std::optional<Clock::time_point> deadline() const;

  // Bytes that have come all the way, and that the receiver has yet to take.
  std::size_t arrived() const { return arrived_; }
  void taken(Clock::time_point now, std::size_t size);
  bool ended() const { return end_arrived_ && arrived_ == 0; }

 private:
  struct Packet {
    std::size_t size = 0;  // 0 for the end
    Clock::time_point ready;
  };
  bool may_send() const { return !queue_.empty() && untaken_ < window_; }

  Path path_;
  std::minstd_rand random_;
  std::size_t packet_limit_;
  std::size_t queue_limit_;
  std::size_t window_;

  std::deque<Packet> queue_;       // waiting for the uplink
  std::deque<Packet> flying_;      // in the air, or waiting for the downlink
  std::optional<Packet> landing_;  // booked on the downlink
  Clock::time_point sent_until_;
  Clock::time_point landed_until_;
  std::size_t queued_ = 0;
  std::size_t untaken_ = 0;  // sent, and not yet taken by the receiver
  std::size_t arrived_ = 0;
  bool end_arrived_ = false;
};

}  // namespace larkspur::lab
