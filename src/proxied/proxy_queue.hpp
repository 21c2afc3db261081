// Whether visits are queuing inside the proxy, and how fast more may begin.
//
// Tor builds only so many circuits a second, and takes them in turn. How many is not known beforehand. A
// visit to a node that is away also hangs, but it costs Tor nothing more, and must keep no other visit
// waiting.
//
// The two can be told apart. A visit on a new circuit is *overtaken* once a later such visit is answered, so
// it is in no queue. The proxy is *clogged* while many visits are old and have not been overtaken. Only a
// trickle then begins, or every visit would time out in the queue.
//
// The proxy is *slow* for a while after a run of answers that are all late, though none was overtaken. One
// honest answer overtakes whatever spies hold back, so they can't fake such a run. Its cause may be a queue,
// or circuits that each take long. So that alone refuses no wallet.
//
// - Late answers bring spare visits (key_routes.hpp), which would keep a queue long for ever. So those begin
//   only while less than a *window* of visits waits. It grows by each prompt answer and the visits that it
//   overtakes, and shrinks with each old one.
// - A queue then drains. If the delay stays as it was, it is the proxy's *latency*. Spare visits may then
//   begin as long as they add little to that, and are soon enough to be of use.
// - If visits take too long for the promise, or the delay rises and first tries alone soon will, the proxy is
// *overrun*. The
//   window then holds for first tries too, and the proxy is clogged while they fill it. That lasts until they
//   have not done so for a while, or the delay turns out to be latency.
#pragma once

#include "proxied/proxy_pace.hpp"
#include "proxied/visit.hpp"

namespace larkspur {

class ProxyQueue {
 public:
  static constexpr std::size_t kMany = 256;
  static constexpr Duration kOld = std::chrono::seconds(3);
  static constexpr Duration kTrickle = std::chrono::milliseconds(100);
  // Even otherwise visits are spaced, so that a burst does not hold the node's thread.
  static constexpr Duration kSpacing = std::chrono::microseconds(80);
  static constexpr Duration kLate = std::chrono::seconds(4);
  // This leaves a payment three of its ten seconds to spread.
  static constexpr Duration kTooLate = std::chrono::seconds(7);
  static constexpr std::size_t kRun = 16;
  static constexpr std::size_t kLeastWindow = 12;
  static constexpr Duration kWindowLasts = std::chrono::minutes(1);
  static constexpr Duration kTrickleBeyondWindow = std::chrono::seconds(1);
  // While it is slow. A backlog of spare visits would push first tries out of a few recipients' tables.
  static constexpr Duration kSpareSpacing = std::chrono::milliseconds(5);
  static constexpr Duration kAddedToLatency = std::chrono::seconds(1);
  static constexpr Duration kRise = std::chrono::milliseconds(500);

  bool clogged(Time now) const { return many_are_old(now) || first_tries_fill_window(now); }
  bool may_be_queued(VisitId id) const { return std::ranges::binary_search(queued_, id, {}, &Queued::id); }
  // When the next visit may begin.
  Time free_at() const { return first_tries_fill_window(ran_at_) ? trickle_at() : free_at_; }
  // The same for a spare one.
  Time spare_at() const {
    const std::size_t room = latency_ ? carries_in(std::min(*latency_, kLate) + kAddedToLatency) : window_;
    if (ran_at_ >= slow_until_) return free_at_;
    return queued_.size() >= room ? trickle_at() : spare_free_at_;
  }

  // While payments wait, the node says so several times a second. A freeze is then not held against the
  // proxy.
  void running(Time now) {
    if (now > std::exchange(ran_at_, now) + kFrozenAfter) thawed_at_ = now;
    if (takes_too_long(now) || first_tries_fill_window(now))
      overrun_until_ = slow_until_ = now + kWindowLasts;
  }
  void began(Time now, VisitId id, bool new_circuit, bool spare) {
    if (new_circuit) queued_.push_back({id, now, !spare});
    if (new_circuit && !spare) ++first_tries_;
    began_at_ = now;
    if (spare) spare_free_at_ = std::min(std::max(spare_free_at_, now - kBurst), now) + kSpareSpacing;
    free_at_ = many_are_old(now) ? now + kTrickle : std::max(free_at_, now - kBurst) + kSpacing;
  }
  void ended(Time now, VisitId id, bool answered) {
    const auto visit = std::ranges::lower_bound(queued_, id, {}, &Queued::id);
    if (visit == queued_.end() || visit->id != id) return;
    running(now);
    const Duration took = age(now, *visit);
    const auto first = answered ? queued_.begin() : visit;
    const auto last = std::next(visit);
    const auto through = static_cast<std::size_t>(last - first);
    if (answered) fit_window(now, took, through);
    if (answered || took < kTooLate) pace_.got_through(now, through);
    first_tries_ -= static_cast<std::size_t>(std::ranges::count(first, last, true, &Queued::first_try));
    queued_.erase(first, last);
  }

 private:
  struct Queued {
    VisitId id{};
    Time since{};
    bool first_try = false;
  };
  static constexpr Duration kBurst = static_cast<Duration::rep>(kMany) * kSpacing;
  static constexpr Duration kFrozenAfter = std::chrono::seconds(1);

  Duration age(Time now, const Queued& visit) const { return now - std::max(visit.since, thawed_at_); }
  Time trickle_at() const { return std::max(free_at_, began_at_ + kTrickleBeyondWindow); }
  std::size_t carries_in(Duration time) const { return std::max(kLeastWindow, pace_.carries_in(time)); }
  // Whether late answers have come for long enough to be counted.
  bool rate_shows(Time now) const {
    return late_in_a_row_ >= kRun && now >= late_since_ + ProxyPace::kCountedOver;
  }
  // Whether answers keep getting later, as they do in a queue that grows.
  bool rising() const { return late_in_a_row_ >= kRun && !latency_ && pace_.delay() >= least_delay_ + kRise; }
  bool many_are_old(Time now) const {
    const bool explained = latency_ || rate_shows(now) || (late_in_a_row_ >= kRun && !rising());
    const Duration usual = pace_.steady() ? pace_.delay() + ProxyPace::kSteadyWithin : Duration{};
    const Duration old = explained ? kTooLate : std::max(kOld, usual);
    return queued_.size() >= kMany && now >= queued_[kMany - 1].since + old;
  }
  bool takes_too_long(Time now) const {
    if (now >= slow_until_ || queued_.size() < kLeastWindow) return false;
    return age(now, queued_[kLeastWindow - 1]) >= kTooLate ||
           (rising() && rate_shows(now) && first_tries_ >= carries_in(kTooLate));
  }
  bool first_tries_fill_window(Time now) const { return now < overrun_until_ && first_tries_ >= window_; }

  void fit_window(Time now, Duration took, std::size_t through) {
    pace_.answered(now, took);
    window_ = took < kOld ? window_ + through : std::max(window_ - 1, kLeastWindow);
    late_in_a_row_ = took < kLate ? 0 : late_in_a_row_ + 1;
    if (late_in_a_row_ == 1) late_since_ = now;
    least_delay_ = late_in_a_row_ <= kRun ? pace_.delay() : std::min(least_delay_, pace_.delay());
    if (late_in_a_row_ >= kRun) {
      window_ = kLeastWindow;
      slow_until_ = now + kWindowLasts;
    }
    follow_latency(now);
  }
  void follow_latency(Time now) {
    const Duration delay = pace_.delay();
    if (latency_ || now >= slow_until_ || window_ > kLeastWindow) held_since_ = now;
    if (pace_.steady() && now >= held_since_ + delay && delay < kTooLate) {
      latency_ = delay;
      overrun_until_ = kLongAgo;
    }
    if (latency_) latency_ = std::min(*latency_, delay);
    if (latency_ && (delay < kOld || delay > *latency_ + ProxyPace::kSteadyWithin || now < overrun_until_))
      latency_.reset();
  }

  std::deque<Queued> queued_;    // open, on new circuits, and not overtaken; in order
  std::size_t first_tries_ = 0;  // of those
  ProxyPace pace_;
  Time free_at_ = kLongAgo;
  Time spare_free_at_ = kLongAgo;
  Time began_at_ = kLongAgo;
  Time ran_at_ = kLongAgo;
  Time thawed_at_ = kLongAgo;
  std::size_t late_in_a_row_ = 0;
  Time late_since_ = kLongAgo;
  Duration least_delay_{};  // since that became a run
  std::size_t window_ = kLeastWindow;
  Time slow_until_ = kLongAgo;
  Time overrun_until_ = kLongAgo;
  Time held_since_ = kLongAgo;  // spare visits, to the least window
  std::optional<Duration> latency_;
};

}  // namespace larkspur
