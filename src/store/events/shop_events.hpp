// Tells shops of each change to the state of their sales: the payments to the keys that they have asked
// about.
//
// A sale's record says what each stream has been told. Whatever may have changed a sale only puts it in a
// queue. `update` then compares the two, and logs the difference in one batch with the record. A start queues
// every sale in memory, and looks at the pool's entries that came after the last batch. So a change that a
// crash hid is found by the same comparison as any other.
//
// A block brings its sales. The ledger commits their bodies with it, and keeps them until the events are on
// disk, so a start reads them again. Blocks that the ledger skips or loses are a gap.
//
// A sale stays with the streams that have reported it, even if a watch drops its key. A watch answers
// for a key only since it has had it. So a late key is a gap, unless the pool still had all that was
// confirmed.
//
// An event is written only after the pool entries that it speaks of, so no power loss makes it untrue. While
// no payee is followed, this costs one lookup in an empty table for each change, and no file.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "store/events/confirmation_audit.hpp"
#include "store/events/event_log.hpp"
#include "store/events/key_copy.hpp"
#include "store/events/pool_search.hpp"
#include "store/records/settlements.hpp"

namespace larkspur::store {

class ShopEvents {
 public:
  static constexpr std::size_t kPaymentsPerUpdate = 512;
  static constexpr Duration kSafeAfter = std::chrono::seconds(10);

  struct Options {
    std::function<void()> wake;  // for when there is more to do
    std::function<std::int64_t()> wall_ms;
    std::size_t kept_bytes = 0;
    std::function<Time()> monotonic;
  };
  using IsCovered = std::function<bool(const TxId&)>;

  // Make it before the pool and the ledger, which it reads only from `start` on.
  ShopEvents(const Chain& chain, Folder& folder, PaymentRecords& records, Settlements& settlements,
             DurablePool& pool, const DurableLedger& ledger, Options options);
  bool needs_bodies(Position end, bool some_expired) const {
    return follows_any() && (some_expired || end > log_.notes().looked_through);
  }
  // The ledger's newest block, as far as the log has heard.
  BlockMark branch() const { return {log_.notes().ledger_height, log_.notes().ledger_mark}; }
  // So have the ledger and the settlements. A reset of the ledger is a gap, which is on disk on return.
  void start();

  // Starts to follow the key, if it is new.
  StreamNumber follow(const Recipient& key);
  // Begins the watch, if it is new. Nobody can have paid `fresh` keys yet, so they cause no gap.
  StreamNumber change_watch(std::string_view name, std::vector<Recipient> added,
                            std::vector<Recipient> removed, bool fresh = false);
  // Returns whether there was one.
  bool end_watch(std::string_view name);
  const EventLog& log() const { return log_; }
  // As in `EventLog::StreamHead`, but never too low.
  std::uint64_t keys_began_at(StreamNumber watch);
  std::vector<std::uint64_t> last_events_of_open_sales(StreamNumber watch) const;
  bool follows_any() const { return log_.stream_count() > 0; }
  bool follows(const RawTx& raw) const { return payee_of(raw).has_value(); }
  EventPage page(StreamNumber stream, Cursor after, std::size_t limit) const {
    return log_.page(stream, after, limit);
  }
  // Whether every change that it has been told of can be read.
  bool up_to_date() const;
  // Whether every change that it has been told of has its event, synced or not. The searches for keys that
  // came after the reader noted `searches` don't matter.
  bool has_logged_all(std::uint64_t searches) const {
    return idle() && search_.done() >= searches && updated_at_height_ == ledger_.height();
  }
  // How many pieces of rollbacks it has been told of.
  std::uint64_t rollbacks() const { return rollbacks_; }
  std::uint64_t searches() const { return search_.wanted(); }

  // These are as in `PoolListener`.
  void recovered(Position position, const Transaction& transaction, PoolLog::Age age);
  void appended(const Transaction& transaction);
  // A block has confirmed it, and the pool does not take it.
  void confirmed_outside_pool(const TxId& id);
  // Its entry, its cover or its settlement may have changed. It need not be a sale.
  void changed(Fingerprint id);
  // The chain has dropped the blocks above this height.
  void rolled_back(std::uint64_t height);
  void taken(const Block& piece);

  // Does a bounded amount of work, and wakes the shell if there is more. Call it after every change to the
  // pool and every `wake`, but not while a block is half taken.
  void update(const IsCovered& covered);
  // Call `update` by then, even if nothing changes.
  Time next_due() const { return std::min(search_.due(), timers_.empty() ? kNever : timers_.begin()->first); }
  // Without this, no sale is ever `safe`.
  void time_cover_by(std::function<Duration(const TxId&)> covered_for) {
    covered_for_ = std::move(covered_for);
  }
  // Without this, none is ever `pledged`. Call `changed` when one becomes so.
  void find_pledges_by(std::function<bool(const TxId&)> is_pledged) { is_pledged_ = std::move(is_pledged); }
  // Whether a stream has been told so of this sale, in any run.
  bool was_pledged(const TxId& id) const;

 private:
  bool idle() const { return queue_.empty() && settlements_.idle(); }
  void add(const Event& event) { log_.add(event, options_.wall_ms()); }
  void tell(Telling& telling, Event event);
  StreamNumber begin_stream(const std::function<StreamNumber()>& add_to_log);
  StreamNumber change_keys(const Recipient& name, std::vector<Recipient> added,
                           std::vector<Recipient> removed, bool fresh);
  void end_watch(StreamNumber watch);
  void take_back_keys(KeyCopy::Followers copied);
  bool seal();
  // If it is followed.
  std::optional<Recipient> payee_of(const RawTx& raw) const;
  PaymentRecord::Sale forgotten_sale(const Header& payment) const;
  void note_sale(const RawTx& raw, Settlement::Kind if_new, bool may_be_confirmed = true);
  void note_late_sale(const RawTx& raw);
  void note_unfindable();
  void recall_blocks();
  void meet_ledger();
  bool search();
  bool audit();
  void follow_clock();
  void forget_unpaid(Minute final_minute);
  void report_gap();
  void report_lost_blocks(EventLog::Notes& notes);
  // If it is not, it is compared again when it next could be.
  bool is_safe(const TxId& covered);
  bool names_another_block(const Telling& telling, const PaymentRecord& record);
  void compare(Fingerprint id, const IsCovered& covered);

  const Chain& chain_;
  PaymentRecords& records_;
  Settlements& settlements_;
  DurablePool& pool_;
  const DurableLedger& ledger_;
  Options options_;
  EventLog log_;
  KeyCopy copy_;
  std::deque<Fingerprint> queue_;
  boost::unordered_flat_set<Fingerprint, FreshHasher> queued_;
  ConfirmationAudit audit_;
  PoolSearch search_{chain_, pool_};
  std::map<StreamNumber, std::uint64_t> searching_;  // watches, each with the search for its newest key
  bool has_met_ledger_ = false;                      // between two blocks, while a key was followed
  std::function<Duration(const TxId&)> covered_for_;
  std::function<bool(const TxId&)> is_pledged_ = [](const TxId&) { return false; };
  std::multimap<Time, Fingerprint> timers_;
  boost::unordered_flat_set<Fingerprint, FreshHasher> timed_;
  std::uint64_t updated_at_height_ = 0;
  std::uint64_t rollbacks_ = 0;
  Minute hidden_from_scans_ = 0;
  Minute clock_ = 0;
  bool lacks_ledger_ = false;
  Minute final_minute_ = 0;
  Place written_through_;            // the end of the last batch
  std::optional<Position> awaited_;  // the pool's end when the batch was sealed, until that is written
};

}  // namespace larkspur::store
