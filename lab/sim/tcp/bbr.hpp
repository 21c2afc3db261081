// BBR, version 1, which is Linux's and which a node prefers.
//
// It keeps the highest rate of the last ten round trips and the shortest round trip of the last ten seconds.
// It paces at about that rate, with twice their product in flight. So random loss costs it little. But it
// fills a thin line's queue, and it starves for up to ten seconds when a route grows longer.
//
// Left out: the detection of traffic policers, which needs a fifth of all packets lost.
#pragma once

#include <array>

#include "lab/sim/tcp/congestion.hpp"

namespace larkspur::lab {

class Bbr final : public CongestionControl {
 public:
  Packets window() const override { return window_; }
  double bytes_a_second() const override { return pace_; }

  void acknowledged(const AckNews& news) override;
  void lost(Repair repair) override;
  void undo_timeout() override;
  void resumed(Duration now, std::int64_t timeouts) override;
  bool holds_back() const override { return mode_ == Mode::kProbeRoundTrip; }

 private:
  enum class Mode : std::uint8_t { kStartup, kDrain, kProbeRate, kProbeRoundTrip };

  // The highest value of the last ten round trips in which there was any.
  class RecentMost {
   public:
    void note(std::int64_t round, double value);
    double get() const { return most_; }

   private:
    std::array<double, 10> by_round_{};
    std::int64_t round_ = 0;
    double most_ = 0;
  };

  double pacing_gain() const;
  Packets path_holds(double gain) const;
  void measure_bunching(const AckNews& news);
  void follow_cycle(const AckNews& news);
  void leave_startup(const AckNews& news, bool new_round);
  void measure_round_trip(const AckNews& news, bool new_round);
  void end_round_trip_probe(Duration now);
  void begin_cycle(Duration now);
  void set_pace(double gain);
  void set_window(const AckNews& news);
  void save_window();

  Mode mode_ = Mode::kStartup;
  Packets window_ = kFirstWindow;
  Packets saved_window_ = 0;
  double pace_ = std::numeric_limits<double>::infinity();
  Repair repair_ = Repair::kNone;
  bool conserving_ = false;  // in the first round trip of a repair, one packet leaves for each that arrives
  bool resumed_ = false;

  std::int64_t round_ = 0;
  Packets round_ends_at_ = 0;
  RecentMost rate_;  // packets a second
  bool found_rate_ = false;
  double startup_rate_ = 0;
  int flat_rounds_ = 0;

  Duration round_trip_ = kForever;
  Duration round_trip_at_{};
  Duration probe_ends_at_ = kForever;
  bool probe_had_round_ = false;

  std::size_t phase_ = 0;
  Duration phase_began_{};

  // Acknowledgements come in bunches, so the window has room for the largest.
  RecentMost bunch_;
  Duration bunch_began_{};
  Packets in_bunch_ = 0;
};

}  // namespace larkspur::lab
