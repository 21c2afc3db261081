#include "lab/testnet/links/flow.hpp"

#include <algorithm>
#include <cmath>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;
using RealSeconds = std::chrono::duration<double>;

// A packet is a millisecond of the slower line, within these limits: fine enough to be fair, and few enough.
constexpr double kSmallestPacket = 1460, kLargestPacket = 16384;
constexpr std::size_t kQueuedPackets = 3;
// The window is what fills the path and this much more, up to Linux's largest send buffer.
constexpr double kSpareWindow = 32 << 10, kLargestWindow = 4 << 20;
// No timer is set for a shorter wait on a line. The booking stands, so the caps hold all the same.
constexpr Clock::duration kSlack = 500us;

}  // namespace

Clock::time_point SharedLine::book(Clock::time_point ready, std::size_t size) {
  // Packets from another machine come in no order, and must not wait for each other here.
  if (std::isinf(bytes_per_second_)) return ready;
  const auto takes =
      std::chrono::duration_cast<Clock::duration>(RealSeconds(static_cast<double>(size) / bytes_per_second_));
  Clock::time_point free_at = free_at_.load(std::memory_order_relaxed);
  while (!free_at_.compare_exchange_weak(free_at, std::max(free_at, ready) + takes)) {
  }
  return std::max(free_at, ready) + takes;
}

Flow::Flow(Path path, std::uint32_t seed) : path_(path), random_(seed) {
  const double rate = std::min(path.uplink.bytes_per_second(), path.downlink.bytes_per_second());
  const double in_the_air = rate * (RealSeconds(path.latency).count() * (1 + path.jitter) + 0.001);
  packet_limit_ = static_cast<std::size_t>(std::clamp(rate / 1000, kSmallestPacket, kLargestPacket));
  queue_limit_ = kQueuedPackets * packet_limit_;
  window_ = static_cast<std::size_t>(std::min(in_the_air + kSpareWindow, kLargestWindow));
}

void Flow::accept(Clock::time_point now, std::size_t size) {
  queued_ += size;
  while (size > 0) {
    queue_.push_back({std::min(size, packet_limit_), now});
    size -= queue_.back().size;
  }
}

void Flow::accept_end(Clock::time_point now) { queue_.push_back({0, now}); }

void Flow::hold_until(Clock::time_point time) {
  sent_until_ = std::max(sent_until_, time);
  for (Packet& packet : flying_) packet.ready = std::max(packet.ready, time + path_.latency);
}

std::size_t Flow::advance(Clock::time_point now) {
  std::size_t sent = 0;
  for (; may_send() && sent_until_ <= now + kSlack; queue_.pop_front()) {
    const auto [size, ready] = queue_.front();
    sent_until_ = path_.uplink.book(std::max(ready, sent_until_), size);
    const double stretch = 1 + path_.jitter * std::uniform_real_distribution()(random_);
    flying_.push_back(
        {size, sent_until_ + std::chrono::duration_cast<Clock::duration>(path_.latency * stretch)});
    queued_ -= size;
    untaken_ += size;
    sent += size;
  }
  // With no latency, a packet in the air is only waiting for the uplink.
  const auto flown_by = path_.latency == Clock::duration::zero() ? now + kSlack : now;
  while (landing_ ? landing_->ready <= now + kSlack : !flying_.empty() && flying_.front().ready <= flown_by) {
    if (landing_) {
      arrived_ += landing_->size;
      end_arrived_ = landing_->size == 0;
      landing_.reset();
    } else {
      const auto [size, ready] = flying_.front();
      landed_until_ = path_.downlink.book(std::max(ready, landed_until_), size);
      landing_ = {size, landed_until_};
      flying_.pop_front();
    }
  }
  return sent;
}

std::optional<Clock::time_point> Flow::deadline() const {
  std::optional<Clock::time_point> next;
  if (landing_) {
    next = landing_->ready;
  } else if (!flying_.empty()) {
    next = flying_.front().ready;
  }
  if (may_send()) next = std::min(next.value_or(sent_until_), sent_until_);
  return next;
}

void Flow::taken(Clock::time_point now, std::size_t size) {
  // What a full window held back leaves now, not when it was first ready.
  if (untaken_ >= window_) sent_until_ = std::max(sent_until_, now);
  arrived_ -= size;
  untaken_ -= size;
}

}  // namespace larkspur::lab
