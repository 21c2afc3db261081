#include "lab/testnet/links/switchboard.hpp"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <fstream>
#include <future>

#include "tests/testnet/reserved_ports.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

// By the kernel's table of sockets, in which state 02 is SYN-SENT.
std::size_t unanswered_dials_to(const Tcp::endpoint& address) {
  const std::string wanted =
      fmt::format("{:08X}:{:04X} 02 ", htonl(address.address().to_v4().to_uint()), address.port());
  std::ifstream table("/proc/net/tcp");
  std::size_t count = 0;
  for (std::string line; std::getline(table, line);) count += line.find(wanted) != std::string::npos ? 1 : 0;
  return count;
}

// TCP itself waits a second before it tries again.
TEST(Switchboard, AMachineThatDoesNotAnswerIsDialledAgainWhileEarlierDialsStillWait) {
  asio::io_context loop;
  Tcp::acceptor full(loop, {asio::ip::make_address("127.0.0.10"), 0});
  full.listen(0);
  Socket filler(loop);
  filler.connect(full.local_endpoint());
  const Placement placement{{full.local_endpoint(), {asio::ip::make_address("127.0.0.11"), 0}}, 1, 7};
  Lateness lateness;
  Workers workers(1);
  Switchboard switchboard(placement, {.lateness = lateness}, workers);
  switchboard.start();
  std::size_t dials = 0;
  for (const auto end = Clock::now() + 20s; dials < 3 && Clock::now() < end;
       std::this_thread::sleep_for(50ms))
    dials = unanswered_dials_to(full.local_endpoint());
  workers.stop();
  EXPECT_GE(dials, 3);
}

// Each turn of a busy thread takes milliseconds, and callers that wait a second give up and call again.
TEST(Switchboard, TheCallsThatPiledUpDuringAPauseAreAnsweredInAFewTurnsOfTheThread) {
  constexpr std::size_t kCalls = 100, kMostTurns = 20;
  asio::io_context loop;
  ReservedPorts ports;
  const Tcp::endpoint address = ports.reserve("127.0.0.10");
  const Placement placement{{address, address}, 0, 7};
  Lateness lateness;
  Workers workers(1);
  Switchboard switchboard(placement, {.lateness = lateness}, workers);

  std::vector<Socket> callers;
  while (callers.size() < kCalls) {
    callers.emplace_back(loop).connect(address);
    asio::write(callers.back(), asio::buffer(std::array<std::uint64_t, 2>{placement.run, 1}));
  }
  std::size_t turns = 0;
  std::promise<void> answered;
  std::function<void()> take_turn = [&] {
    if (callers.back().available() > 0 || ++turns > kMostTurns) return answered.set_value();
    std::this_thread::sleep_for(5ms);
    asio::post(workers.next(), take_turn);
  };
  asio::post(workers.next(), [&] {
    switchboard.start();
    take_turn();
  });
  answered.get_future().wait();
  workers.stop();
  EXPECT_LE(turns, kMostTurns);
}

}  // namespace
}  // namespace larkspur::lab
