// The promises as they stand: it puts the logbook before the judge again and again, on another thread.
//
// A payment can break a promise until it expires, since a node that returns owes everything. So each is
// judged anew for as long as it lives, and then once more for good, and the logbook forgets it. That bounds
// both the memory and the work, which is also kept to a tenth of a core.
#pragma once

#include <future>

#include "lab/demo/logbook.hpp"
#include "lab/judge/record/result.hpp"
#include "lab/testnet/machine/workers.hpp"

namespace larkspur::lab {

struct Standing {
  // The counts and violations are of the whole demo, and the other figures of the payments still in the
  // logbook.
  Result whole;
  Result last_minute;
  std::vector<std::size_t> behind;  // by node: the payments that it lacks, and others have had for a while
};

class Scorekeeper {
 public:
  static constexpr Duration kRemembers = std::chrono::minutes(kWalletExpiry + 1);

  struct Progress {
    Duration unix_time_at_start{};
    Duration watched_until{};  // the logbook has every delivery up to here
    Duration
        settled_until{};  // payments sent since are still on their way, and would count as infinitely slow
    std::vector<Witnessed> witnessed;
  };

  explicit Scorekeeper(Logbook& logbook) : logbook_(logbook) {}

  // Takes in a judgement that has finished, and says whether it is time for the next.
  bool wants_more(Duration watched_until);
  void begin(Progress progress);
  // Waits for any judgement that was begun.
  void finish();

  const Standing& standing() const { return standing_; }

 private:
  struct Judgement {
    Result expired;
    Standing standing;
    Duration next_at{};
  };

  Logbook& logbook_;
  Result expired_;  // the counts and violations of all that has been forgotten
  Standing standing_;
  Duration next_at_{};
  std::future<Judgement> judgement_;
  Workers thread_{1};  // kept, because the lab's allocator loses a little with each thread that ends
};

}  // namespace larkspur::lab
