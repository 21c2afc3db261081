// Two simulated kernels and one connection between them, with no relay.
#pragma once

#include "lab/sim/tcp/kernel.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {

// Host 0 dials host 1 at -1 s. Unless the overrides say otherwise they are 10 ms apart, on fast lines.
class TwoKernels {
 public:
  static constexpr Kernel::Key kToListener{1, 7};
  static constexpr Kernel::Key kToDialler{0, 7};

  explicit TwoKernels(const Overrides& overrides) : plan_(make(overrides)) {
    now_ = -1s;
    write(dialler, Packet::Kind::kDial, 0);
    run_until(0s);
  }

  void write(Kernel& from, Packet::Kind kind, std::uint32_t size) {
    const auto [far, connection] = &from == &dialler ? kToListener : kToDialler;
    from.write(now_, {.to = far, .from = 1 - far, .connection = connection, .size = size, .kind = kind});
  }
  void send(std::uint32_t size) { write(dialler, Packet::Kind::kFrame, size); }
  void read_again() {
    listener_reads = true;
    for (const Packet& frame : std::exchange(unread_, {})) listener.read(now_, frame);
  }

  void run_until(Duration end) {
    for (;;) {
      const Duration arrival = on_their_way_.empty() ? kForever : on_their_way_.begin()->first;
      now_ = std::min({end, arrival, dialler.next_due(), listener.next_due()});
      if (now_ == end) return;
      if (now_ != arrival) {
        step(now_ == dialler.next_due() ? dialler : listener);
        continue;
      }
      Packet packet = std::move(on_their_way_.extract(on_their_way_.begin()).mapped());
      (packet.to == 0 ? dialler : listener).arrive(std::move(packet));
    }
  }

 private:
  static Plan make(const Overrides& overrides) {
    Overrides all{"network.public=2", "network.home=0",        "network.latency=10",
                  "network.jitter=0", "network.transport=bbr", "network.public_mbit=[10000, 10000]"};
    all.insert(all.end(), overrides.begin(), overrides.end());
    return small_plan(all);
  }

  void step(Kernel& kernel) {
    kernel.step();
    while (auto packet = kernel.poll_transmit()) on_their_way_.emplace(packet->at, std::move(*packet));
    while (const auto packet = kernel.poll_delivery()) {
      if (packet->kind == Packet::Kind::kDial) write(listener, Packet::Kind::kAccept, 0);
      if (packet->kind == Packet::Kind::kFrame) frames.push_back(*packet);
      if (packet->kind == Packet::Kind::kFrame)
        listener_reads ? kernel.read(now_, *packet) : unread_.push_back(*packet);
      if (packet->kind != Packet::Kind::kFrame) news[packet->to].emplace_back(packet->kind, packet->at);
    }
  }

  Plan plan_;
  Stage stage_{plan_};
  Duration now_{};
  std::multimap<Duration, Packet> on_their_way_;
  std::vector<Packet> unread_;

 public:
  Kernel dialler{stage_, 0};
  Kernel listener{stage_, 1};
  bool listener_reads = true;
  std::vector<Packet> frames;                                          // as the listener got them
  std::array<std::vector<std::pair<Packet::Kind, Duration>>, 2> news;  // all else, by host
};

}  // namespace larkspur::lab
