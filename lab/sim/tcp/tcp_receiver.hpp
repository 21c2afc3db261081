// The receiving half of a TCP connection: what has come, when to say so, and how much more may come.
//
// An acknowledgement waits up to 40 ms for a packet to ride on, unless more than one whole packet has come,
// or there is a hole. The buffer starts at 64 KiB, and grows to twice what the program reads in a round trip.
#pragma once

#include <vector>

#include "lab/sim/stage/segment.hpp"

namespace larkspur::lab {

class TcpReceiver {
 public:
  static constexpr std::size_t kFirstBuffer = 64 << 10;

  void receive(Duration now, const Segment& segment);
  // All before this has come.
  StreamOffset received() const { return received_; }

  // These bytes wait for the program, and then it has read them.
  void hold(std::size_t bytes) { unread_ += bytes; }
  void read(Duration now, std::size_t bytes);
  // As `TCP_WINDOW_CLAMP`.
  void clamp(std::size_t bytes) { clamp_ = bytes; }

  Duration acknowledgement_due() const { return due_; }
  // Fills in its part of a packet that is about to leave.
  void acknowledge(Segment& segment);

 private:
  StreamOffset possible_window_end() const;

  StreamOffset received_ = 0;
  StreamOffset acknowledged_ = 0;
  StreamOffset window_end_ = 0;              // as the sender was told; it never moves back
  std::vector<Segment::Range> beyond_hole_;  // apart from each other, the latest first
  Duration echo_ = Duration::min();
  Duration due_ = kForever;
  int prompt_left_ = 16;  // the first packets are acknowledged at once, to speed up the slow start

  std::size_t unread_ = 0;
  std::size_t buffer_ = kFirstBuffer;
  std::size_t clamp_ = SIZE_MAX;
  Duration round_trip_{};  // by the echoes in its data, since this end may send none of its own
  std::size_t read_in_round_ = 0;
  Duration round_ends_ = Duration::min();
};

}  // namespace larkspur::lab
