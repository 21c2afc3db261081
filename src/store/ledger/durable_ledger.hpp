// The node's ledger: accounts and confirmed ids in memory, over files that also give the pool its fates back
// after a restart.
//
// A block is synced whole before any of it shows. Then it is taken in pieces, its ids before its accounts, so
// that a large one does not hold up the event loop. In between, a sender looks richer than it is and never
// poorer, and no confirmed payment looks replaced.
//
// A rollback is the mirror image: synced whole, and then taken in pieces, its accounts before its ids.
//
// Of the confirmed ids, memory holds only the strays: those that the pool does not have as settled. Beyond
// `LedgerOptions::most_strays` the oldest are forgotten, and those payments are then stopped by their
// senders' accounts alone.
//
// Blocks are kept on disk in generations, of `kGenerationMinutes` or of `LedgerOptions::generation_size`. Any
// block that is still kept can be undone. A generation goes `kKeptMinutes` after its last record, unless it
// holds one of the newest `kLeastDepth` blocks. A chain that replays its history may fill more than
// `LedgerOptions::most_generations` in that time, and the oldest then go sooner. But none ever goes before
// the pool's disk has all that it names as expired. After a restart, those entries would look replaced.
//
// A block is dated by the clock or by its own `time`, whichever is later, so a slow clock does not age it.
// A record may be dated ahead of the clock, and either may be wrong. The age of its generation is then
// the time that the later ones have lasted, up to `kGenerationMinutes` each. So no single leap can make it
// seem old.
//
// The strays that a restart finds are the missed payments, which the relay fetches. A node is brand-new for
// `kNewMinutes` after it starts with no block and no pool entry ever on its disk, or until a shop
// follows a key. If its first block is a
// snapshot, that is history, and its payments do not count as missed.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "larkspur/chain.hpp"
#include "store/ledger/incomplete_snapshots.hpp"
#include "store/ledger/ledger_writer.hpp"
#include "store/ledger/snapshot_parts.hpp"
#include "store/ledger/strays.hpp"
#include "store/pool/durable_pool.hpp"

namespace larkspur::store {

// A change that the writer has been given, and how much of it memory has taken. Clang 19 crashes if this is
// nested in the class.
template <typename Change>
struct Pending {
  Change change;
  std::uint64_t write = UINT64_MAX;
  std::size_t ids_taken = 0;
  std::size_t accounts_taken = 0;
  std::size_t replaced_taken = 0;
};

// It is given a block's height, and each id that this lists.
using ListedVisitor = std::function<void(std::uint64_t, Fingerprint)>;
// Reads the kept blocks, the oldest first.
using ReadListed = std::function<void(const ListedVisitor&)>;

struct LedgerOptions {
  std::size_t generation_size = std::size_t{1} << 20;  // ids and accounts: about 48 MiB
  // `kKeptMinutes` at 37,000 payments a second, if each changes two accounts.
  std::size_t most_generations = 512;
  std::size_t most_strays = std::size_t{1} << 21;
  // Is given the oldest missed payments, if a start finds more than `most_strays`.
  std::function<void(const MissedPayment&)> crowded_out = [](const MissedPayment&) {};
  // The blocks from this height on are kept for `read_missed`.
  std::function<std::uint64_t()> lowest_unread = [] { return UINT64_MAX; };
  // Is called once the blocks are back, and before anything is written.
  std::function<void(const ReadListed&)> recovered = [](const ReadListed&) {};
  bool is_needed = false;  // as `StoreOptions::needs_ledger`
};

struct BlockMark {
  std::uint64_t height = 0;
  std::uint64_t mark = 0;  // as in `DurableLedger::mark_at`

  bool operator==(const BlockMark&) const = default;
};

class DurableLedger final : public Ledger {
 public:
  static constexpr std::size_t kPieceSize = 256;  // ids and accounts
  // Ids that need only a lookup in memory: before a block is written, and after a rollback.
  static constexpr std::size_t kLookupsAtOnce = 16'384;
  static constexpr std::size_t kLeastDepth = 100;
  static constexpr Minute kGenerationMinutes = 5;
  static constexpr Minute kKeptMinutes = 80;   // a peer's 70, and ten for the chain's clock
  static constexpr Minute kMinutesSought = 5;  // at least, for what is missed at a start
  static constexpr Minute kNewMinutes = 10;

  // Recovers what the folder holds, settles `pool` by it, and from then on records the fates that `pool` is
  // given. `wake` is called, from any thread, when `take_piece`, `take_undone` or `writes_done` may have
  // news.
  DurableLedger(Folder& folder, DurablePool& pool, Alarm& alarm, std::function<void()> wake,
                LedgerOptions options = {});
  ~DurableLedger() override;

  // That after the last block or rollback that has been taken whole.
  std::uint64_t height() const override { return height_; }
  ChainHead chain_head() const override {
    ChainHead head = chain_head_;
    head.height = height_;
    head.hash = hash_at(height_).value_or(BlockHash{});
    return head;
  }
  void set_chain_head(ChainHead head) { chain_head_ = std::move(head); }
  const Accounts& accounts() const { return accounts_; }
  PolicyData account(const Sender& key) const override { return accounts_.get(key); }
  void prefetch(const Sender& key) const override { accounts_.prefetch(key); }
  bool confirmed(const TxId& id) const override { return height_of(id) != 0; }
  // Of the block by which that holds, or 0.
  std::uint64_t height_of(const TxId& id) const { return height_of(id.fingerprint()); }
  std::uint64_t height_of(Fingerprint id) const { return strays_.height_of(id); }
  // Whether the node needs one and has none, as after a reset. Its accounts of zeros then prove nothing.
  // Any node needs one once it has had a block.
  bool is_lacking() const { return options_.is_needed && height_ == 0; }
  // Whether it keeps a snapshot at this height, which may list ids of the blocks before it too.
  bool lists_several_blocks(std::uint64_t height) const;
  // Whether it has forgotten no id that a block has confirmed since this minute.
  bool remembers_since(Minute minute) const {
    return crowded_at_ < minute && pool_.minute() < minute + kKeptMinutes;
  }
  // For as long as that snapshot is kept, which is at least until the pool's entries in question have
  // expired.
  bool spent_unlisted(const Header& header) const override { return incomplete_.spender_of(header) != 0; }

  // Those that the disk held at start-up, in order of height. It hands them over once.
  std::vector<MissedPayment> take_missed();
  std::vector<MissedPayment> missed() const { return {missed_.begin(), missed_.end()}; }
  // For the blocks that the disk held at start-up: by the soonest expiry among a block's payments, the
  // greatest height. Missed payments do not count.
  const std::map<Minute, std::uint64_t>& recovered_expiries() const { return recovered_expiries_; }
  // The last height in the same generation as this one. Nothing during a rollback.
  std::optional<std::uint64_t> generation_ends_at(std::uint64_t height) const;
  // Has the writer read what these blocks of one generation confirmed, and the pool lacked. One read at a
  // time.
  void read_missed(std::vector<std::uint64_t> heights);
  std::optional<std::deque<MissedPayment>> take_read();
  // Whether a confirmed payment reached the pool after its block. That is known for `kKeptMinutes` at least.
  bool came_late(Fingerprint id) const;
  // Whether this block is kept beyond `most_generations`. So much has followed it that its payments have
  // expired.
  bool is_overdue(std::uint64_t height) const;

  // Whether a block has yet to be taken whole. If so, don't call `place`, `save`, `save_part` or
  // `reorganise`.
  bool busy() const { return incoming_ || after_rollback_; }
  Placement place(const Block& block) const;
  // About how much room on the disk this block or part needs, if it follows that height.
  std::size_t bytes_to_save(const Block& block, std::uint64_t after) const;
  std::optional<BlockHash> tip() const { return hash_at(head_.height); }
  // Of the block at this height, if it is recent and had one.
  std::optional<BlockHash> hash_at(std::uint64_t height) const;
  // It has every block that it took from this height on, and can undo no other. Nothing if it has never had a
  // block.
  std::optional<std::uint64_t> oldest_kept() const;
  // Tells the block at this height from those of other branches. 0 if it has none there.
  std::uint64_t mark_at(std::uint64_t height) const;
  BlockMark newest_mark() const { return {height_, mark_at(height_)}; }
  // Whether this may be a block of its branch: it has it, or keeps only later ones.
  bool may_have_had(BlockMark block) const {
    return block.height < oldest_kept().value_or(UINT64_MAX) || mark_at(block.height) == block.mark;
  }
  // The newest incomplete snapshot that it keeps. Zeros if there is none.
  BlockMark last_incomplete() const { return {incomplete_.newest(), mark_at(incomplete_.newest())}; }

  // A shop follows a key, so no snapshot is history any more: it may list a sale.
  void stop_being_new() { new_until_ = 0; }
  // The disk lacks so many bytes for this block. It deletes the old blocks, which otherwise waits for a new
  // one, or else the parts of other snapshots. Not while it is `busy`.
  void make_room(const Block& block, std::size_t bytes);
  // Keeps a part of a snapshot that is not the last. Nothing of it shows yet. The last part of a block
  // that the ledger has already only ends the others.
  void save_part(Block part);
  // Its height is above the ledger's, unless it only corrects accounts. A snapshot is joined with its earlier
  // parts.
  void save(Block block);
  // Takes a step towards writing the block. Once it is synced, takes its next piece and returns that, for
  // `Relay::settle`. It also takes a step in forgetting what is old.
  std::optional<Block> take_piece();
  // Drops the blocks above `height`, and then saves this one. `place` gave the height, which is below the
  // ledger's. A height of 0 drops all, even those that are no longer kept.
  void reorganise(std::uint64_t height, Block block);
  // Once the rollback is synced, takes its next piece and returns that, for `Relay::unsettle`. After the last
  // piece it saves the block, but only once `fates_are_right`: the relay and the pool have no work left.
  std::optional<Rollback> take_undone(bool fates_are_right = true);

  // Has the writer do this, if it is anything. It is done once `writes_done` reaches what this returns.
  std::uint64_t enqueue(std::function<void()> work);
  // All that it has been told by some moment is on disk once `writes_done` reaches `writes_begun` of then.
  std::uint64_t writes_begun() const { return writer_.enqueued(); }
  std::uint64_t writes_done() const { return writer_.done(); }
  std::size_t strays() const { return strays_.size(); }
  std::size_t accounts_in_memory() const { return accounts_.size(); }

 private:
  struct Generation {
    Minute opened_at = 0;     // the earliest minute of its records
    Minute written_at = 0;    // and the latest
    Minute kept_through = 0;  // for the payments that they name
    Minute sought_until = 0;  // for those that were missed at the start
    std::size_t size = 0;
    std::uint64_t last_height = 0;
  };

  std::size_t generation_of(std::uint64_t height) const;
  void add_generation(Minute now);
  void count_in_last_generation(const BlockRecord& record, std::size_t accounts);
  void crowd_out_below(std::uint64_t height);
  void recover(std::uint64_t generation, const BlockRecord& record);
  // The block at this height matters to a pool entry until that has expired.
  void keep_block_for(std::uint64_t height, Minute expiry);
  void add_incomplete(std::uint64_t height);
  void note_first_block();
  void keep_snapshot_for(const FateRecord& set_aside);
  void record(const FateRecord& settled);
  void prepare_record();
  void forget_undone_fates();
  void write(BlockRecord record, const Block* block);
  bool names_live_entries(std::size_t index, Minute minute) const;
  // Whether nothing in the generation at this index matters once `minute` has come.
  bool is_old(std::size_t index, Minute minute) const;
  bool can_drop_generation(std::size_t index) const;
  void drop_old_generations();
  void forget_old_strays();
  // Returns whether there is more to do.
  bool sweep_strays();
  void forget_latecomers();

  Folder& folder_;
  DurablePool& pool_;
  std::function<void()> wake_;
  LedgerOptions options_;
  Accounts accounts_;
  ChainHead chain_head_;
  std::deque<Generation> generations_;
  Strays strays_;
  std::uint64_t strays_forgotten_through_ = 0;  // for their age; a height
  IncompleteSnapshots incomplete_{pool_.chain()};
  SnapshotParts parts_;
  RecentBlocks recent_;
  LedgerFiles files_;  // the writer's alone, once that runs
  LedgerHead head_;    // as it will be when the writer is done
  std::uint64_t height_;
  std::deque<MissedPayment> missed_;
  Minute crowded_at_ = 0;  // a record may last have brought it beyond `most_strays`
  std::map<Minute, std::uint64_t> recovered_expiries_;
  std::map<std::uint64_t, std::vector<Fingerprint>> lost_;  // by generation, as in `LedgerFiles::note_lost`
  std::set<Fingerprint> unreported_;  // during recovery: latecomers, as in `DurablePool::is_unreported`
  std::vector<FateRecord> unnoted_;   // likewise: those whose notes a crash may have cost
  using Latecomers = ShardedMap<Fingerprint, bool, FreshHasher>;
  Latecomers came_late_;
  Latecomers came_late_before_;  // `came_late_since_`
  Minute came_late_since_ = pool_.minute();
  std::optional<Pending<MissedOnDisk>> reading_;
  Position end_at_last_block_ = pool_.end();
  Minute new_until_ = height_ == 0 && pool_.end() == 0 ? pool_.minute() + kNewMinutes : 0;
  std::optional<Pending<Block>> incoming_;
  std::optional<BlockRecord> record_;  // of the incoming block, until it is written
  std::size_t ids_looked_up_ = 0;      // for that record
  std::uint64_t joined_at_ = 0;        // the write that gives it its earlier parts
  std::optional<Pending<DroppedBlocks>> undoing_;
  std::vector<Fingerprint> undone_fates_;  // that the pool's absent entries may still have
  std::optional<Block> after_rollback_;
  LedgerWriter writer_;
};

}  // namespace larkspur::store
