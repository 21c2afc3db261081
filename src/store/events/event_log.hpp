// The events of all followed payees, in one log, with an index in memory of 16 bytes an event.
//
// Each file of the log starts with a checkpoint: the payees, the notes, and what has been reported of each
// payment. So the oldest file can be deleted without forgetting any. A restart reads the last checkpoint and
// applies the events after it. Only synced events can be read, so a cursor never changes its meaning.
//
// A file is closed when its events take an eighth of `kept_bytes`, or as much as its checkpoint if that is
// more. Then the oldest files go until `kept_bytes` are left, but the file just closed always stays.
//
// Half of `kept_bytes` is shared out evenly among the payees, and what one does not need goes to the others.
// A payee's newest events, up to its share, are *carried*: copied to the newest file when their own goes. So
// a flood to one payee costs another none of those.
#pragma once

#include <map>

#include "larkspur/chain.hpp"
#include "store/events/event_files.hpp"
#include "store/events/reported_payments.hpp"

namespace larkspur::store {

struct EventLogOptions {
  std::function<void()> wake = [] {};  // called from any thread when there is more to read or to do
  std::size_t kept_bytes = std::size_t{128} << 20;
};

class EventLog {
 public:
  // What must outlast a restart, and is no event. It goes to disk as it is.
  struct Notes {
    std::uint64_t is_kept = 0;  // 0 in the notes of earlier versions
    std::uint64_t skip = 0;     // the ledger's `last_incomplete`, once shops know of it
    std::uint64_t unused = 0;
    Minute forgetful_until = 0;    // until then a late block may name a payment that was forgotten early
    std::uint32_t had_ledger = 0;  // 1 if the ledger has had a block, since the last reset
    // The blocks that all this rests on, so that a start can tell whether a rollback has dropped them. These
    // are 0 if there is none, and in the notes of earlier versions, which end here.
    std::uint64_t skip_mark = 0;  // the ledger's `mark_at(skip)`
    std::uint64_t tip_mark = 0;   // likewise for `tip_height`
    std::uint64_t tip_height = 0;
    std::uint64_t tip_taken_at = 0;
    std::uint64_t oldest_mark = 0;  // of the oldest block that the ledger can undo
    // Of the sales that the pool took, those that expire before this minute are in the log by now. It is 0 in
    // the notes of earlier versions.
    std::uint64_t logged_before = 0;
    std::array<std::uint64_t, 2> also_unused{};
    // No payment that expires after this minute has been forgotten. It matters if the clock is put back.
    std::uint64_t forgotten_through = 0;

    bool operator==(const Notes&) const = default;
  };

  // Recovers what the folder holds.
  EventLog(const Chain& chain, Folder& folder, Alarm& alarm, const EventLogOptions& options);

  const ReportedPayments& reported() const { return reported_; }
  std::size_t payee_count() const { return streams_.size(); }
  const Recipient& key_of(PayeeNumber payee) const { return streams_[payee].key; }
  std::optional<PayeeNumber> find(const Recipient& key) const;

  const Notes& notes() const { return notes_; }

  void add(const Event& event, std::int64_t at_ms);
  // These two are logged in order with the events, and no shop sees them. They need a payee.
  void amend(const ReportedPayments::Payment& payment);
  void set_notes(const Notes& notes);
  // The next checkpoint passes these to `ReportedPayments::forget_old`.
  void set_horizon(Minute final_minute, std::uint64_t oldest_block) {
    final_minute_ = final_minute;
    oldest_block_ = oldest_block;
  }
  // As in `EventFiles`.
  bool seal() { return files_.seal(); }
  void write() { files_.write(); }
  void flush() { files_.flush(); }
  bool all_synced() const { return files_.all_synced(); }
  // Of the payee's last event, synced or not.
  Cursor newest(PayeeNumber payee) const;
  // Whether no crash can make the log forget this payee.
  bool is_kept(PayeeNumber payee) const;

  // It stops short of a damaged record, and never steps over it.
  EventPage page(PayeeNumber payee, Cursor after, std::size_t limit) const;

 private:
  struct Entry {
    EventFiles::Place place;
    std::uint32_t size : 31 = 0;  // of the event, less the head that a carried one has
    std::uint32_t carried : 1 = 0;
    std::uint32_t run = 0;
  };
  struct Stream {
    Recipient key{};
    Cursor dropped;  // the last event that has been deleted
    std::deque<Entry> entries;

    Cursor cursor_after(std::size_t count) const;
  };
  struct FileSize {
    std::size_t checkpoint = 0;
    std::size_t carried = 0;
    std::size_t events = 0;
  };

  struct Carried {
    Entry entry;
    Cursor previous;
  };

  void recover(EventFiles::Place place, ByteView record);
  void recover_streams(ByteView saved);
  void index(const Event& event, std::int64_t at_ms, const Entry& entry);
  void add_stream(const Recipient& key, Cursor dropped);
  void add_unseen(Bytes record);
  void start_file();
  void drop_old_files();
  static std::size_t cost_of_carrying(const Entry& entry);
  std::size_t fair_share() const;
  void carry_or_drop(PayeeNumber payee, std::uint32_t oldest_kept, std::size_t share);
  void recover_carried(EventFiles::Place place, ByteView record);
  void put_back_carried();

  const Chain& chain_;
  EventLogOptions options_;
  std::uint32_t run_;
  ReportedPayments reported_;
  Notes notes_;
  Minute final_minute_ = 0;
  std::uint64_t oldest_block_ = 0;
  std::deque<Stream> streams_;
  boost::unordered_flat_map<Recipient, PayeeNumber, SaltedHasher> numbers_;
  std::deque<FileSize> sizes_;
  std::map<std::pair<PayeeNumber, std::uint64_t>, Carried> carried_;  // by `seq`, during recovery
  EventFiles files_;
};

}  // namespace larkspur::store
