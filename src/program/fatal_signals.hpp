// The kernel gives the first process of a container, PID 1, no signal that is left to its default action. So
// a program that may be that one must end itself.
#pragma once

#include <unistd.h>

#include <csignal>
#include <initializer_list>

namespace larkspur {

// For a signal's handler. The process dies of the signal by the time that the handler returns, or exits with
// the status that a shell gives for it.
inline void die_of(int number) {
  if (::getpid() == 1) ::_exit(128 + number);
  std::signal(number, SIG_DFL);
  std::raise(number);
}

// Call it first. Those that are ignored, as under nohup, stay so.
inline void keep_stop_signals_fatal() {
  for (const int number : {SIGTERM, SIGINT}) {
    if (::getpid() == 1 && std::signal(number, die_of) == SIG_IGN) std::signal(number, SIG_IGN);
  }
}

}  // namespace larkspur
