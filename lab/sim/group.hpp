// Every n-th host, run by one thread at a time.
//
// A host's state has left the cache by its next turn, and a turn is short, so most of its time would go to
// waiting for memory, one load after another. The turns of a window are known in advance, and are
// pipelined: while one runs, the state of the next three is being fetched, each a pointer deeper.
#pragma once

#include "lab/sim/host/host.hpp"

namespace larkspur::lab {

class alignas(64) Group {
 public:
  Group(std::span<const std::unique_ptr<Host>> all, std::size_t number, std::size_t groups, Duration start,
        Duration window);

  // Runs the next window, which lasts until `end`. The hosts send by `own`, one of the `mailbags`.
  void run(Duration end, std::span<const Mailbag> mailbags, Mailbag& own);
  // Whether an honest pool has grown since the last call.
  bool poll_delivered() { return std::exchange(delivered_, false); }

 private:
  struct Member {
    Host* host;
    Duration due;            // its `next_due`, where that can be scanned without touching the host
    std::uint32_t mail = 0;  // while sorting: how much it has, and then where the next goes
  };
  struct Turn {
    Member* member;
    std::span<Notice> mail;
  };

  void plan_turns(Duration end, std::span<const Mailbag> mailbags);

  std::size_t number_;
  HostIndex groups_;
  std::vector<Member> members_;
  Windows<std::vector<Notice>> expected_;
  std::vector<Notice> arriving_;
  std::vector<Notice> sorted_;
  std::vector<Turn> turns_;
  bool delivered_ = false;
};

}  // namespace larkspur::lab
