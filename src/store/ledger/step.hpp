// The one door between the chain's requests and the store.
//
// A *step* is all that the chain has to say at one moment: which of the node's blocks still stand, the blocks
// after those, and the accounts as they then are. The store takes it whole or not at all. A *snapshot* is a
// step that replaces every account, and it is streamed, since it can be larger than memory.
//
// The API has checked all that needs none of the node's state: each member's form, that every transaction is
// readable, that the blocks are consecutive and above `keep`, and that a snapshot's keys rise.
#pragma once

#include <functional>
#include <memory>
#include <tl/expected.hpp>

#include "larkspur/ledger.hpp"

namespace larkspur {

struct BlockId {
  std::uint64_t height = 0;
  BlockHash hash{};

  bool operator==(const BlockId&) const = default;
};

struct StepBlock {
  std::uint64_t height = 0;
  BlockHash hash{};
  std::chrono::sys_seconds time{};
  std::vector<RawTx> transactions{};  // their signatures are unchecked
  std::vector<RawTx> failed{};        // they used their conflict keys, and paid nobody
};

struct Step {
  std::uint64_t version = 0;
  BlockId keep{};  // the blocks above it are dropped; at height 0 its hash means nothing
  // If they begin above the block after `keep`, shops get one gap.
  std::vector<StepBlock> blocks{};
  std::vector<AccountUpdate> accounts{};  // as after the last block, by rising key, each once
  std::uint64_t final_height = 0;         // it counts as at most the height that the step reaches
  bool newest = false;                    // the chain knows of no later block
  std::optional<Roster> makers{};
  // False if the API has found a transaction whose sender is not in `accounts`. The store then refuses the
  // step. It is asked all the same, since any other refusal tells the chain more.
  bool lists_senders = true;
};

// What the chain is told of the node.
struct ChainState {
  static constexpr std::size_t kMostRecent = 1000;

  std::uint64_t version = 0;  // drawn at each start and each step, and never 0
  BlockId newest{};
  std::uint64_t final_height = 0;
  bool needs_snapshot = false;
  // By rising height, from the newest block at or below `final_height`. Only the newest `kMostRecent`.
  std::vector<BlockId> recent{};
};

// Nothing has changed, except perhaps after `kDiskFailed`.
struct StepRefusal {
  // The first that applies is given.
  enum class Kind : std::uint8_t {
    kStaleVersion,
    kUnknownParent,    // the node has no such block as `keep`
    kNeedsSnapshot,    // a plain step can't follow damage or an import, nor drop those blocks
    kMissingAccounts,  // that the dropped blocks had changed
    kUnlistedSender,   // see `Step::lists_senders`
    kNoRoom,           // on the disk, for now
    kDiskFailed,
  };

  Kind kind = Kind::kStaleVersion;
  std::vector<Sender> keys{};  // the missing accounts
};

using StepOutcome = tl::expected<void, StepRefusal>;

// Where a snapshot's blocks and then its accounts go, unseen until `StepTaker::take` is given the sink. One
// thread at a time calls it. That is not the event loop's, so a call may wait for the disk. To give the
// snapshot up, destroy the sink, on the event loop.
class SnapshotSink {
 public:
  virtual ~SnapshotSink() = default;
  virtual StepOutcome add_block(StepBlock block) = 0;
  // By rising key, across all calls.
  virtual StepOutcome add_accounts(std::span<const AccountUpdate> accounts) = 0;
  // Room on the disk for the caller's notes, which goes with the sink. They are numbered from 0.
  virtual StepOutcome put_aside(ByteView note) = 0;
  virtual tl::expected<Bytes, StepRefusal> take_back(std::uint32_t number) = 0;
};

// Every call comes from the event loop. There is one `take` at a time, and one sink. Plain steps may be taken
// while a sink is being filled, and the snapshot is then stale.
class StepTaker {
 public:
  // Called once, from `Store::poll` or from `take` itself. After a success the step is on disk, the ledger
  // shows it, and earlier polls have given all of it for the relay.
  using Done = std::function<void(StepOutcome)>;

  virtual ~StepTaker() = default;
  virtual ChainState chain_state() const = 0;
  virtual void take(Step step, Done done) = 0;
  // `head` has no blocks and no accounts. Its version and `keep` are checked now, and again by `take`.
  virtual tl::expected<std::unique_ptr<SnapshotSink>, StepRefusal> begin_snapshot(Step head) = 0;
  virtual void take(std::unique_ptr<SnapshotSink> snapshot, Done done) = 0;
};

}  // namespace larkspur
