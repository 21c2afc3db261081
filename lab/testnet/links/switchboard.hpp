// Keeps a lively `Trunk` to every other machine. Of each pair, the machine with the higher index dials.
//
// After a real partition TCP may wait many seconds before it tries an old connection again, while a new one
// gets through at once. So that nodes meet the same, a silent trunk keeps its links, and a fresh one is
// dialled for new links, four times a second until one connects. They go on the newest, even if an older one
// is heard again: its other direction may still be waiting. A trunk with no links is closed once it is silent
// or outdone.
#pragma once

#include "lab/testnet/links/placement.hpp"
#include "lab/testnet/links/trunk.hpp"

namespace larkspur::lab {

// Its workers must have stopped before it is destroyed.
class Switchboard {
 public:
  // Throws if it can't listen.
  Switchboard(const Placement& placement, Trunk::Site site, Workers& workers);
  // Once whatever `site` calls is ready.
  void start();

  // Where the links to that machine run.
  asio::any_io_executor thread_of(std::size_t machine) { return others_[machine].timer.get_executor(); }
  // From that thread. None while the machine is not heard.
  Trunk* trunk_to(std::size_t machine, Clock::time_point now) const;

 private:
  struct Other {
    asio::steady_timer timer;
    std::deque<std::shared_ptr<Trunk>> trunks;  // the newest first
  };
  // The first bytes on a trunk.
  struct Greeting {
    std::uint64_t run = 0, machine = 0;
  };

  void accept();
  void read_greeting(Socket socket);
  void dial(std::size_t machine);
  void tend(std::size_t machine);

  const Placement& placement_;
  Trunk::Site site_;
  Tcp::acceptor acceptor_;
  std::vector<Other> others_;  // by machine
};

}  // namespace larkspur::lab
