// Tells shops of each change to the state of their sales: the payments to the keys that they have asked
// about.
//
// This is the event loop's side, and shop_tables.hpp is the writer's. A step needs nothing from here.
// Whatever else may have changed a sale or a stream joins a queue, which goes to the writer in turns. A turn
// is made only while the ledger has no step in hand, and goes before the next, so both sides have the same
// ledger. It waits for the pool's entries that it speaks of, so no power loss makes an event untrue.
//
// A watch answers for a key only since it has had it. So a late key is a gap, unless the pool still had all
// that was confirmed.
//
// While no payee is followed, this costs one lookup in an empty table for each change, and no file.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "store/events/pool_search.hpp"
#include "store/events/shop_tables.hpp"
#include "store/events/stream_view.hpp"
#include "store/ledger/durable_ledger.hpp"

namespace larkspur::store {

class ShopEvents {
 public:
  static constexpr std::size_t kTasksPerTurn = 2048;
  // A step then goes ahead of the turns that wait for the pool's disk, and they are made again.
  static constexpr Duration kLongestWaitOfStep = std::chrono::milliseconds(200);
  static constexpr Duration kSafeAfter = std::chrono::seconds(10);

  struct Options {
    std::function<void()> wake;  // for when there is more to do; from any thread
    std::function<std::int64_t()> wall_ms;
    std::size_t kept_bytes = 0;
    std::function<Time()> monotonic;
    bool needs_ledger = false;
  };
  using IsCovered = std::function<bool(const TxId&)>;
  // A reader's wait for the events that arose before it began to wait.
  struct Wait {
    enum class For : std::uint8_t { kStep, kTasks, kSearch, kFindings };

    For what = For::kStep;
    std::uint64_t until = 0;
    std::uint64_t searched = 0;
  };
  struct KnownSale {
    Header header;
    Told state = Told::kOpen;
    std::uint64_t height = 0;   // of the block that settled it
    bool is_unvouched = false;  // it was confirmed, by a block that the ledger has lost since
  };

  // Make it before the pool and the ledger, which it reads only from `start` on.
  ShopEvents(const Chain& chain, Folder& folder, const Alarm& alarm, LedgerTables& tables, DurablePool& pool,
             DurableLedger& ledger, Options options);
  void start();

  // These three take effect in the order of their calls, once `has_done` what was `queued` after them.
  // Starts to follow the key, if it is new.
  StreamNumber follow(const Recipient& key);
  // Begins the watch, if it is new. Nobody can have paid `fresh` keys yet, so they cause no gap.
  StreamNumber change_watch(std::string_view name, std::vector<Recipient> added,
                            std::vector<Recipient> removed, bool fresh = false);
  // Returns whether there was one.
  bool end_watch(std::string_view name);
  std::uint64_t queued() const { return sent_ + queue_.size(); }
  bool has_done(std::uint64_t tasks) const { return done_ >= tasks; }
  bool has_failed() const { return alarm_.raised(); }

  bool follows_any() const { return !streams_.empty(); }
  const FollowedKeys& keys() const { return tables_.keys(); }
  std::optional<StreamNumber> find_watch(std::string_view name) const;
  // Whether no crash can make the node forget this stream. The next four need that.
  bool is_kept(StreamNumber stream) const { return streams_[stream].is_kept; }
  std::uint64_t last_seq(StreamNumber stream) const { return notes_.gaps.last_seq_of(head(stream)); }
  std::vector<std::uint64_t> last_events_of_open_sales(StreamNumber watch) const;
  StreamView view_of(StreamNumber stream);
  // Has another thread do this with that view, and then wakes the shell. After a disk error it does nothing.
  void read(StreamNumber stream, std::function<void(const StreamView&)> job);
  const StreamHead& head(StreamNumber stream) const { return streams_[stream]; }
  // As in the cursors of this run's events.
  std::uint32_t run_of(StreamNumber stream) const { return tables_.run() + stream; }
  // It may read the disk. Nothing if it is no sale, or is no longer followed.
  std::optional<KnownSale> find_sale(const TxId& id) const;
  // The same on the thread of `read`, as things are now.
  void read_sale(const TxId& id, std::function<void(std::optional<KnownSale>)> found);
  // Whether a stream has been told so of this open sale, in any run.
  bool was_pledged(const TxId& id) const;

  // Whether the last step shows, and all that it has changed in the pool has been queued.
  bool has_followed_ledger() const { return has_followed_ledger_ && !ledger_.busy(); }
  // If so, the stream has those events, and each one of the ledger's blocks. Other streams don't matter.
  bool has_caught_up(StreamNumber stream, Wait& wait) const;
  // Whether it has nothing left to do.
  bool up_to_date() const;
  // How many steps have dropped blocks.
  std::uint64_t rollbacks() const { return rollbacks_; }

  // These are as in `PoolListener`.
  bool needs_bodies(Position end, bool some_expired) const;
  void recovered(Position position, const Transaction& transaction, PoolLog::Age age);
  void appended(const Transaction& transaction);
  // A block has confirmed it, and the pool does not take it.
  void confirmed_outside_pool(const TxId& id);
  // Its entry, its cover or its pledge may have changed. It need not be a sale.
  void changed(Fingerprint id);
  void taken(const Block& piece);

  // A step has come. Sends the turns that were made before it, and returns whether it may follow.
  bool makes_way();
  // Shows what has been committed. Call it after each poll of the ledger.
  void poll();
  // Does a bounded amount of work, and wakes the shell if there is more. Call it after every change to the
  // pool and every `wake`, but not while the relay has yet to review a step.
  void update(const IsCovered& covered);
  // Call `update` by then, even if nothing changes.
  Time next_due() const;
  // Without this, no sale is ever `safe`.
  void time_cover_by(std::function<Duration(const TxId&)> covered_for) {
    covered_for_ = std::move(covered_for);
  }
  // Without this, none is ever `pledged`. Call `changed` when one becomes so.
  void find_pledges_by(std::function<bool(const TxId&)> is_pledged) { is_pledged_ = std::move(is_pledged); }

 private:
  struct Stream : StreamHead {
    std::uint64_t due = 0;  // the last task that concerns it
    bool is_kept = false;
  };
  struct OpenSale : ShopNews::OfSale {
    bool is_queued = false;
    bool is_timed = false;
  };
  // An order, or else a payment to look at, or else only a reason for a turn.
  struct Task {
    ShopTables::Turn::Order order{};
    std::optional<TxId> id{};
    std::optional<RawTx> raw{};  // as in `PoolWord`
    bool is_fresh = false;       // so its sender's account is in memory
  };
  struct MadeTurn {
    ShopTables::Turn turn;
    std::size_t tasks = 0;
    bool is_closed = false;
    Position awaited = 0;  // of the pool
  };
  using ReadJob = std::function<void()>;
  void read(ReadJob job);

  std::uint64_t enqueue(Task task);
  StreamNumber stream_for(const KeyCopy::Follower& follower);
  // Returns whether it is one.
  bool note_sale(const RawTx& raw, bool is_fresh);
  void show(ShopNews& news);
  void show(ShopNews::OfSale& sale);
  void meet_ledger();
  std::uint64_t blind_through();
  bool search();
  PoolProgress progress() const;
  // If it is not, it is looked at again when it next could be.
  bool is_safe(OpenSale& covered);
  PoolWord word_on(const Task& task, const IsCovered& covered);
  void make_turn(const IsCovered& covered);
  // The first that is made, if the pool has synced what it speaks of.
  bool send_turn();

  const Chain& chain_;
  Folder& folder_;
  const Alarm& alarm_;
  DurablePool& pool_;
  DurableLedger& ledger_;
  Options options_;
  std::mutex mutex_;
  std::vector<ShopNews> news_;  // under that
  ShopTables tables_;

  // These are as of the last commit that shows, but for the streams and sales that have come since.
  std::shared_ptr<const TableView> view_;
  ShopNotes notes_ = tables_.notes();
  std::deque<Stream> streams_;
  std::map<KeyCopy::Follower, StreamNumber> numbers_;
  boost::unordered_flat_map<Fingerprint, OpenSale, FreshHasher> open_;

  // Tasks are counted from the start.
  std::deque<Task> queue_;
  std::uint64_t sent_ = 0;
  std::uint64_t done_ = 0;
  std::uint64_t due_for_all_ = 0;
  std::uint64_t due_for_keys_ = 0;
  std::deque<MadeTurn> unsent_;
  std::size_t made_ = 0;                 // their tasks, at the queue's front
  std::deque<std::uint64_t> under_way_;  // the last task of each turn that the writer has
  Time step_goes_at_ = kNever;
  bool has_followed_ledger_ = false;
  std::uint64_t rollbacks_ = 0;
  std::optional<Minute> clock_;
  bool has_new_clock_ = false;
  Minute final_minute_ = 0;

  PoolSearch search_{chain_, pool_};
  // By watch: its `StreamHead::searching`, and the search that serves it.
  std::map<StreamNumber, std::pair<std::uint64_t, std::uint64_t>> searching_;
  std::uint64_t found_through_ = 0;          // the task of its last find, for which it waits
  bool has_met_ledger_ = false;              // between two blocks, while a key was followed
  std::uint64_t newest_imported_stray_ = 0;  // a height
  Minute hidden_from_scans_ = 0;

  std::function<Duration(const TxId&)> covered_for_;
  std::function<bool(const TxId&)> is_pledged_ = [](const TxId&) { return false; };
  std::multimap<Time, Fingerprint> timers_;

  Alarm read_error_{options_.wake};
  std::optional<DiskThread<ReadJob>> reader_;
};

}  // namespace larkspur::store
