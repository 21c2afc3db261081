#include "node/service/stop_signals.hpp"

#include <semaphore.h>

#include <atomic>
#include <boost/asio/post.hpp>
#include <condition_variable>
#include <cstdlib>
#include <mutex>

#include "node/service/logging.hpp"
#include "node/service/systemd.hpp"
#include "program/fatal_signals.hpp"

namespace larkspur {
namespace {

// A signal's handler may use these two.
sem_t stop_has_begun;
std::atomic<bool> stop_was_signalled;

void demand_end_of_stop(const std::stop_token& over) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  if (std::condition_variable_any().wait_for(lock, over, StopSignals::kLongestStop,
                                             [&] { return over.stop_requested(); }))
    return;
  log_event(spdlog::level::err, "failed", {},
            "the stop takes too long, so the node does not wait. Suspect the disk");
  std::_Exit(EXIT_FAILURE);
}

}  // namespace

StopSignals::StopSignals(boost::asio::io_context& loop, std::function<void()> stop) {
  sem_init(&stop_has_begun, 0, 0);
  stop_was_signalled = false;
  thread_ = std::jthread([&loop, stop = std::move(stop)](const std::stop_token& over) {
    while (sem_wait(&stop_has_begun) != 0) continue;
    if (heard()) {
      log_event(spdlog::level::info, "stopping", {}, "stopping");
      notify_systemd("STOPPING=1");
      boost::asio::post(loop, stop);
    }
    demand_end_of_stop(over);
  });
  for (const int number : kNumbers) {
    std::signal(number, [](int) {
      stop_was_signalled = true;
      begin_stop();
    });
  }
}

StopSignals::~StopSignals() { begin_stop(); }

void StopSignals::begin_stop() {
  for (const int number : kNumbers) std::signal(number, die_of);
  sem_post(&stop_has_begun);
}

bool StopSignals::heard() { return stop_was_signalled; }

}  // namespace larkspur
