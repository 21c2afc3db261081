#include "node/service/last_words.hpp"

#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>
#include <vector>

#include "program/fatal_signals.hpp"
#include "program/signal_stack.hpp"

namespace larkspur {
namespace {

iovec piece(const char* words) { return {const_cast<char*>(words), std::strlen(words)}; }

// Only what is safe in a signal handler, so not the logger.
void say_and_die(int number) {
  const char* name = ::sigabbrev_np(number);  // real-time signals have none
  const std::array line{piece("fatal: the node dies of SIG"), piece(name != nullptr ? name : "RT"),
                        piece("\n")};
  [[maybe_unused]] const ssize_t written = ::writev(STDERR_FILENO, line.data(), line.size());
  die_of(number);
}

}  // namespace

void log_fatal_signals() {
  static const SignalStack kSpare;
  // All that end a process, but for those that `serve` handles or ignores.
  std::vector numbers{SIGABRT, SIGALRM,   SIGBUS, SIGFPE,  SIGILL,  SIGIO,   SIGPROF,   SIGPWR, SIGQUIT,
                      SIGSEGV, SIGSTKFLT, SIGSYS, SIGTRAP, SIGUSR1, SIGUSR2, SIGVTALRM, SIGXCPU};
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) numbers.push_back(number);
  for (const int number : numbers) {
    struct sigaction action{};
    if (::sigaction(number, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) continue;
    action.sa_handler = say_and_die;
    action.sa_flags = SA_RESETHAND | SA_ONSTACK;
    ::sigaction(number, &action, nullptr);
  }
}

}  // namespace larkspur
