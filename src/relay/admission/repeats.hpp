// Answers a wallet that submits a payment which the node has already, as its own or in its pool. Like the
// first answer, this one waits until the payment is on disk.
#pragma once

#include "larkspur/protocol/tuning.hpp"
#include "larkspur/relay.hpp"
#include "relay/containers/fifo.hpp"

namespace larkspur {

// Where a payment stands in the outbox. One that has lapsed is kept, but has expired by the wall clock.
enum class OwnStage : std::uint8_t { kUnknown, kSaving, kDurable, kLapsed };

// A wallet whose payment a block has confirmed must hear so, however many others wait. It is still kept,
// since the chain may drop that block. So such payments have room that no others can take.
constexpr std::size_t most_own_payments(bool confirmed) {
  return (confirmed ? 2 : 1) * tuning::kMostOwnPayments;
}

class Repeats {
 public:
  explicit Repeats(Position synced) : synced_(synced) {}

  bool on_disk(Position position) const { return position < synced_; }
  // It must have a stage, or a position in the pool.
  tl::expected<Accepted, Refusal> answer(const TxId& id, OwnStage stage, std::optional<Position> position,
                                         bool disk_failed) {
    if (stage >= OwnStage::kDurable || (position && on_disk(*position))) return Accepted::kDurable;
    if (disk_failed) return tl::unexpected(Busy::kDiskFailed);
    if (position) waiting_.emplace(*position, id);
    return Accepted::kAfterSync;
  }
  void pool_synced(Position end, Fifo<Action>& actions) {
    synced_ = end;
    while (!waiting_.empty() && on_disk(waiting_.begin()->first))
      actions.push(action::Acknowledge{waiting_.extract(waiting_.begin()).mapped()});
  }

 private:
  Position synced_;
  std::map<Position, TxId> waiting_;
};

}  // namespace larkspur
