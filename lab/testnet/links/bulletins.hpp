// What the labs of a cluster tell each other. Each has a *bulletin*, a string of bytes that only grows, and
// keeps a copy of every other that it has asked for.
//
// A copy comes over a channel of the trunk, which no planned fault cuts. Its reader says how much it has, and
// is sent the rest as that is written. After a real outage it asks again.
#pragma once

#include <map>
#include <mutex>

#include "lab/testnet/links/switchboard.hpp"

namespace larkspur::lab {

// Any thread may call it. The switchboard's workers must have stopped before it is destroyed.
class Bulletins {
 public:
  static constexpr std::chrono::milliseconds kLatency{5};
  static bool is_for_one(const Trunk::Call& call) { return call.to == kNoNode; }

  void publish(std::string_view bytes);
  // What has come of that machine's bulletin, after its first `from` bytes. Those are not kept, or asked for.
  std::string read(Switchboard& switchboard, std::size_t machine, std::size_t from);
  // Takes another machine's call, on the channel's thread.
  void serve(const asio::any_io_executor& thread, const std::shared_ptr<Channel>& channel);

 private:
  void follow(Switchboard& switchboard, std::size_t machine);

  std::mutex mutex_;
  std::string own_;
  struct Copy {
    std::size_t from = 0;
    std::string bytes{};
  };
  std::map<std::size_t, Copy> copies_;  // by machine
};

}  // namespace larkspur::lab
