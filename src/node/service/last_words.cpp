#include "node/service/last_words.hpp"

#include <sys/uio.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstring>

namespace larkspur {
namespace {

iovec piece(const char* words) { return {const_cast<char*>(words), std::strlen(words)}; }

// Only what is safe in a signal handler, so not the logger.
void say_and_die(int number) {
  const std::array line{piece("fatal: the node dies of SIG"), piece(::sigabbrev_np(number)), piece("\n")};
  [[maybe_unused]] const ssize_t written = ::writev(STDERR_FILENO, line.data(), line.size());
  std::raise(number);
}

}  // namespace

void log_fatal_signals() {
  for (const int number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGQUIT, SIGSEGV, SIGSYS, SIGXCPU}) {
    struct sigaction action{};
    if (::sigaction(number, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) continue;
    action.sa_handler = say_and_die;
    action.sa_flags = SA_RESETHAND;
    ::sigaction(number, &action, nullptr);
  }
}

}  // namespace larkspur
