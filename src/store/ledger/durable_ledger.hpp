// The node's ledger: accounts and confirmed ids in memory, over files that also give the pool its fates back
// after a restart.
//
// A block is synced whole before any of it shows. Then it is taken in pieces, its ids before its accounts, so
// that a large one does not hold up the event loop. In between, a sender looks richer than it is and never
// poorer, and no confirmed payment looks replaced.
//
// A rollback is the mirror image: synced whole, and then taken in pieces, its accounts before its ids.
//
// Of the confirmed ids, memory holds only the strays: those that the pool does not have as settled. Blocks
// are kept on disk in generations of `kGenerationMinutes`. A generation goes `kKeptMinutes` after its last
// record, when the pool's disk has all that it names as expired, unless it holds one of the newest
// `kLeastDepth` blocks. Any block that is still kept can be undone. A chain that outruns `StrayLimit` or
// `kMostGenerations` makes the oldest go sooner, and those payments are then stopped by their senders'
// accounts alone. The first spares the node's own payments, which would otherwise look replaced.
//
// After a long stop, the outbox remembers a payment for longer than that. If it is a stray, it would then
// look expired. So it is not forgotten, and its generation stays, up to `kMostGenerationsForOwn` in all.
//
// A record may be dated ahead of the clock, and either may be wrong. The age of its generation is then
// counted in the later ones that the clock has filled. No single leap can make it seem old.
//
// A snapshot is *incomplete* if its accounts show more spends than it lists new ids. Any payment whose nonce
// it spends may then be one that it left out. Those accounts take up to 150 bytes each, as long as its
// generation. Any snapshot counts as incomplete for a payment that had expired when it came, since it need
// not list so old a one. The pool still holds such payments just after a sleep, or a leap of the clock.
//
// A chain may open an account at any nonce, so the spends of new accounts can't be counted. Their payments
// are counted as they come instead. If that leaves a snapshot too few ids, it is a `last_blind_skip`. The
// count is kept on disk, since a payment may expire before the next start. A snapshot whose ids would not
// suffice if its new accounts began at zero counts as incomplete from the first, though it is no gap yet.
//
// The strays that a restart finds are the missed payments, which the relay fetches. A node is brand-new for
// `kNewMinutes` after it starts with no block and no pool entry ever on its disk, or until a shop
// follows a key. If its first block is a
// snapshot, that is history, and its payments do not count as missed.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <map>
#include <set>

#include "larkspur/chain.hpp"
#include "relay/containers/salted_hash.hpp"
#include "store/ledger/ledger_writer.hpp"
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

struct StrayLimit {
  std::size_t most = std::size_t{1} << 21;
  std::function<std::vector<TxId>()> spared = [] { return std::vector<TxId>(); };
  // Is given the oldest missed payments, if a start finds more than `most`.
  std::function<void(const MissedPayment&)> crowded_out = [](const MissedPayment&) {};
  // The blocks from this height on are kept for `read_missed`.
  std::function<std::uint64_t()> lowest_unread = [] { return UINT64_MAX; };
};

class DurableLedger final : public Ledger {
 public:
  static constexpr std::size_t kPieceSize = 256;  // ids and accounts
  // Ids that need only a lookup in memory: before a block is written, and after a rollback.
  static constexpr std::size_t kLookupsAtOnce = 16'384;
  static constexpr std::size_t kLeastDepth = 100;
  static constexpr Minute kGenerationMinutes = 5;
  static constexpr std::size_t kGenerationSize = std::size_t{1} << 20;  // ids and accounts: about 48 MiB
  static constexpr Minute kKeptMinutes = 80;   // a peer's 70, and ten for the chain's clock
  static constexpr Minute kMinutesSought = 5;  // at least, for what is missed at a start
  static constexpr std::size_t kMostGenerations = 128;
  static_assert(kMostGenerations > kLeastDepth + 1, "a block opens one generation at most");
  // Room for the lifetime that the outbox waits out after a start, beside `kKeptMinutes`.
  static constexpr std::size_t kMostGenerationsForOwn = 2 * kKeptMinutes / kGenerationMinutes + 2;
  static constexpr Minute kNewMinutes = 10;

  // Recovers what the folder holds, settles `pool` by it, and from then on records the fates that `pool` is
  // given. `wake` is called, from any thread, when `take_piece`, `take_undone` or `writes_done` may have
  // news.
  DurableLedger(Folder& folder, DurablePool& pool, Alarm& alarm, std::function<void()> wake,
                StrayLimit limit = {});
  ~DurableLedger() override;

  // That after the last block or rollback that has been taken whole.
  std::uint64_t height() const override { return height_; }
  PolicyData account(const Sender& key) const override;
  bool confirmed(const TxId& id) const override;
  // Of the block by which that holds, or 0.
  std::uint64_t height_of(const TxId& id) const;

  // Whether an incomplete snapshot spent its nonce, and the pool shows no rival that did. If it looks
  // replaced, it may in truth be confirmed.
  bool may_be_unlisted(const Header& header) const;
  // The same, for one that has left the pool since.
  bool was_unlisted(Fingerprint id) const;

  // The pool is to remember this expired payment as replaced, though no record says so. It is told to forget
  // that if the newest block is dropped.
  void note_unrecorded(Fingerprint id);

  // Those that the disk held at start-up, in order of height. It hands them over once.
  std::vector<MissedPayment> take_missed();
  // The last height in the same generation as this one. Nothing during a rollback.
  std::optional<std::uint64_t> generation_ends_at(std::uint64_t height) const;
  // Has the writer read what these blocks of one generation confirmed, and the pool lacked. One read at a
  // time.
  void read_missed(std::vector<std::uint64_t> heights);
  std::optional<std::deque<MissedPayment>> take_read();
  // Whether a confirmed payment reached the pool after its block. That is known for `kKeptMinutes` at least.
  bool came_late(Fingerprint id) const;
  // Whether this block is kept beyond `kMostGenerations`. So much has followed it that its payments have
  // expired.
  bool is_overdue(std::uint64_t height) const;

  // Whether a block has yet to be taken whole. If so, don't call `place`, `save` or `reorganise`.
  bool busy() const { return incoming_ || after_rollback_; }
  Placement place(const Block& block, bool snapshot) const { return recent_.place(block, snapshot, height_); }
  std::optional<BlockHash> tip() const;
  // Of the block at this height, if it is recent and had one.
  std::optional<BlockHash> hash_at(std::uint64_t height) const;
  // It has every block that it took from this height on, and can undo no other. Nothing if it has never had a
  // block.
  std::optional<std::uint64_t> oldest_kept() const;
  // Whether it has deleted any block for its age.
  bool has_dropped_old_blocks() const { return head_.first_generation > 0; }
  // When it took its newest block. 0 if it has none that it can undo.
  Minute tip_taken_at() const { return recent_.all().empty() ? 0 : recent_.all().back().taken_at; }
  // The newest block that it took before this minute, and can undo. Null if there is none.
  const RecentBlocks::Entry* last_taken_before(std::uint64_t minute) const;
  const RecentBlocks::Entry* oldest() const {
    return recent_.all().empty() ? nullptr : &recent_.all().front();
  }
  // Tells the block at this height from those of other branches. 0 if it has none there.
  std::uint64_t mark_at(std::uint64_t height) const;
  // As in `RecentBlocks`.
  std::uint64_t last_skip() const { return recent_.last_skip(); }
  Minute last_skip_at() const { return recent_.last_skip_at(); }
  std::uint64_t last_blind_skip() const { return recent_.last_blind_skip(); }

  // A shop follows a key, so no snapshot is history any more: it may list a sale.
  void stop_being_new() { new_until_ = 0; }
  // Its height is above the ledger's. If it skips any, it is a snapshot whatever the flag says.
  void save(Block block, bool snapshot = false);
  // Takes a step towards writing the block. Once it is synced, takes its next piece and returns that, for
  // `Relay::settle`.
  std::optional<Block> take_piece();
  // Drops the blocks above `height`, and then saves this one. `place` gave the height, which is below the
  // ledger's.
  void reorganise(std::uint64_t height, Block block, bool snapshot = false);
  // Once the rollback is synced, takes its next piece and returns that, for `Relay::unsettle`. After the last
  // piece it saves the block, but only once `fates_are_right`: the relay and the pool have no work left.
  std::optional<Rollback> take_undone(bool fates_are_right = true);

  // All that it has been told by some moment is on disk once `writes_done` reaches `writes_begun` of then.
  std::uint64_t writes_begun() const { return writer_.enqueued(); }
  std::uint64_t writes_done() const { return writer_.done(); }
  std::size_t strays() const;
  std::size_t accounts_in_memory() const { return accounts_.size(); }

 private:
  struct Generation {
    Minute opened_at = 0;     // the earliest minute of its records
    Minute written_at = 0;    // and the latest
    Minute kept_through = 0;  // for the payments that they name
    Minute sought_until = 0;  // for those that were missed at the start
    std::size_t size = 0;
    std::uint64_t last_height = 0;
    ShardedMap<Fingerprint, std::uint64_t, SaltedHasher> strays;  // with their heights
  };
  struct Incomplete {
    boost::unordered_flat_map<Sender, SkippedSpends, AccountHasher> spenders;
    std::set<Fingerprint> unlisted;  // entries that the pool has as replaced, and the disk does not
    std::set<Fingerprint> replaced;  // for sure, since this snapshot; their rivals may expire first
  };
  // Of a snapshot's new ids, those that the spends of known accounts leave over.
  struct SpareIds {
    std::uint64_t ids = 0;
    boost::unordered_flat_set<Sender, AccountHasher> opened;  // by that snapshot
    std::map<Fingerprint, std::uint64_t> counted;             // with the height of each one's record
  };
  using IncompleteSnapshots = std::map<std::uint64_t, Incomplete>;  // by height
  using Spared = std::optional<std::vector<TxId>>;  // the outbox's ids, once they have been needed

  void forget_incomplete(IncompleteSnapshots::iterator first, IncompleteSnapshots::iterator last);
  bool was_replaced_below(std::uint64_t height, Fingerprint id) const;
  std::size_t generation_of(std::uint64_t height) const;
  void add_generation(Minute now);
  void note_unexplained(std::uint64_t height, std::span<const SkippedSpends> spenders, bool may_be_whole);
  void count_in_last_generation(const BlockRecord& record);
  void recover_count(const BlockRecord& record);
  void crowd_out_below(std::uint64_t height);
  void recover(std::uint64_t generation, const BlockRecord& record);
  void count_if_of_new_account(const Header& header, std::uint64_t snapshot);
  void use_spare_id(const CountedPayment& payment, std::uint64_t recorded_at);
  void save_counted();
  void count_again_above(std::uint64_t height);
  void look_into_listed(Position position, std::uint64_t height);
  void record(const FateRecord& settled);
  void prepare_record();
  void forget_unrecorded_above(std::uint64_t height);
  void forget_undone_fates();
  void write(BlockRecord record, const Block* block);
  // Returns its height, or 0 if it was no stray.
  std::uint64_t erase_stray(Fingerprint id);
  // Whether nothing in the generation at this index matters once `minute` has come.
  bool is_old(std::size_t index, Minute minute) const;
  bool can_drop_generation(std::size_t index) const;
  void drop_old_generations();
  std::vector<std::pair<Fingerprint, std::uint64_t>> own_strays(const Generation& generation,
                                                                Spared& spared) const;
  void forget_strays(Generation& generation);
  void forget_strays_of_others(Generation& generation, Spared& spared);
  void forget_latecomers();
  void limit_strays();

  DurablePool& pool_;
  std::function<void()> wake_;
  StrayLimit stray_limit_;
  Accounts accounts_;
  std::deque<Generation> generations_;
  RecentBlocks recent_;
  LedgerFiles files_;  // the writer's alone, once that runs
  LedgerHead head_;    // as it will be when the writer is done
  std::uint64_t height_;
  std::deque<MissedPayment> missed_;
  std::map<std::uint64_t, std::vector<Fingerprint>> lost_;  // by generation, as in `LedgerFiles::note_lost`
  std::set<Fingerprint> unreported_;  // during recovery: latecomers, as in `DurablePool::is_unreported`
  using Latecomers = ShardedMap<Fingerprint, bool, SaltedHasher>;
  Latecomers came_late_{SaltedHasher{AccountHasher().seed}};
  Latecomers came_late_before_;  // `came_late_since_`
  Minute came_late_since_ = pool_.minute();
  std::optional<Pending<MissedOnDisk>> reading_;
  Position end_at_last_block_ = pool_.end();
  Minute new_until_ = height_ == 0 && pool_.end() == 0 ? pool_.minute() + kNewMinutes : 0;
  std::optional<Pending<Block>> incoming_;
  std::optional<BlockRecord> record_;        // of the incoming block, until it is written
  std::size_t ids_looked_up_ = 0;            // for that record
  SpendCount incoming_count_;                // the writer's, until the block is written
  std::map<std::uint64_t, SpareIds> spare_;  // by the snapshot's height
  std::vector<CountedPayment> unsaved_counted_;
  std::vector<CountedPayment> to_count_;  // during recovery: what such snapshots list
  IncompleteSnapshots incomplete_;
  // On record at a snapshot's own height. Their accounts may follow in the next one, which raises no doubt.
  std::map<std::uint64_t, std::set<Fingerprint>> replaced_at_snapshot_;
  std::optional<Pending<DroppedBlocks>> undoing_;
  std::vector<Fingerprint> undone_fates_;  // that the pool's absent entries may still have
  std::map<std::uint64_t, std::vector<Fingerprint>> unrecorded_;  // by height
  std::optional<Block> after_rollback_;
  bool snapshot_after_rollback_ = false;
  LedgerWriter writer_;
};

}  // namespace larkspur::store
