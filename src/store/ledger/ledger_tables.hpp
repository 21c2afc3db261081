// The ledger on disk. A step or a snapshot is one commit, so no crash leaves a part of one.
//
// It keeps no undo data: a fork brings its accounts. To see that none is left out, it keeps the keys of each
// step's accounts with that step's last block.
//
// A block's ids, spends and keys go once it is `kKeptMinutes` old by the chain's time, its transactions have
// expired, and the rest of the store has on disk what it brought. One that came late also stays while the
// pool has a replaced entry, for up to as long. Its row of the branch stays while it is among the newest
// `kLeastRows`, or no later block is final. Beyond `kMostRows` the oldest of those go too.
//
// Every call may wait for the disk, and throws a `DiskError`. One thread makes them, but another may fill a
// `Snapshot` meanwhile. There is no file before the first commit.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "store/ledger/step_rider.hpp"

namespace larkspur::store {

// What the rest of the store has on disk, so that the ledger may forget it.
struct LedgerHorizon {
  std::uint64_t heard_through = 0;  // as in `LedgerHead`
  Minute minute = 0;                // what expires before this has left the pool for good
  Minute now = 0;
  Minute replaced_through = 0;  // the latest expiry of the pool's replaced entries
};

class LedgerTables {
 public:
  static constexpr Minute kKeptMinutes = 80;  // a peer's 70, and ten for the chain's clock
  static constexpr std::size_t kLeastRows = ChainState::kMostRecent;
  static constexpr std::size_t kMostRows = 65'536;  // 18 hours of a block a second, in 6 MiB
  static constexpr std::size_t kRowsSweptAtOnce = 65'536;

  // A snapshot's blocks and accounts, written ahead. They count for nothing until `take`.
  class Snapshot {
   public:
    Snapshot(LedgerTables& tables, Step head) : tables_(tables), head_(std::move(head)) {}
    Snapshot(const Snapshot&) = delete;
    Snapshot& operator=(const Snapshot&) = delete;
    ~Snapshot();

    const Step& head() const { return head_; }
    StepOutcome add_block(const StepBlock& block);
    // A block of an older format, which has no bodies or spends. Its row needs no serial.
    void add_imported(KeptBlock block, const BlockIds& ids);
    StepOutcome add_accounts(std::span<const AccountUpdate> accounts);
    // As in `SnapshotSink`.
    StepOutcome put_aside(ByteView note);
    tl::expected<Bytes, StepRefusal> take_back(std::uint32_t number);

   private:
    friend LedgerTables;

    std::uint64_t next_serial();
    StepOutcome write_if_over(std::size_t bytes);

    LedgerTables& tables_;
    Step head_;
    std::vector<KeptBlock> blocks_;
    std::vector<std::uint64_t> notes_;  // their serials
    Batch unwritten_;
    std::unique_ptr<AccountsDraft> accounts_;
    std::uint64_t account_count_ = 0;
  };

  explicit LedgerTables(Folder& folder);

  const std::shared_ptr<const LedgerState>& state() const { return state_; }
  // It must outlive the last `take`.
  void set_rider(StepRider& rider) { rider_ = &rider; }
  // For rows that are not the ledger's. The view is of the newest commit, or null if there is no file.
  void commit_rows(const Batch& batch) { engine().commit(batch); }
  std::shared_ptr<const TableView> view();
  // Whether `keep` lets this state take it. That reads no disk.
  static StepOutcome check_parent(const LedgerState& state, const Step& step, bool is_snapshot);
  // `keeps_body` has flags for each block, as in `put_block`. Neither call looks at the version.
  StepOutcome take(const Step& step, std::span<const std::vector<bool>> keeps_body,
                   const LedgerHorizon& horizon);
  // Notes the signatures that have been checked since that step's commit began, if there is room.
  void note_checks(const Step& step, std::span<const std::vector<bool>> keeps_body);
  StepOutcome take(Snapshot& snapshot, const LedgerHorizon& horizon);
  // The ledger must be new. It takes what is in the snapshot, and then needs a real one.
  void import(Snapshot& old);
  // Drops every block and account, as a snapshot of nothing would, and then needs a real one.
  void reset();
  // A folder with this note and no tables has lost its ledger, and needs a snapshot. The first block leaves
  // it.
  static void note_blocks(Folder& folder);
  // Any thread may ask.
  bool has_had_blocks() const { return had_blocks_; }
  // Erases some of the rows that count for nothing, and returns whether there are more. After a step has
  // found no room, it has the engine free theirs.
  bool sweep();

 private:
  class Change;

  Engine& engine();
  std::uint64_t next_serial();
  bool has_room_for(std::size_t bytes) const { return folder_.space().has_room_for(2 * bytes); }
  StepOutcome check_accounts(const Step& step) const;
  void commit(Change& change, std::unique_ptr<AccountsDraft> accounts = nullptr);
  void commit_step(Change& change, const Step& step, std::unique_ptr<AccountsDraft> snapshot = nullptr);
  void make_room(const LedgerHorizon& horizon);

  Folder& folder_;
  StepRider* rider_ = nullptr;
  std::atomic<bool> had_blocks_ = false;
  bool has_swept_ = false;  // since a step last found no room
  bool must_reclaim_ = false;
  std::mutex mutex_;  // for these three
  std::unique_ptr<Engine> engine_;
  std::uint64_t next_serial_ = 1;
  std::set<std::uint64_t> unswept_;  // serials
  std::shared_ptr<const LedgerState> state_;
};

}  // namespace larkspur::store
