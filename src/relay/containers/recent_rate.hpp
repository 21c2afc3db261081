// How often something has lately happened. The past fades over `tuning::kOverloadPeriod`.
#pragma once

#include <cmath>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur {

inline double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

class RecentRate {
 public:
  // It has happened `count` times in the `period` since the last call.
  void add(double count, Duration period) {
    const double seconds = in_seconds(std::max(period, Duration{1}));
    per_second_ -=
        std::expm1(-seconds / in_seconds(tuning::kOverloadPeriod)) * (count / seconds - per_second_);
  }
  double per_second() const { return per_second_; }

 private:
  double per_second_ = 0;
};

}  // namespace larkspur
