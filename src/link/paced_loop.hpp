// Runs an event loop, and makes it wake less often while it is busy.
//
// A loop with time to spare wakes for each packet, and wakes a worker for each signature. Those cost more
// than the work. So a busy loop works in *passes*: it does all that is ready, and sleeps out the rest of
// `kShortestPass`. What comes meanwhile shares the next pass's system calls, jobs and lanes. A loop that is
// not busy never sleeps, and nor does one that has no time to spare. journal/batches.md
#pragma once

#include <boost/asio/io_context.hpp>
#include <thread>

#include "link/clock.hpp"

namespace larkspur {

// A stem takes two passes at each hop, which its holders' timers must allow for.
inline constexpr Duration kShortestPass = std::chrono::milliseconds(2);

// As `io.run()`.
void run_paced(boost::asio::io_context& io, const auto& is_busy) {
  while (io.run_one() > 0) {
    if (!is_busy()) continue;
    const Time ends_at = monotonic_time() + kShortestPass;
    io.poll();
    std::this_thread::sleep_for(ends_at - monotonic_time());
  }
}

}  // namespace larkspur
