#include "relay/links/send_window.hpp"

#include <algorithm>
#include <cmath>

namespace larkspur {
namespace {

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

SendWindow::Stamp SendWindow::stamp(Time now, std::size_t unacknowledged) {
  const bool alone = has_drained() || std::max(in_flight(), unacknowledged) <= tuning::kLeastSendWindow / 2;
  if (has_drained()) {
    draining_ = false;
    drained_at_ = now;
  }
  stamped_ = sent_;
  return {now, sent_, arrived_, in_flight(), std::min(now - cleared_at_, tuning::kBetweenProbes), alone};
}

void SendWindow::arrived(Time now, std::size_t bytes, Duration trip) {
  if (bytes == 0) return;
  const double busy = seconds(std::min(now - std::exchange(arrived_at_, now), trip + tuning::kShortestTrip));
  const double kept = std::exp(-busy / seconds(tuning::kBackedUp + 2 * path_));
  arrived_ += bytes;
  arrived_lately_ = arrived_lately_ * kept + static_cast<double>(bytes);
  busy_lately_ = busy_lately_ * kept + busy;
}

bool SendWindow::is_late(const Stamp& stamp, Duration trip, Duration least_trip) const {
  const Duration path = std::max(shortest_path_, least_trip);
  return !stamp.alone &&
         trip > path + std::min(path / 8, tuning::kLateReceipt) + slack_ + tuning::kLateReceipt;
}

void SendWindow::clear(Time now, const Stamp& stamp) {
  if (stamp.sent <= cleared_) return;
  cleared_ = stamp.sent;
  cleared_at_ = now;
}

void SendWindow::acknowledged(Time now, const Stamp& stamp, Duration trip, Duration least_trip) {
  clear(now, stamp);
  shortest_path_ = stamp.alone ? trip : std::min(shortest_path_, trip);
  path_ = std::min(std::max(shortest_path_, least_trip), tuning::kMostStretch);
  if (!is_late(stamp, trip, least_trip)) {
    // A short queue drops what it has no room for, and a receipt then clears more than has arrived.
    const std::uint64_t bytes = is_free(now) ? stamp.in_flight : arrived_ - stamp.arrived;
    const Duration time = std::max(trip + stamp.since_receipt, tuning::kShortestTrip);
    rate_ = std::max(rate_, static_cast<double>(bytes) / seconds(time));
    return;
  }
  if (!queued_within(now, longest_lull())) late_since_ = now;
  late_at_ = now;
  best_rate_ = std::max(best_rate_, std::exchange(rate_, rate()));
}

std::size_t SendWindow::proven_size(Time now, Duration queue) const {
  // On a long route that is full, room to grow is only more queue. So is a whole window at once after a
  // drain.
  const Duration to_grow =
      late_at_ >= cleared_at_
          ? Duration{}
          : std::min(path_ / 2, (queued_within(now, longest_lull()) ? 1 : 2) * tuning::kLateReceipt);
  return static_cast<std::size_t>(
      rate_ * seconds(std::min(path_ + to_grow + queue, (now - drained_at_ + queue) * 3 / 4)));
}

std::size_t SendWindow::size(Time now, Duration queue) const {
  if (!is_free(now)) return std::max(proven_size(now, queue + slack_), tuning::kLeastSendWindow);
  return static_cast<std::size_t>(capacity(now) * seconds(path_ + path_ / 2 + queue + tuning::kSocketQueue));
}

void SendWindow::drain_if_due(Time now) {
  const Time due = rate_ < best_rate_ * 3 / 4 ? drained_at_ + tuning::kUsualSpread
                                              : std::max(drained_at_, late_since_) + tuning::kPromisedSpread;
  if (!queued_within(now, tuning::kSlowLink) || now <= due + tuning::kTripsBetweenDrains * path_) return;
  best_rate_ = 0;
  drain();
}

}  // namespace larkspur
