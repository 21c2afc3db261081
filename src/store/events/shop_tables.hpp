// The shops' part of the tables, on the ledger's writer.
//
// A step and all the events that it causes are one commit. What the pool, the clock and the shops have to say
// comes in *turns* between the steps, each a commit of its own. So the events never lag the ledger, and a
// start has nothing to compare.
//
// A snapshot may be larger than memory. Its commit has its gap, and a note. Its other events follow in
// pieces, before anything else is committed or shown. After a crash the start ends that.
#pragma once

#include <boost/container/small_vector.hpp>
#include <variant>

#include "store/events/key_copy.hpp"
#include "store/events/sales.hpp"
#include "store/ledger/ledger_tables.hpp"

namespace larkspur::store {

// What commits have changed, for the event loop.
struct ShopNews {
  struct OfSale {
    TxId id;
    bool is_open = false;
    bool pledged = false;
    boost::container::small_vector<std::pair<StreamNumber, std::uint64_t>, 1> last_events{};
  };

  std::shared_ptr<const TableView> view;
  ShopNotes notes;
  EventLog::Heads heads;
  std::vector<OfSale> sales;
  std::vector<Recipient> new_keys;
  bool is_of_step = false;
  bool drops_blocks = false;
  bool wants_turn = false;  // to go on tidying
};

class ShopTables final : public StepRider {
 public:
  // So that a busy shop keeps its events for about as long as its sales.
  static constexpr std::size_t kBytesPerSettledSale = 1024;

  struct Options {
    std::function<std::int64_t()> wall_ms;
    std::size_t kept_bytes = 0;  // of events, beside those for each settled sale
    bool needs_ledger = false;
    std::function<void(ShopNews)> publish;
  };
  struct Turn {
    using Order = std::function<void(ShopTables&)>;

    std::optional<PoolProgress> pool;  // once the orders are done
    std::optional<Minute> lapsed_through;
    Minute final_minute = 0;  // as `DurablePool::synced_final_minute`
    std::vector<std::variant<Order, PoolWord>> orders;
  };

  // It only reads, and rides on the tables' steps from now on.
  ShopTables(const Chain& chain, Folder& folder, LedgerTables& tables, Options options);
  // Ends what a crash has interrupted, takes back lost keys, and publishes all that it holds.
  void start(std::uint64_t pool_end);

  // Any thread may look a key up.
  const FollowedKeys& keys() const { return keys_; }
  std::uint32_t run() const { return log_.run(); }
  const ShopNotes& notes() const { return log_.notes(); }
  void take(const Turn& turn);

  // These are for orders. A new stream gets the next number.
  StreamNumber begin_stream(const KeyCopy::Follower& follower);
  // Nobody can have paid `fresh` keys yet, so they cause no gap.
  void change_keys(StreamNumber watch, std::vector<Recipient> added, std::vector<Recipient> removed,
                   bool fresh);
  // The pool has been searched for the keys that `StreamHead::searching` named. What the blocks up to
  // `blind_through` confirmed may have left it before that.
  void searched(StreamNumber watch, std::uint64_t searching, std::uint64_t blind_through);
  void end_stream(StreamNumber stream);

  std::size_t bytes_for(const Step& step) const override;
  void ride(const LedgerState& before, const LedgerState& after, const Step& step, bool is_snapshot,
            Batch& batch) override;
  void arrived() override;

 private:
  std::uint64_t add(Event event);
  void want_search(std::span<const Recipient> keys);
  SaleJudge judge_for(const LedgerState& ledger, BranchChange change = {});
  void take_back_keys(const KeyCopy::Followers& copied);
  BranchChange note_step(const LedgerState& before, const LedgerState& after, std::uint64_t keep);
  void review_dropped(const SaleJudge& judge);
  void play_snapshot();
  bool tidy(Minute final_minute);
  void seal(const LedgerState& ledger, bool writes_notes);
  void commit(bool writes_notes = false);
  void commit_if_large();
  void publish();

  const Chain& chain_;
  Folder& folder_;
  LedgerTables& tables_;
  Options options_;
  std::shared_ptr<const TableView> view_ = tables_.view();
  Batch batch_;
  EventLog log_{view_.get(), batch_};
  FollowedKeys keys_{view_.get(), log_, batch_};
  KeyCopy copy_{folder_, log_, keys_};
  SaleTable table_{view_, log_.notes(), batch_};
  Sales sales_{chain_, log_, keys_, table_, std::bind_front(&ShopTables::add, this)};
  std::deque<StreamNumber> unswept_;
  std::int64_t now_ms_ = 0;
  Minute tidied_through_ = 0;
  ShopNews news_;
};

}  // namespace larkspur::store
