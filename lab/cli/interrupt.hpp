// The first Ctrl-C ends a run in good order, and a second kills the lab. The nodes go with it either way.
#pragma once

#include <atomic>
#include <csignal>

namespace larkspur::lab {

inline std::atomic<bool> interrupted = false;

inline void catch_first(int signal) {
  struct sigaction action{};
  action.sa_handler = [](int) { interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  ::sigaction(signal, &action, nullptr);
}

}  // namespace larkspur::lab
