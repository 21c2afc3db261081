#include "lab/sim/tcp/tcp_sender.hpp"

#include <algorithm>

namespace larkspur::lab {
namespace {

constexpr Duration kFirstTimeout = 1s;
constexpr Duration kLeastTimeoutMargin = 200ms;
constexpr Duration kLongestTimeout = 120s;
// The kernel paces bursts of about this length, and not single packets.
constexpr Duration kPacedBurst = 1ms;

constexpr std::size_t kInFlight = 0;
constexpr std::size_t kLost = 1;
constexpr std::size_t kArrived = 2;

}  // namespace

void TcpSender::write(std::size_t bytes) {
  if (unsent() < Segment::kMostPayload && count_[kLost] == 0 && count_[kInFlight] < congestion_->window())
    short_of_data_until_ = progress_.delivered + count_[kInFlight] + 1;
  written_ += bytes;
}

void TcpSender::set_state(Outstanding& packet, State state) {
  --count_[static_cast<std::size_t>(std::exchange(packet.state, state))];
  ++count_[static_cast<std::size_t>(state)];
}

void TcpSender::receive(Duration now, const Segment& segment) {
  window_end_ = std::max(window_end_, segment.window_end);
  const bool advances = !outstanding_.empty() && outstanding_.front().end() <= segment.acknowledged;
  AckNews news{.now = now,
               .in_flight_before = count_[kInFlight],
               .window_was_full = !outstanding_.empty() && outstanding_.front().begin < window_full_until_};
  const auto newest = take_arrivals(segment, news);
  if (!newest) return;

  // Of a packet that went twice, only the echo says which copy has arrived.
  if (!newest->resent) {
    news.round_trip = now - newest->sent_at;
  } else if (advances) {
    news.round_trip = now - segment.echo;
  }
  if (news.round_trip) measure_round_trip(*news.round_trip);
  measure_rate(*newest, news);
  follow_repair(segment, news);
  if (advances) probed_ = false;
  set_timers(now, advances);

  news.repair = repair_;
  news.in_flight = count_[kInFlight];
  congestion_->acknowledged(news);
  if (congestion_->holds_back()) short_of_data_until_ = progress_.delivered + count_[kInFlight] + 1;
}

// Returns the last sent of the packets that have now arrived.
std::optional<TcpSender::Outstanding> TcpSender::take_arrivals(const Segment& segment, AckNews& news) {
  std::optional<Outstanding> newest;
  const auto arrive = [&](Outstanding& packet, bool may_be_first_copy) {
    if (packet.state == State::kArrived) return;
    set_state(packet, State::kArrived);
    ++news.arrived;
    if (!newest || packet.order > newest->order) newest = packet;
    if (!packet.resent || !may_be_first_copy) newest_arrived_ = std::max(newest_arrived_, packet.order);
  };
  for (; !outstanding_.empty() && outstanding_.front().end() <= segment.acknowledged;
       outstanding_.pop_front()) {
    arrive(outstanding_.front(), segment.echo < outstanding_.front().sent_at);
    --count_[kArrived];
  }
  for (const Segment::Range& range : segment.selective) {
    if (range.end == 0) break;
    for (auto packet = std::ranges::lower_bound(outstanding_, range.begin, {}, &Outstanding::begin);
         packet != outstanding_.end() && packet->end() <= range.end; ++packet) {
      arrive(*packet, news.now - packet->sent_at < least_round_trip_);
    }
  }
  return newest;
}

void TcpSender::measure_round_trip(Duration sample) {
  doublings_ = 0;
  least_round_trip_ = std::min(least_round_trip_, sample);
  if (!smoothed_round_trip_) {
    smoothed_round_trip_ = sample;
    round_trip_spread_ = sample / 2;
    return;
  }
  round_trip_spread_ += (std::chrono::abs(sample - *smoothed_round_trip_) - round_trip_spread_) / 4;
  *smoothed_round_trip_ += (sample - *smoothed_round_trip_) / 8;
}

void TcpSender::measure_rate(const Outstanding& newest, AckNews& news) {
  const Progress& before = newest.progress;
  progress_ = {progress_.delivered + news.arrived, news.now, newest.sent_at};
  news.delivered = progress_.delivered;
  news.delivered_before = before.delivered;
  news.short_of_data = before.short_of_data;
  // Packets can't arrive faster than they were sent, though their acknowledgements may.
  const Duration took = std::max(newest.sent_at - before.last_was_sent_at, news.now - before.delivered_at);
  if (took >= least_round_trip_)
    news.packets_a_second = static_cast<double>(news.delivered - before.delivered) / to_seconds(took);
}

void TcpSender::follow_repair(const Segment& segment, AckNews& news) {
  if (const auto timed_out = std::exchange(timed_out_at_, {});
      timed_out && segment.echo < *timed_out && segment.selective.front().end == 0) {
    for (Outstanding& packet : outstanding_) {
      if (packet.state == State::kLost) set_state(packet, State::kInFlight);
    }
    congestion_->undo_timeout();
    repair_ = Repair::kNone;
  }
  if (segment.acknowledged >= repair_ends_at_) repair_ = Repair::kNone;

  if (count_[kArrived] == 0 && repair_ == Repair::kNone) return;
  for (Outstanding& packet : outstanding_) {
    if (packet.state != State::kInFlight || packet.order > newest_arrived_) continue;
    set_state(packet, State::kLost);
    ++news.lost;
  }
  if (count_[kLost] > 0 && repair_ == Repair::kNone) begin_repair(Repair::kFast);
}

void TcpSender::begin_repair(Repair repair) {
  congestion_->lost(repair);
  repair_ = repair;
  repair_ends_at_ = sent_;
}

void TcpSender::time_out(Duration now) {
  for (Outstanding& packet : outstanding_) {
    if (packet.state == State::kInFlight) set_state(packet, State::kLost);
  }
  if (doublings_++ == 0) {
    begin_repair(Repair::kAfterTimeout);
    timed_out_at_ = now;
  }
  next_send_at_ = now;
  set_timers(now, true);
}

Duration TcpSender::timeout() const {
  const Duration first = smoothed_round_trip_
                             ? *smoothed_round_trip_ + std::max(kLeastTimeoutMargin, 4 * round_trip_spread_)
                             : kFirstTimeout;
  return std::min(kLongestTimeout, first * (1 << std::min(doublings_, 10)));
}

void TcpSender::set_timers(Duration now, bool afresh) {
  if (afresh || timeout_at_ == kForever) timeout_at_ = all_acknowledged() ? kForever : now + timeout();
  probe_at_ = kForever;
  if (outstanding_.empty() || probed_ || repair_ != Repair::kNone || !smoothed_round_trip_) return;
  // A lone packet's acknowledgement may be delayed.
  const Duration margin = outstanding_.size() == 1 ? kLeastTimeoutMargin : 2ms;
  probe_at_ = std::min(timeout_at_, now + 2 * *smoothed_round_trip_ + margin);
}

std::uint32_t TcpSender::next_length() const {
  return static_cast<std::uint32_t>(
      std::min<StreamOffset>(Segment::kMostPayload, std::min(written_, window_end_) - sent_));
}

bool TcpSender::may_send() const {
  return count_[kInFlight] < congestion_->window() && (count_[kLost] > 0 || next_length() > 0);
}

Duration TcpSender::deadline() const {
  // With no timer set, something was written that the far end has no room for.
  if (timeout_at_ == kForever && unsent() > 0) return Duration::min();
  return std::min({timeout_at_, probe_at_, may_send() ? next_send_at_ : kForever});
}

std::optional<Segment> TcpSender::poll_transmit(Duration now) {
  if (timeout_at_ == kForever && unsent() > 0) set_timers(now, true);
  if (probe_at_ <= now) {
    probed_ = true;
    const Segment probe = next_length() > 0 ? send_new(now) : send(now, outstanding_.back());
    set_timers(now, true);
    return probe;
  }
  if (timeout_at_ <= now && outstanding_.empty()) {
    ++doublings_;
    set_timers(now, true);
    return Segment{.purpose = Segment::Purpose::kAskWindow, .sequence = sent_};
  }
  if (timeout_at_ <= now) time_out(now);

  if (count_[kInFlight] >= congestion_->window()) window_full_until_ = sent_;
  if (!may_send() || next_send_at_ > now + kPacedBurst) return std::nullopt;
  return count_[kLost] > 0 ? send_lost(now) : send_new(now);
}

Segment TcpSender::send_new(Duration now) {
  const bool idle = outstanding_.empty();
  if (idle) {
    doublings_ = 0;
    progress_.delivered_at = progress_.last_was_sent_at = now;
    if (last_sent_at_ != kForever) congestion_->resumed(now, (now - last_sent_at_) / timeout());
  }
  outstanding_.push_back({.begin = sent_, .length = next_length()});
  ++count_[kLost];  // until it leaves
  sent_ += outstanding_.back().length;
  const Segment segment = send(now, outstanding_.back());
  set_timers(now, idle);
  return segment;
}

Segment TcpSender::send_lost(Duration now) {
  auto packet = std::ranges::find(outstanding_, State::kLost, &Outstanding::state);
  auto next = std::next(packet);
  for (; next != outstanding_.end() && next->state == State::kLost &&
         packet->length + next->length <= Segment::kMostPayload;
       ++next) {
    packet->length += next->length;
    --count_[kLost];
  }
  packet = std::prev(outstanding_.erase(std::next(packet), next));
  if (packet == outstanding_.begin()) set_timers(now, true);
  return send(now, *packet);
}

Segment TcpSender::send(Duration now, Outstanding& packet) {
  set_state(packet, State::kInFlight);
  packet.resent = std::exchange(packet.order, ++sends_) != 0;
  packet.sent_at = last_sent_at_ = now;
  packet.progress = progress_;
  packet.progress.short_of_data = progress_.delivered < short_of_data_until_;
  if (sends_ > kFirstWindow)
    next_send_at_ =
        std::max(next_send_at_, now) + from_seconds(packet.length / congestion_->bytes_a_second());
  return {.length = packet.length, .sequence = packet.begin};
}

}  // namespace larkspur::lab
