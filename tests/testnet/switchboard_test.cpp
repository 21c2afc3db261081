#include "lab/testnet/links/switchboard.hpp"

#include <gtest/gtest.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <future>

namespace larkspur::lab {
namespace {

// Each turn of a busy thread takes milliseconds, and callers that wait a second give up and call again.
TEST(Switchboard, TheCallsThatPiledUpDuringAPauseAreAnsweredInAFewTurnsOfTheThread) {
  constexpr std::size_t kCalls = 100, kMostTurns = 20;
  asio::io_context loop;
  const Tcp::endpoint address =
      Tcp::acceptor(loop, {asio::ip::make_address("127.0.0.10"), 0}).local_endpoint();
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
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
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
