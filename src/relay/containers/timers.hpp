// Values that come due at given times. Those due together come out in the order that they went in.
#pragma once

#include <algorithm>

#include "larkspur/protocol/time.hpp"

namespace larkspur {

template <typename T>
class Timers {
 public:
  void set(Time due, T value) {
    heap_.push_back({due, next_order_++, std::move(value)});
    std::ranges::push_heap(heap_, later);
    deadline_ = heap_.front().due;
  }

  std::optional<T> poll(Time now) {
    if (deadline_ > now) return std::nullopt;
    std::ranges::pop_heap(heap_, later);
    std::optional<T> value(std::move(heap_.back().value));
    heap_.pop_back();
    deadline_ = heap_.empty() ? kNever : heap_.front().due;
    return value;
  }

  // It takes a pass over all of them.
  void cancel_if(const auto& unwanted) {
    std::erase_if(heap_, [&](const Timer& timer) { return unwanted(timer.value); });
    std::ranges::make_heap(heap_, later);
    deadline_ = heap_.empty() ? kNever : heap_.front().due;
  }

  Time deadline() const { return deadline_; }

 private:
  struct Timer {
    Time due;
    std::uint64_t order;
    T value;
  };
  static bool later(const Timer& a, const Timer& b) {
    return std::tie(a.due, a.order) > std::tie(b.due, b.order);
  }

  Time deadline_ = kNever;
  std::vector<Timer> heap_;
  std::uint64_t next_order_ = 0;
};

}  // namespace larkspur
