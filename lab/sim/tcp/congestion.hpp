// What a TCP sender tells its congestion control, and asks of it. As in Linux, both count packets and not
// bytes, so many small writes fill a window as fast as large ones.
#pragma once

#include <optional>

#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {

using namespace std::chrono_literals;

using Packets = std::int64_t;
inline constexpr Packets kFirstWindow = 10;

enum class Repair : std::uint8_t {
  kNone,
  kFast,          // of what later packets have overtaken
  kAfterTimeout,  // of all that was in flight
};

// What one acknowledgement showed.
struct AckNews {
  Duration now{};
  Repair repair = Repair::kNone;
  Packets arrived = 0;
  Packets lost = 0;
  Packets in_flight_before = 0;
  Packets in_flight = 0;
  std::optional<Duration> round_trip;
  bool window_was_full = false;

  // Since the connection began: now, and when the newest of the packets that arrived was sent.
  Packets delivered = 0;
  Packets delivered_before = 0;
  std::optional<double> packets_a_second;  // between those two moments
  bool short_of_data = false;              // so the path may carry more than that
};

class CongestionControl {
 public:
  virtual ~CongestionControl() = default;

  virtual Packets window() const = 0;
  // Infinite if it does not pace.
  virtual double bytes_a_second() const = 0;

  virtual void acknowledged(const AckNews& news) = 0;
  // A repair begins. After a timeout nothing counts as in flight.
  virtual void lost(Repair repair) = 0;
  // The timeout was needless: the first copy has arrived after all.
  virtual void undo_timeout() = 0;
  // It is about to send with nothing in flight, after a rest of this many retransmission timeouts.
  virtual void resumed(Duration now, std::int64_t timeouts) = 0;
  // Whether it holds the window down itself, so that rates say little of the path.
  virtual bool holds_back() const { return false; }
};

}  // namespace larkspur::lab
