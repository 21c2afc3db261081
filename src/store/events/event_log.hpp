// The shops' streams, in their log. A stream follows one key for good, or is a *watch*, which has a name and
// any number of keys. Memory holds about 100 bytes for each stream.
//
// An event is an item under its stream and its `seq`. Only synced events can be read, so a cursor never
// changes its meaning.
//
// A gap concerns everybody, and is written once, in a stream of its own. The others only leave a `seq` free
// for it. When one gets its next event, it puts *signposts* to the gaps since its last: at the first, and at
// each `seq` that is rounder than all before it. So a thousand gaps take ten at most, and rounding any of
// their `seq`s down leads to one.
//
// The log may take `kept_bytes`, and more for each key and each sale that it must still remember. Beyond that
// its oldest file is *cleaned*: what still matters is copied to the newest, and the file goes. A sale
// that is in many streams has a large record. Once that has been copied it counts twice, so cleaning ends.
// Cleaning pauses while the disk has no room for more.
//
// Half of `kept_bytes` is shared out evenly among the streams, and what one does not need goes to the others.
// A stream's newest events, up to its share, still matter. So a flood to one key costs another none of those.
// A further eighth keeps older gaps without their ids, since quiet streams still lead to them.
#pragma once

#include <tl/expected.hpp>

#include "store/events/followed_keys.hpp"
#include "store/records/records.hpp"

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
    std::uint64_t snapshot = 0;        // the block after the last ones that the ledger skipped
    std::uint64_t snapshot_mark = 0;   // as in `DurableLedger::mark_at`
    std::uint64_t looked_through = 0;  // each sale before this position of the pool has its record
    Minute logged_before = 0;          // so has each that the pool took, and that expires before this minute
    Minute forgotten_through = 0;      // no sale that expires after this minute has lost its record
    std::uint32_t had_ledger = 0;      // 1 if the ledger has had a block, since the last reset
    Minute unscanned_through =
        0;  // the pool may have entries that expire by then, and that a new key's scan missed
    std::uint64_t reached = 0;      // as in `LoggedEvent`
    std::uint64_t oldest_file = 0;  // nothing else would show that a watch's first keys had been lost
    // The ledger's first height after its last reset; UINT64_MAX until it has one.
    std::uint64_t reset_through = 0;
    std::uint32_t is_audited = 0;     // 1 if it needs no `ConfirmationAudit`
    Minute keys_began_after = 0;      // the newest key's own stream may have missed what expires by then
    std::uint64_t bytes_before = 0;   // in the files from `oldest_file` on, up to these notes
    std::uint64_t ledger_height = 0;  // these two are of its newest block, as in `DurableLedger::mark_at`
    std::uint64_t ledger_mark = 0;
    std::uint64_t ledger_steps = 0;  // these two are as in `LedgerHead`
    std::uint64_t ledger_gap = 0;
    std::uint64_t key_changes = 0;  // as `KeyCopy` counts them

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

  // It goes to disk as it is.
  struct StreamHead {
    enum class Kind : std::uint8_t { kOfKey, kWatch, kEnded };

    Recipient key{};            // or the hash of a watch's name
    std::uint64_t last = 0;     // the `seq` of the last event that it has written
    std::uint64_t gaps = 0;     // the last of the gaps that came before that event; see `run_of_gap`
    std::uint64_t dropped = 0;  // the `seq` of the last that has been deleted
    std::uint64_t dropped_run = 0;
    std::uint64_t bytes = 0;  // of all its events ever
    std::uint64_t dropped_bytes = 0;
    // A watch may lack what the blocks up to these heights settled: for all its keys, and for the newest.
    // Keys that came fresh, before anybody could pay them, do not count as the newest.
    std::uint64_t began_at = 0;
    std::uint64_t keys_began_at = 0;
    Kind kind = Kind::kOfKey;
    bool searching = false;  // the pool, for its newest keys; so both `keys_` may still rise
    std::array<std::uint8_t, 2> unused{};
    Minute keys_began_after = 0;  // what expires by then had left the pool
  };

  EventLog(const Chain& chain, PaymentRecords& records, std::size_t kept_bytes = SIZE_MAX / 2);

  std::size_t stream_count() const { return streams_.size(); }
  const StreamHead& head(StreamNumber stream) const { return streams_[stream]; }
  std::optional<StreamNumber> stream_of_key(const Recipient& key) const;
  std::optional<StreamNumber> find_watch(std::string_view name) const;
  // A watch is known by this.
  static Recipient hash_of_name(std::string_view name);
  const std::map<Recipient, StreamNumber>& watches() const { return watches_; }
  FollowedKeys& keys() { return keys_; }
  const FollowedKeys& keys() const { return keys_; }
  const Notes& notes() const { return notes_; }

  // Its stream is empty, and goes on from this place.
  StreamNumber add_payee(const Recipient& key, Cursor dropped = {});
  StreamNumber add_watch(const Recipient& name);
  void note_search(StreamNumber watch, bool goes_on, std::uint64_t blind_through = 0,
                   Minute expired_through = 0);
  // Its keys and events go, and its number is never used again.
  void end_watch(StreamNumber watch);
  // Returns its `seq`. Only a migration names a `run`. It is the cursor's, less the stream's number.
  std::uint64_t add(const Event& event, std::int64_t at_ms, std::optional<std::uint32_t> run = std::nullopt);
  // Only for a migration: every stream shows the gaps so far with the very `run` that they were added with.
  void share_runs_of_gaps() { touch(kEveryStream).gaps = gaps_.last; }
  // The ledger has this height. That alone makes no batch.
  void reach(std::uint64_t height) { notes_.reached = std::max(notes_.reached, height); }
  // They are put when the batch is sealed, or `at_once`. A change of `looked_through` alone makes no batch.
  void set_notes(const Notes& notes, bool at_once = false);
  // As `KeyedLog::seal`, with all that belongs in the batch.
  bool seal();
  // Takes a step in cleaning, and returns whether there is more to do.
  bool clean(const Horizon& horizon);
  // Whether it is in the middle of a file.
  bool is_cleaning() const { return !to_clean_.empty(); }

  // Of the stream's last event, synced or not.
  std::uint64_t last_seq(StreamNumber stream) const;
  // Whether no crash can make the log forget this stream.
  bool is_kept(StreamNumber stream) const { return log_.is_synced_up_to(streams_[stream].started_by); }
  // All that it has now is on disk once this place `is_synced`.
  Place end() const { return log_.end(); }
  bool is_synced(Place end) const { return log_.is_synced_up_to(end); }
  // It leaves some for the further events of the sales so far, and for blocks.
  bool has_room_for_sales() const { return log_.has_room(/*sixteenths_of_reserve=*/1); }
  bool has_failed() const { return log_.has_failed(); }
  // The event, synced or not. If it has been deleted, the last place from there on that has been too. If it
  // is damaged, a cursor of zeros.
  tl::expected<LoggedEvent, Cursor> at(StreamNumber stream, std::uint64_t seq) const;
  // It stops short of a damaged item, and never steps over it.
  EventPage page(StreamNumber stream, Cursor after, std::size_t limit) const;

 private:
  struct Stream : StreamHead {
    Place started_by;
    bool unwritten = false;
  };

  Stream& stream_of(StreamNumber number) { return number == kEveryStream ? gaps_ : streams_[number]; }
  StreamNumber add_stream(StreamHead head);
  void index(StreamNumber number);
  Stream& touch(StreamNumber number);
  void put_head(StreamNumber number);
  void put(StreamNumber number, const LoggedEvent& logged);
  // As an event of this stream would have it. The gaps' own head has, in `gaps`, the last whose run is
  // shared.
  std::uint32_t run_of_gap(std::uint64_t gap, std::uint64_t run, StreamNumber stream) const;
  void put_signposts(StreamNumber number);
  tl::expected<Item, Cursor> item_at(StreamNumber number, std::uint64_t seq) const;
  void carry_or_drop_event(const Item& item);
  void carry_sale(const Item& item, const PaymentRecord& record);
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
  Cursor last_gap_;  // when signposts were last put, so that only the first stream reads it
  FollowedKeys keys_{log_, run_};
  std::map<Recipient, StreamNumber> watches_;
  std::vector<StreamNumber> unwritten_;
  std::vector<Place> to_clean_;  // of the oldest file
  std::size_t share_ = 0;
  std::map<std::uint32_t, std::size_t>
      carried_;  // by file: the bytes of the large records that were copied to it
};

}  // namespace larkspur::store
