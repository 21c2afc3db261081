// The bytes that one link may send to no purpose: 16 kB a second, and 320 kB at once.
#pragma once

#include "relay/containers/pace.hpp"

namespace larkspur {

class WasteBudget {
 public:
  // Counted for a message that names no transaction, so 800 of them a second are too many.
  static constexpr std::size_t kChatterBytes = 20;

  // False once the budget is exceeded.
  [[nodiscard]] bool spend(Time now, std::size_t bytes) {
    pace_.spend(now, kByteCosts * static_cast<Duration::rep>(bytes));
    return !pace_.exceeds(now, kBurst);
  }

 private:
  static constexpr Duration kByteCosts = std::chrono::microseconds(62);
  static constexpr Duration kBurst = std::chrono::seconds(20);

  Pace pace_;
};

}  // namespace larkspur
