// CUBIC (RFC 9438), which a node has where the kernel keeps BBR from it. It takes every loss for congestion.
//
// A slow start also ends when round trips grow, as with HyStart. Proportional rate reduction is left out, so
// the window falls at once.
#pragma once

#include "lab/sim/tcp/congestion.hpp"

namespace larkspur::lab {

class Cubic final : public CongestionControl {
 public:
  Packets window() const override { return static_cast<Packets>(state_.window); }
  double bytes_a_second() const override { return std::numeric_limits<double>::infinity(); }

  void acknowledged(const AckNews& news) override;
  void lost(Repair repair) override;
  void undo_timeout() override { state_ = before_loss_; }
  void resumed(Duration now, std::int64_t timeouts) override;

 private:
  struct State {
    double window = kFirstWindow;
    double slow_start_until = std::numeric_limits<double>::infinity();
    double plateau = 0;      // the window at the last loss
    Duration growing_for{};  // since that loss, while the window was full
    double window_after_loss = 0;
    double reno_window = 0;
  };

  bool queue_is_growing(const AckNews& news);
  void begin_growth();

  State state_;
  State before_loss_;
  Duration last_ack_{};
  Duration least_round_trip_ = kForever;
  int slow_samples_ = 0;  // in a row
};

}  // namespace larkspur::lab
