// Shares the event loop's thread between a node's links.
//
// Work is done in *turns* of a few milliseconds, and the rest of the event loop runs between turns. A turn is
// made of steps, such as one message in or one write out, and every step is timed. Inbound links cost a
// stranger nothing, so:
//
// - All inbound links together get the same share of a turn as reading the outbound links does. That is also
//   the most that they get for each pass of the rest of the loop. So they take about half of the thread at
//   most while anything else has work, and all that is left otherwise.
// - Their share has three equal parts: newcomers (handshakes, and links that discovery has yet to admit),
//   reading, and writing. So a storm of connections can't starve the links that are up, or the other way
//   round. Writing also gets what the other two leave unused. Otherwise a busy node would take in payments
//   faster than it could pass them on.
// - A long step that overruns a share is paid for out of the same share in the next turns.
// - Within each share, the link that has taken least time goes next: link/fair_queue.hpp.
#pragma once

#include <array>

#include "link/clock.hpp"
#include "link/fair_queue.hpp"

namespace larkspur {

// Each kind of work has its own share of a turn.
enum class LinkWork : std::uint8_t {
  kOutboundReads,
  kOutboundWrites,
  kNewcomers,
  kInboundReads,
  kInboundWrites
};

template <typename Link>
class LinkScheduler {
 public:
  void push(LinkWork work, const Link& link) { share_of(work).queue.push(link); }
  void remove(const Link& link) {
    for (Share& share : shares_) share.queue.remove(link);
  }
  // For work that was done outside a turn.
  void charge(LinkWork work, Duration cost) { share_of(work).overrun += std::min(cost, kLongestCharge); }
  bool has_reads() {
    using enum LinkWork;
    return std::ranges::any_of(std::array{kOutboundReads, kNewcomers, kInboundReads},
                               [this](LinkWork work) { return !share_of(work).queue.empty(); });
  }

  void begin_turn() {
    const Time start = monotonic_time();
    length_ = std::clamp(start - cut_short_at_.value_or(start), kShortestShare, kLongestShare);
    inbound_unused_ = {};
  }

  // Calls `step(link, now)` for waiting links until this work has had its share.
  void serve(LinkWork work, const auto& step) {
    Share& share = share_of(work);
    const bool outbound = work == LinkWork::kOutboundReads || work == LinkWork::kOutboundWrites;
    share.overrun -= outbound ? length_ : length_ / 3;
    if (work == LinkWork::kInboundWrites) share.overrun -= inbound_unused_;
    Now now = read_clocks();
    while (!share.queue.empty() && share.overrun < Duration{}) {
      const Link link = share.queue.pop();
      step(link, now);
      const Time began = std::exchange(now, read_clocks()).time;
      const Duration cost = std::min(now.time - began, kLongestCharge);
      share.queue.charge(link, cost);
      share.overrun += cost;
    }
    if (!outbound) inbound_unused_ -= std::min(share.overrun, Duration{});
    share.overrun = std::max(share.overrun, Duration{});
  }

  // Returns whether work is left for another turn.
  [[nodiscard]] bool end_turn() {
    const bool left = std::ranges::any_of(shares_, [](const Share& share) { return !share.queue.empty(); });
    cut_short_at_ = left ? std::optional(monotonic_time()) : std::nullopt;
    return left;
  }

 private:
  // How long the inbound links may take in one turn, and the outbound links to read and then to write. When
  // the rest of the event loop takes longer than this between turns, the links get as long, so that a crowd
  // of wallets can't starve them either.
  static constexpr Duration kShortestShare = std::chrono::milliseconds(2);
  static constexpr Duration kLongestShare = std::chrono::milliseconds(50);
  // A step that seems to take longer than this was probably interrupted, which is not the link's fault.
  static constexpr Duration kLongestCharge = std::chrono::milliseconds(100);

  struct Share {
    FairQueue<Link> queue;
    Duration overrun{};
  };

  Share& share_of(LinkWork work) { return shares_[static_cast<std::size_t>(work)]; }

  std::array<Share, 5> shares_;
  Duration length_{};
  Duration inbound_unused_{};         // so far in this turn
  std::optional<Time> cut_short_at_;  // the last turn left work undone
};

}  // namespace larkspur
