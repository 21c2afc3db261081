// Carries calls from one event loop to another, in order. The two may also be the same.
//
// Waking a thread costs more than most calls do. So all that are sent in one turn of the first loop cross
// together. The second loop gives them `kShare` of each of its turns.
#pragma once

#include <deque>
#include <mutex>

#include "link/clock.hpp"

namespace larkspur {

class Mailbox {
 public:
  using Call = std::function<void()>;

  static constexpr Duration kShare = std::chrono::milliseconds(5);
  static constexpr Duration kWaitForCompany = std::chrono::milliseconds(1);

  // Neither loop may run once this has been destroyed.
  Mailbox(boost::asio::io_context& from, boost::asio::io_context& to);

  // These two are for the first loop's thread.
  void send(Call call);
  // It leaves with the next `send`, or else after `kWaitForCompany`.
  void send_with_others(Call call);

 private:
  void cross();
  void deliver();

  boost::asio::io_context& from_;
  boost::asio::io_context& to_;
  std::vector<Call> gathered_;  // these three are the first loop's
  bool crossing_posted_ = false;
  Alarm alarm_;
  std::deque<Call> arrived_;  // the second loop's

  std::mutex mutex_;  // for the rest
  std::vector<Call> crossed_;
  bool delivery_posted_ = false;
};

}  // namespace larkspur
