// The bytes that one link may send to no purpose: 16 kB a second, and 320 kB at once.
#pragma once

#include "larkspur/protocol/tuning.hpp"
#include "relay/containers/token_bucket.hpp"

namespace larkspur {

class WasteBudget {
 public:
  // False once the budget is exceeded.
  [[nodiscard]] bool spend(Time now, std::size_t bytes) {
    pace_.spend(now, tuning::kWastedByteCost * static_cast<Duration::rep>(bytes));
    return !pace_.exceeds(now, tuning::kWasteSavedUp);
  }

 private:
  TokenBucket pace_;
};

}  // namespace larkspur
