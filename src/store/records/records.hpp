// The records of the node's own payments, and the log that keeps them. journal/records.md has the figures.
//
// A record is in the outbox's log, where its first version has the body.
//
// Memory holds a record, in about 250 bytes, only while something may still happen to it. Once it is
// confirmed and out of the outbox, only a lookup or a fork reads it again.
//
// The wall clock may be ahead, and may have been so when a payment came. So an own record goes only once the
// pool can't hold it any more, and the node has also *run* for 71 minutes since it came.
#pragma once

#include "larkspur/chain.hpp"
#include "larkspur/protocol/actions.hpp"
#include "larkspur/protocol/tuning.hpp"
#include "store/records/record.hpp"
#include "store/records/rings.hpp"
#include "store/records/running_time.hpp"
#include "tx/flat_table.hpp"

namespace larkspur::store {

struct RecordsOptions {
  std::function<void()> wake = [] {};  // called from any thread when an urgent write is on disk
  std::function<Time()> monotonic;     // a clock that never jumps
};

class PaymentRecords {
 public:
  // A file of the outbox's log takes no more after this long.
  static constexpr std::uint32_t kFileSeconds = 60;
  // Payments that expire unconfirmed cost their senders nothing. If more than this many own ones
  // have, they leave memory a minute after their expiry.
  static constexpr std::size_t kMostExpired = 131'072;

  static constexpr std::uint64_t kNoFork = UINT64_MAX;

  // What the outbox's log keeps beside the records.
  struct Notes {
    RouteMemory routes;
    Position spared = 0;           // the pool must drop nothing before this
    std::uint64_t fork = kNoFork;  // an older release's notes above this height are of dropped blocks
  };

  // Recovers what the folder holds.
  PaymentRecords(const Chain& chain, Folder& folder, Alarm& alarm, const RecordsOptions& options);
  ~PaymentRecords();

  KeyedLog& own_log() { return own_log_; }
  RunningTime& running_time() { return running_; }

  const Notes& notes() const { return notes_; }
  // Returns where they now are.
  Place set_notes(Notes notes);
  std::uint32_t file_of_notes() const { return file_of_notes_; }

  // Null unless memory holds it. Good until the next change.
  const PaymentRecord* active(Fingerprint id) const;
  void prefetch_active(Fingerprint id) const { active_.prefetch(id); }
  // Nothing if it is over. It may read the disk. `expiry` is the payment's, if that is known.
  std::optional<PaymentRecord> find(Fingerprint id, Minute expiry = 0) const;
  // Those in memory for which `wanted` holds.
  std::vector<Fingerprint> select(const std::function<bool(const PaymentRecord&)>& wanted) const;
  // These visit the ones that are neither confirmed nor replaced: of this sender, or with this conflict key
  // too. They go by hashes, so they may once in an age visit another.
  void visit_unsettled(const Sender& sender, const auto& visit) const {
    by_sender_.for_each(hasher_(sender), [&](const Active& each) { visit(each.record); });
  }
  void visit_unsettled(const Header& spend, const auto& visit) const {
    by_spend_.for_each(spend_of(spend), [&](const Active& each) { visit(each.record); });
  }
  // Their records are about to be looked up, and changed.
  void prefetch(const Block& piece) const;
  void prefetch(const Header& own) const;
  void prefetch(Fingerprint id) const;
  // Nothing if it is damaged.
  std::optional<Transaction> body(const PaymentRecord& record) const;
  // The record that an item of the log is a version of.
  std::optional<PaymentRecord> decode(const Item& item) const;
  static Settlement note_in(const Item& item);

  void update(const PaymentRecord& record);
  // It writes the body too, and returns where.
  Place update(PaymentRecord record, const Transaction& body);
  // Takes it out of memory, and out of the outbox. It hears of no further block.
  void put_away(PaymentRecord record);
  // The ledger's newest block at the last settlement in the outbox's log: its height and its mark. Zeros if
  // unknown.
  std::array<std::uint64_t, 2> own_branch() const;
  void set_own_branch(std::array<std::uint64_t, 2> block);
  // Without its body, and unchanged. Returns where.
  Place write_again(const PaymentRecord& own);

  // Own payments that expire by this minute may go.
  void set_minute(Minute now) { now_ = now; }
  // Whether that is true of all in this file, and the node has run for 71 minutes since its last item.
  bool is_over(std::uint32_t file) const;

 private:
  struct Active {
    RingLink<Active> of_sender;  // these two while it is unsettled
    RingLink<Active> of_spend;
    PaymentRecord record;
  };

  std::uint64_t spend_of(const auto& payment) const {
    return hasher_(std::array<std::uint64_t, 2>{hasher_(payment.sender), payment.conflict_key});
  }
  bool has_outlasted(std::uint32_t file) const;
  void keep(const PaymentRecord& record, bool stays);
  void recover_notes(const Item& item);
  Place put_in_own_log(const ItemHead& head, ByteView value, ByteView more);
  Place put_own(const PaymentRecord& record, bool pinned, ByteView body = {});

  const Chain& chain_;
  KeyedLog own_log_;
  RunningTime running_;
  std::uint32_t started_at_ = running_.seconds();
  std::map<std::uint32_t, std::uint32_t> last_put_at_;  // by the files of this run
  Minute now_ = 0;
  Notes notes_;
  std::uint32_t file_of_notes_ = 0;
  FlatTable<Fingerprint, std::unique_ptr<Active>, FreshHasher> active_;
  FreshHasher hasher_;
  Rings<Active, &Active::of_sender> by_sender_;
  Rings<Active, &Active::of_spend> by_spend_;
};

// The items of some of a log's files, one at a time, so that a long walk need not hold up the event loop.
class LogWalk {
 public:
  LogWalk(const KeyedLog& log, const std::function<bool(const KeyedLog::Summary&)>& wanted);

  bool done() const { return files_.empty() && places_.empty(); }
  // Nothing if this step found none.
  std::optional<Item> next();

 private:
  const KeyedLog* log_;
  std::vector<std::uint32_t> files_;
  std::vector<Place> places_;
};

}  // namespace larkspur::store
