// What a maker's simulated machine has beside its relay: its marks on disk, and the chain's software, which
// asks for a draft when it is this maker's turn. The chain reads both between windows.
#pragma once

#include "lab/sim/host/chores.hpp"
#include "lab/sim/host/host_clock.hpp"
#include "larkspur/relay.hpp"

namespace larkspur::lab {

class SimMaker {
 public:
  static constexpr Duration kSyncLag = std::chrono::milliseconds(10);

  struct Drafted {
    BlockNumber parent = 0;
    Duration asked_at{};
    BlockDraft draft;
  };

  SimMaker(const Stage& stage, HostIndex index, const HostClock& clock, Chores& chores)
      : stage_(stage), clock_(clock), chores_(chores), index_(index) {}

  // After any input to the relay, whose ledger has taken this block.
  void update(Relay& relay, BlockNumber taken, std::uint32_t process);
  void process_stopped() { drafted_.reset(); }
  MakerMemory recover() const;
  void lose_unsynced(Duration at);
  void wipe() { saves_.clear(); }

  // The key that it has taken since the last call, once that is on disk.
  std::optional<MakerKey> poll_key() { return std::exchange(new_key_, std::nullopt); }
  // Once the marks that it needs are on disk.
  std::optional<Drafted> poll_draft() { return std::exchange(answer_, std::nullopt); }

 private:
  struct Save {
    Duration synced_at{};
    MarksToSave marks;
  };

  void ask_for_draft(Relay& relay, BlockNumber parent);

  const Stage& stage_;
  const HostClock& clock_;
  Chores& chores_;
  HostIndex index_;
  std::deque<Save> saves_;
  std::map<std::uint64_t, std::vector<Mark>> shelves_;  // all that it has ever made
  Duration look_at_ = Duration::min();
  std::optional<MakerKey> key_, new_key_;
  std::optional<Drafted> drafted_, answer_;
};

}  // namespace larkspur::lab
