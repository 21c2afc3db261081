// The streams of all followed keys, in the shops' log. Memory holds about 160 bytes for each key.
//
// An event is an item under its payee and its `seq`. Only synced events can be read, so a cursor never
// changes its meaning. A gap concerns every key, and is written once, in a stream of its own. A key's stream
// copies the gaps that it is owed only when it gets its next event. A copy leaves out the ids, which are
// read from the original for as long as that is kept.
//
// The log may take `kept_bytes`, and more for each key and each sale that it must still remember. Beyond that
// its oldest file is *cleaned*: what still matters is copied to the newest, and the file goes.
//
// Half of `kept_bytes` is shared out evenly among the streams, and what one does not need goes to the others.
// A stream's newest events, up to its share, still matter. So a flood to one key costs another none of those.
#pragma once

#include "store/events/event.hpp"
#include "store/records/records.hpp"
#include "tx/sharded_map.hpp"

namespace larkspur::store {

class EventLog {
 public:
  static constexpr std::size_t kFilesKept = 8;
  // A sale is followed for this long after its expiry, in case a block is late or is dropped.
  static constexpr Minute kMinutesFollowed = 120;
  // More than all that is written of a usual sale. So a busy shop's files go by age, and nothing is copied.
  static constexpr std::size_t kBytesPerConfirmedSale = 2048;

  // What must outlast a restart, and is no event. It goes to disk as it is.
  struct Notes {
    std::uint64_t snapshot = 0;        // shops know of each incomplete snapshot up to this height
    std::uint64_t snapshot_mark = 0;   // as in `DurableLedger::mark_at`
    std::uint64_t looked_through = 0;  // each sale before this position of the pool has its record
    Minute logged_before = 0;          // so has each that the pool took, and that expires before this minute
    Minute forgotten_through = 0;      // no sale that expires after this minute has lost its record
    std::uint32_t had_ledger = 0;      // 1 if the ledger has had a block, since the last reset
    Minute unscanned_through =
        0;  // the pool may have entries that expire by then, and that a new key's scan missed

    bool operator==(const Notes&) const = default;
  };
  // A confirmed sale's record goes once it is `kMinutesFollowed` behind the one, and below the other.
  struct Horizon {
    Minute minute = 0;
    std::uint64_t height = 0;

    bool keeps(Minute expiry, std::uint64_t settled_at) const {
      return expiry + kMinutesFollowed > minute || (settled_at != 0 && settled_at >= height);
    }
  };

  EventLog(const Chain& chain, PaymentRecords& records, std::size_t kept_bytes = SIZE_MAX / 2);

  std::size_t payee_count() const { return streams_.size(); }
  const Recipient& key_of(PayeeNumber payee) const { return streams_[payee].key; }
  std::optional<PayeeNumber> find(const Recipient& key) const;
  const Notes& notes() const { return notes_; }

  // Its stream is empty, and goes on from this place.
  PayeeNumber add_payee(const Recipient& key, Cursor dropped = {});
  // Only a migration names a `run`. It is the cursor's, less the payee's number.
  void add(const Event& event, std::int64_t at_ms, std::optional<std::uint32_t> run = std::nullopt);
  // They are put when the batch is sealed, or `at_once`. A change of `looked_through` alone makes no batch.
  void set_notes(const Notes& notes, bool at_once = false);
  // As `KeyedLog::seal`, with all that belongs in the batch.
  bool seal();
  // Takes a step in cleaning, and returns whether there is more to do.
  bool clean(const Horizon& horizon);
  // Whether it is in the middle of a file.
  bool is_cleaning() const { return !to_clean_.empty(); }

  // Of the payee's last event, synced or not.
  std::uint64_t last_seq(PayeeNumber payee) const;
  // Whether no crash can make the log forget this payee.
  bool is_kept(PayeeNumber payee) const { return log_.is_synced_up_to(streams_[payee].started_by); }
  // It stops short of a damaged item, and never steps over it.
  EventPage page(PayeeNumber payee, Cursor after, std::size_t limit) const;

 private:
  // It goes to disk as it is.
  struct StreamHead {
    Recipient key{};
    std::uint64_t last = 0;     // the `seq` of the last event that it has written
    std::uint64_t gaps = 0;     // the last of the gaps that came before that event
    std::uint64_t dropped = 0;  // the `seq` of the last that has been deleted
    std::uint64_t dropped_run = 0;
    std::uint64_t bytes = 0;  // of all its events ever
    std::uint64_t dropped_bytes = 0;
  };
  struct Stream : StreamHead {
    Place started_by;
    bool unwritten = false;
  };
  struct CopiedGap {
    std::uint32_t run = 0;
    std::int64_t at_ms = 0;
    std::uint64_t height = 0;
    std::uint64_t count = 0;
  };

  Stream& stream_of(PayeeNumber payee) { return payee == kEveryPayee ? gaps_ : streams_[payee]; }
  void touch(PayeeNumber payee);
  // With the loss of any gap that it is owed, and that has been deleted.
  StreamHead less_deleted_gaps(StreamHead stream) const;
  void append(PayeeNumber payee, const LoggedEvent& logged);
  // Nothing if the original is damaged.
  std::optional<LoggedEvent> copy_of_gap(std::uint64_t seq);
  // Gives a copy its ids.
  void complete_gap(Event& gap) const;
  std::optional<Item> item_at(PayeeNumber payee, const StreamHead& stream, std::uint64_t seq) const;
  bool is_too_large(const Horizon& horizon) const;
  std::size_t fair_share() const;
  void carry_or_drop(const Item& item, const Horizon& horizon);

  const Chain& chain_;
  PaymentRecords& records_;
  KeyedLog& log_;
  std::size_t kept_bytes_;
  std::uint32_t run_;
  Notes notes_;
  bool notes_unwritten_ = false;
  std::deque<Stream> streams_;
  Stream gaps_;
  std::map<std::uint64_t, CopiedGap> copied_gaps_;  // by `seq`, so that only the first key reads each
  ShardedMap<Recipient, PayeeNumber, FreshHasher> numbers_;
  std::vector<PayeeNumber> unwritten_;
  std::vector<Place> to_clean_;  // of the oldest file
  std::size_t share_ = 0;
};

}  // namespace larkspur::store
