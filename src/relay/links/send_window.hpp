// How many bytes may be on their way through one bottleneck: the node's whole upload, or one link.
//
// Some writes are *stamped*, and the receipt of one clears all that was sent before it. The window is what
// the bottleneck carries in a round trip and a half, and in the queue that the caller will put up with.
//
// A prompt receipt can only raise the rate, since the sender may have had little to say. A *late* one has
// been in a queue, so the rate is what has lately arrived. Until there has been one, the window is *free*: it
// is wide enough for any usual burst, and grows several times over in each round trip.
//
// A longer route makes receipts late too. So a window that is in the way *drains* now and then. What a small
// write takes after that is no queue of ours, and becomes the path.
#pragma once

#include <algorithm>
#include <utility>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

class SendWindow {
 public:
  struct Stamp {
    Time at{};
    std::uint64_t sent = 0;
    std::uint64_t arrived = 0;
    std::size_t in_flight = 0;
    Duration since_receipt{};
    bool alone = false;  // nothing of ours is ahead of it
  };

  // A queue of up to `slack` counts as none.
  explicit SendWindow(Duration slack = {}) : slack_(slack) {}
  void set_slack(Duration slack) { slack_ = slack; }

  void sent(std::size_t bytes) { sent_ += bytes; }
  // `unacknowledged` bytes may be in the way, though they have been cleared.
  Stamp stamp(Time now, std::size_t unacknowledged = 0);
  // These are known to have arrived, after this long. Call before `acknowledged`.
  void arrived(Time now, std::size_t bytes, Duration trip);
  // `least_trip` is the shortest that the receipt's own link has shown.
  bool is_late(const Stamp& stamp, Duration trip, Duration least_trip = {}) const;
  void acknowledged(Time now, const Stamp& stamp, Duration trip, Duration least_trip = {});
  // For a receipt whose delay says nothing about this bottleneck.
  void clear(Time now, const Stamp& stamp);

  std::size_t size(Time now, Duration queue) const;
  // The same, by nothing but what has been measured.
  std::size_t proven_size(Time now, Duration queue) const;
  std::size_t in_flight() const { return sent_ - cleared_; }
  std::size_t unstamped() const { return sent_ - stamped_; }
  // Call while output waits for room.
  void drain_if_due(Time now);
  void drain() {
    if (!std::exchange(draining_, true)) drains_to_ = sent_;
  }
  bool draining() const { return draining_; }
  // If so it stays shut until the next stamp.
  bool has_drained() const { return draining_ && cleared_ >= drains_to_; }

  // The bytes a second that have lately arrived, while any were on their way.
  double rate() const { return arrived_lately_ / busy_lately_; }
  // What it is taken to carry. Until it shows a queue, `rate` says only how little has been asked of it.
  double capacity(Time now) const {
    return is_free(now) ? std::max(rate_, tuning::kFirstUploadRate) : rate();
  }
  Duration path() const { return shortest_path_; }
  // Whether a receipt has been late within this time.
  bool queued_within(Time now, Duration time) const { return late_at_ > now - time; }
  bool is_free(Time now) const { return !queued_within(now, tuning::kPromisedSpread); }
  // Whether late receipts keep coming. Those that a partition has held up come all at once.
  bool saturated(Time now) const {
    return late_since_ <= late_at_ - tuning::kBackedUp && queued_within(now, longest_lull());
  }

 private:
  // Between late receipts, if a drain comes between.
  Duration longest_lull() const { return tuning::kSlowLink + 3 * path_; }

  std::uint64_t sent_ = 0;
  std::uint64_t stamped_ = 0;
  std::uint64_t cleared_ = 0;
  double rate_ = 0;
  Duration slack_;
  Duration path_{};  // of the latest receipt
  Time late_at_ = kLongAgo;
  bool draining_ = false;
  Duration shortest_path_{};  // since it was last measured
  Time late_since_ = kLongAgo;
  Time cleared_at_ = kLongAgo;
  std::uint64_t drains_to_ = 0;
  Time drained_at_ = kLongAgo;
  std::uint64_t arrived_ = 0;
  Time arrived_at_ = kLongAgo;
  double best_rate_ = 0;  // of a late receipt, since the last drain. A fall brings the next one sooner.
  double arrived_lately_ = 0;
  double busy_lately_ = 0.01;  // seconds
};

}  // namespace larkspur
