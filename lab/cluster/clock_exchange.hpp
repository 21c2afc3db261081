// How far a machine's wall clock is from machine 0's, which a run takes as the true one.
//
// As in NTP, a datagram goes there and back, and the answer is taken to have been made half way. That is
// wrong by half the round trip at most. The exchange goes on all through a run, so it also shows a clock that
// drifts or is set, a network that is slow, and a machine that is cut off.
#pragma once

#include <functional>
#include <optional>
#include <thread>
#include <utility>
//
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>

#include "lab/testnet/links/placement.hpp"

namespace larkspur::lab {

struct ClockReading {
  Duration ahead{};  // of machine 0's clock
  Duration round_trip{};
  Duration at{};  // of the run, when the answer came; for the caller to fill in
};

class ClockExchange {
 public:
  static constexpr Duration kAskEvery = std::chrono::milliseconds(200);

  // Machine 0 answers from now on. Throws if it can't listen.
  explicit ClockExchange(const Placement& placement);

  // The quickest of several exchanges. Nothing if machine 0 had not answered when `give_up` became true.
  std::optional<ClockReading> best_reading(const std::function<bool()>& give_up);
  // Goes on asking, and hands over each reading on a thread of its own.
  void keep_reading(std::function<void(ClockReading)> listener);

 private:
  using Udp = boost::asio::ip::udp;
  struct Datagram;
  std::optional<Datagram> receive(Udp::endpoint& sender, Duration patience);
  void ask(Duration listen_for, const std::function<void(ClockReading)>& listener);

  const Placement& placement_;
  boost::asio::io_context loop_;
  Udp::socket socket_{loop_, Udp::v4()};
  std::jthread thread_;
};

}  // namespace larkspur::lab
