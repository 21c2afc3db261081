// Whether payments are queuing on their way to any recipient, as they do if the upload is too thin for all
// their copies, and how fast copies may then leave. `ProxyQueue` does not see that, since a busy key needs no
// new circuit.
//
// A payment is *handed over* once a visit that carries it is answered. Recipients that are away give no late
// answers, and one prompt answer ends a run of them. So a run shows a queue. If many payments have also
// waited long, copies are *paced* from then on: slower while answers are late, and faster while they are
// prompt, until the pace holds nothing back. First tries go before spare visits (key_routes.hpp), so those
// give way. The way is *backed up* while many payments wait long all the same.
//
// A pause of the proxy gives such a run too. So the pace doubles with each round trip until it meets a queue.
//
// Whether a payment has come back plays no part, since spies could see that in what is sent next.
#pragma once

#include <deque>
#include <map>
#include <utility>

#include "larkspur/protocol/tuning.hpp"
#include "larkspur/transaction.hpp"

namespace larkspur {

class Handovers {
 public:
  static constexpr std::size_t kMany = 32;
  static constexpr std::size_t kRun = 4;
  // Late is this much longer than the quickest recent visit, which shows the proxy's own delay.
  static constexpr Duration kLate = std::chrono::milliseconds(1500);
  static constexpr Duration kQuick = kLate / 5;
  static constexpr Duration kQuickestLasts = std::chrono::seconds(15);
  static constexpr Duration kRemembered = 3 * tuning::kPromisedSpread;
  static constexpr Duration kCountedOver = std::chrono::seconds(3);
  static constexpr Duration kBetweenSteps = std::chrono::seconds(1);
  static constexpr double kStep = 1.2;
  static constexpr double kLeastPace = 50;  // copies a second
  static constexpr double kMostPace = 1e6;
  // Of what has lately got through. That drains any queue, and the cause may be a proxy that has turned slow.
  static constexpr double kLeastShare = 0.5;

  void sent(Time now, const TxId& id) {
    while (!in_order_.empty() && in_order_.begin()->first <= now - kRemembered)
      forget(in_order_.begin()->second);
    if (!waiting_.contains(id)) waiting_.emplace(id, in_order_.emplace(now, id));
  }
  void began(Time now, std::size_t copies) {
    if (!paced(now)) return;
    if (now < free_at_ + tuning::kLateReceipt) paced_until_ = now + tuning::kPromisedSpread;
    free_at_ = now + std::chrono::ceil<Duration>(std::chrono::duration<double>(copies / pace_));
  }
  void answered(Time now, Time began, const std::vector<TxId>& carried) {
    for (const TxId& id : carried) forget(id);
    const Duration took = now - began;
    while (!quickest_.empty() && quickest_.front().first < now - kQuickestLasts) quickest_.pop_front();
    while (!quickest_.empty() && quickest_.back().second >= took) quickest_.pop_back();
    quickest_.emplace_back(now, took);
    late_in_a_row_ = took < late() ? 0 : late_in_a_row_ + 1;
    through_at_.insert(through_at_.end(), carried.size(), now);
    while (!through_at_.empty() && through_at_.front() <= now - kCountedOver) through_at_.pop_front();
    follow_pace(now, began);
  }

  bool paced(Time now) const { return now < paced_until_; }
  // When the next visit with payments may begin.
  Time free_at() const { return free_at_; }
  bool backed_up(Time now) const { return paced(now) && many_wait(now); }

 private:
  using InOrder = std::multimap<Time, TxId>;

  Duration late() const { return quickest_.front().second + kLate; }
  bool many_wait(Time now) const {
    auto each = in_order_.upper_bound(now - kRemembered);
    std::ranges::advance(each, kMany - 1, in_order_.end());
    return each != in_order_.end() && each->first <= now - late();
  }
  void forget(TxId id) {
    if (const auto found = waiting_.extract(id)) in_order_.erase(found.mapped());
  }
  void follow_pace(Time now, Time began) {
    using Seconds = std::chrono::duration<double>;
    const double rate = static_cast<double>(through_at_.size()) / Seconds(kCountedOver).count();
    peak_ = std::max(rate, peak_ * (1 - Seconds(now - std::exchange(answered_at_, now)) / kRemembered));
    const bool queues = late_in_a_row_ >= kRun;
    if (!paced(now)) {
      if (!queues || !many_wait(now)) return;
      pace_ = rate;
      tried_from_ = now;
    } else if (began >= tried_from_) {
      const bool is_quick = now - began < quickest_.front().second + kQuick;
      tried_from_ = is_quick ? now : kNever;
      if (is_quick) pace_ = std::min(2 * pace_, kMostPace);
      return;
    } else if (now < stepped_at_ + kBetweenSteps || (!queues && late_in_a_row_ > 0)) {
      return;
    }
    stepped_at_ = now;
    pace_ = std::max(
        {kLeastPace, kLeastShare * peak_, queues ? pace_ / kStep : std::min(pace_ * kStep, kMostPace)});
    if (queues) paced_until_ = now + tuning::kPromisedSpread;
  }

  InOrder in_order_;
  std::map<TxId, InOrder::iterator> waiting_;
  std::deque<std::pair<Time, Duration>> quickest_;  // when each was answered; the quickest first
  std::deque<Time> through_at_;                     // for each copy
  std::size_t late_in_a_row_ = 0;
  double peak_ = 0;
  Time answered_at_{};
  double pace_ = kLeastPace;
  Time paced_until_ = kLongAgo;
  Time stepped_at_ = kLongAgo;
  Time tried_from_ = kNever;  // while no paced visit has met a queue
  Time free_at_ = kLongAgo;
};

}  // namespace larkspur
