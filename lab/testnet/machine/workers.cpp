#include "lab/testnet/machine/workers.hpp"

#include <boost/asio/executor_work_guard.hpp>

namespace larkspur::lab {

Socket moved_to(const asio::any_io_executor& loop, Socket& socket) {
  return {loop, Tcp::v4(), socket.release()};
}

Clock::time_point next_beat(Clock::time_point time) {
  // Not a whole millisecond, or all the work would fall between the kernel's ticks and the machine would look
  // idle.
  constexpr Clock::duration kBeat = std::chrono::microseconds(977);
  return time + (kBeat - time.time_since_epoch() % kBeat);
}

Workers::Workers(std::size_t count, const char* name) {
  for (std::size_t index = 0; index < std::max<std::size_t>(count, 1); ++index) {
    threads_.emplace_back([&loop = loops_.emplace_back(1)] {
      const auto keep_running = asio::make_work_guard(loop);
      loop.run();
    });
    pthread_setname_np(threads_.back().native_handle(), name);
  }
}

void Workers::stop() {
  for (asio::io_context& loop : loops_) loop.stop();
  threads_.clear();
}

}  // namespace larkspur::lab
