// Carries calls from one event loop to another, in order. The two may also be the same.
//
// Waking a thread costs more than most calls do. So all that are sent in one turn of the first loop cross
// together. The second loop gives them `kShare` of each of its turns.
#pragma once

#include <deque>
#include <mutex>

#include "link/clock.hpp"

namespace larkspur {

struct HttpExchange;

class Mailbox {
 public:
  using Exchange = std::shared_ptr<HttpExchange>;
  // The exchange goes beside the call, which is then too small to need memory of its own.
  using Call = std::function<void(const Exchange&)>;

  static constexpr Duration kShare = std::chrono::milliseconds(5);
  static constexpr Duration kWaitForCompany = std::chrono::milliseconds(1);

  // Neither loop may run once this has been destroyed.
  Mailbox(boost::asio::io_context& from, boost::asio::io_context& to);

  // These two are for the first loop's thread.
  void send(Call call, Exchange exchange = nullptr);
  // It leaves with the next `send`, or else after `kWaitForCompany`.
  void send_with_others(Call call, Exchange exchange);

 private:
  using Letter = std::pair<Call, Exchange>;

  void cross();
  void deliver();

  boost::asio::io_context& from_;
  boost::asio::io_context& to_;
  std::vector<Letter> gathered_;  // these three are the first loop's
  bool crossing_posted_ = false;
  Alarm alarm_;
  std::deque<Letter> arrived_;  // the second loop's

  std::mutex mutex_;  // for the rest
  std::vector<Letter> crossed_;
  bool delivery_posted_ = false;
};

}  // namespace larkspur
