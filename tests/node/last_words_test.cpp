#include "node/service/last_words.hpp"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <array>
#include <csignal>

#include "node/http/loop_thread.hpp"

namespace larkspur {
namespace {

// NOLINTNEXTLINE(misc-no-recursion)
[[gnu::noinline]] int descend(const volatile char* above) {
  std::array<volatile char, 1024> frame{};
  return *above == 0 ? descend(frame.data()) + frame[1] : 0;
}

void overflow_the_stack() {
  rlimit limit{};
  getrlimit(RLIMIT_STACK, &limit);
  limit.rlim_cur = 1 << 20;
  setrlimit(RLIMIT_STACK, &limit);
  const volatile char zero = 0;
  std::_Exit(descend(&zero));
}

TEST(LastWordsDeathTest, AnOverflowOfTheStackLeavesALine) {
  EXPECT_DEATH((log_fatal_signals(), overflow_the_stack()), "dies of SIGSEGV|Sanitizer: stack-overflow");
}

TEST(LastWordsDeathTest, SoDoesOneOnAnotherThread) {
  const auto overflow_elsewhere = [] {
    boost::asio::io_context loop;
    boost::asio::post(loop, overflow_the_stack);
    const LoopThread thread(loop, loop, "deep");
    std::this_thread::sleep_for(std::chrono::minutes(1));
  };
  EXPECT_DEATH((log_fatal_signals(), overflow_elsewhere()), "dies of SIGSEGV|Sanitizer: stack-overflow");
}

TEST(LastWordsDeathTest, SoDoesASignalThatWasMeantForAnotherProgram) {
  EXPECT_EXIT((log_fatal_signals(), std::raise(SIGUSR1)), testing::KilledBySignal(SIGUSR1),
              "dies of SIGUSR1");
  EXPECT_EXIT((log_fatal_signals(), std::raise(SIGALRM)), testing::KilledBySignal(SIGALRM),
              "dies of SIGALRM");
  EXPECT_EXIT((log_fatal_signals(), std::raise(SIGRTMIN)), testing::KilledBySignal(SIGRTMIN),
              "dies of SIGRT");
}

}  // namespace
}  // namespace larkspur
