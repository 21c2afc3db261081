#include "store/events/event_log.hpp"

#include <sodium.h>

#include <numeric>
#include <ranges>

namespace larkspur::store {
namespace {

using Payment = ReportedPayments::Payment;

constexpr std::size_t kFilesKept = 8;
constexpr std::size_t kPaymentsPerRecord = 1024;

// A record is one of these bytes, and then `SavedStream`s, an event, `Payment`s, `Notes`, or a `CarriedHead`
// and an event's whole record. An older form of `Payment`s had the number 1.
enum class RecordKind : std::uint8_t { kStreams, kEvent = 2, kPayments, kNotes, kCarried };

struct CarriedHead {
  std::uint64_t seq = 0;
  std::uint32_t previous_run = 0;
  std::uint32_t payee = 0;
};
constexpr std::size_t kCarriedHeadSize = 1 + sizeof(CarriedHead);

struct SavedStream {
  Recipient key{};
  std::uint64_t seq = 0;
  std::uint64_t run = 0;
};

// An event is this, and then those of its payment, height, count, hash and others that its type has.
struct EventHead {
  TxId id;
  std::int64_t at_ms = 0;
  std::uint32_t run = 0;
  PayeeNumber payee = 0;
  std::uint16_t type = 0;
};

Damage unreadable() { return {"an events-* file", "it has a record that makes no sense"}; }

template <typename T>
void put(Bytes& record, const T& value) {
  static_assert(std::has_unique_object_representations_v<T>);
  std::ranges::copy(bytes_of(value), std::back_inserter(record));
}

template <typename T>
T take(ByteView& record) {
  if (record.size() < sizeof(T)) throw unreadable();
  return load<T>(std::exchange(record, record.subspan(sizeof(T))), 0);
}

bool has_height(EventType type) { return type == EventType::kConfirmed || type == EventType::kGap; }
bool may_have_height(EventType type) { return type == EventType::kReplaced || type == EventType::kExpired; }

Bytes record_of(RecordKind kind) { return {static_cast<std::uint8_t>(kind)}; }

Bytes encode(const Event& event, std::uint32_t run, std::int64_t at_ms) {
  Bytes record = record_of(RecordKind::kEvent);
  record.reserve(1 + sizeof(EventHead) + (event.payment ? event.payment->size() : 0));
  put(record, EventHead{event.id, at_ms, run, event.payee, static_cast<std::uint16_t>(event.type)});
  if (event.payment) std::ranges::copy(event.payment->bytes(), std::back_inserter(record));
  if (has_height(event.type) || (may_have_height(event.type) && event.height != 0)) put(record, event.height);
  if (event.type == EventType::kGap) put(record, event.count);
  if (event.hash) put(record, *event.hash);
  for (const TxId& other : event.others) put(record, other);
  return record;
}

// The cursor's `seq` is left for the caller.
LoggedEvent decode(const Chain& chain, ByteView record) {
  if (take<RecordKind>(record) != RecordKind::kEvent) throw unreadable();
  const auto head = take<EventHead>(record);
  if (head.type > static_cast<std::uint16_t>(EventType::kGap)) throw unreadable();
  Event event{.type = static_cast<EventType>(head.type), .payee = head.payee, .id = head.id};
  if (event.type == EventType::kSeen) {
    event.payment.emplace(chain, Bytes(record.begin(), record.end()));
    if (!event.payment->readable()) throw unreadable();
    record = {};
  }
  if (has_height(event.type) || (may_have_height(event.type) && !record.empty()))
    event.height = take<std::uint64_t>(record);
  if (event.type == EventType::kGap) event.count = take<std::uint64_t>(record);
  if (event.type == EventType::kConfirmed && !record.empty()) event.hash = take<BlockHash>(record);
  while (!record.empty()) event.others.push_back(take<TxId>(record));
  if (event.type == EventType::kConflict && event.others.empty()) throw unreadable();
  return {{.run = head.run}, head.at_ms, std::move(event)};
}

// As a shop sees it, which no other payee's cursor equals.
Cursor shown(PayeeNumber payee, Cursor cursor) {
  if (cursor.seq != 0) cursor.run += payee;
  return cursor;
}

std::uint64_t random_bits() {
  std::uint64_t bits = 0;
  randombytes_buf(&bits, sizeof bits);
  return bits;
}

}  // namespace

EventLog::EventLog(const Chain& chain, Folder& folder, Alarm& alarm, const EventLogOptions& options)
    : chain_(chain),
      options_(options),
      run_(static_cast<std::uint32_t>(random_bits())),
      reported_(random_bits()),
      numbers_(0, SaltedHasher{random_bits()}),
      files_(folder, alarm, options.wake, std::bind_front(&EventLog::recover, this)) {
  put_back_carried();
}

Cursor EventLog::Stream::cursor_after(std::size_t count) const {
  return count == 0 ? dropped : Cursor{entries[count - 1].run, dropped.seq + count};
}

std::optional<PayeeNumber> EventLog::find(const Recipient& key) const {
  const auto found = numbers_.find(key);
  return found == numbers_.end() ? std::nullopt : std::optional(found->second);
}

void EventLog::recover(EventFiles::Place place, ByteView record) {
  ByteView rest = record;
  const auto kind = take<RecordKind>(rest);
  if ((kind == RecordKind::kStreams) != (place.offset == RecordFile::kHeaderSize)) throw unreadable();
  if (kind == RecordKind::kStreams) {
    recover_streams(rest);
    reported_.clear();
    sizes_.push_back({.checkpoint = record.size()});
  } else if (kind == RecordKind::kPayments) {
    while (!rest.empty()) {
      const auto payment = take<Payment>(rest);
      if (payment.payee >= streams_.size()) throw unreadable();
      reported_.restore(payment);
    }
    sizes_.back().checkpoint += record.size();
  } else if (kind == RecordKind::kNotes) {
    Bytes padded(rest.begin(), rest.end());
    if (padded.size() >= offsetof(Notes, skip_mark)) padded.resize(sizeof(Notes));
    rest = padded;
    notes_ = take<Notes>(rest);
    sizes_.back().checkpoint += record.size();
  } else if (kind == RecordKind::kCarried) {
    recover_carried(place, rest);
  } else {
    const LoggedEvent logged = decode(chain_, record);
    const Event& event = logged.event;
    if (event.payee >= streams_.size() + (event.type == EventType::kStart ? 1 : 0)) throw unreadable();
    index(event, logged.at_ms,
          {.place = place, .size = static_cast<std::uint32_t>(record.size()), .run = logged.cursor.run});
  }
}

void EventLog::recover_carried(EventFiles::Place place, ByteView record) {
  const auto head = take<CarriedHead>(record);
  if (head.payee >= streams_.size() || head.seq == 0 ||
      head.seq > newest(static_cast<PayeeNumber>(head.payee)).seq)
    throw unreadable();
  const Entry entry{place, static_cast<std::uint32_t>(record.size()), 1, decode(chain_, record).cursor.run};
  carried_[{head.payee, head.seq}] = {entry, {head.previous_run, head.seq - 1}};
  sizes_.back().carried += cost_of_carrying(entry);
}

// The newest first, so that each stream grows backwards as far as it has no hole.
void EventLog::put_back_carried() {
  for (const auto& [key, carried] : carried_ | std::views::reverse) {
    const auto [payee, seq] = key;
    Stream& stream = streams_[payee];
    if (seq > stream.dropped.seq) {
      stream.entries[seq - stream.dropped.seq - 1] = carried.entry;  // a crash has left the original too
    } else if (seq == stream.dropped.seq) {
      stream.entries.push_front(carried.entry);
      stream.dropped = carried.previous;
    }
  }
  carried_.clear();
}

// The oldest file says where each stream starts. A later one must agree with the files before it.
void EventLog::recover_streams(ByteView saved) {
  for (std::size_t payee = 0; !saved.empty(); ++payee) {
    const auto stream = take<SavedStream>(saved);
    const Cursor last{static_cast<std::uint32_t>(stream.run), stream.seq};
    if (sizes_.empty()) add_stream(stream.key, last);
    if (payee >= streams_.size() || streams_[payee].cursor_after(streams_[payee].entries.size()) != last)
      throw Damage("an events-* file", "the file before it is cut short");
  }
}

void EventLog::add_stream(const Recipient& key, Cursor dropped) {
  numbers_.emplace(key, static_cast<PayeeNumber>(streams_.size()));
  streams_.push_back({.key = key, .dropped = dropped});
}

void EventLog::index(const Event& event, std::int64_t at_ms, const Entry& entry) {
  reported_.apply(event, at_ms);
  if (event.type == EventType::kStart) add_stream(event.id.bytes, {});
  sizes_.back().events += RecordFile::kRecordOverhead + entry.size;
  if (event.type != EventType::kGap) return streams_[event.payee].entries.push_back(entry);
  for (Stream& stream : streams_) stream.entries.push_back(entry);
  sizes_.back().events += streams_.size() * sizeof entry;  // so that the limit on the files bounds the index
}

void EventLog::add(const Event& event, std::int64_t at_ms) {
  if (sizes_.empty()) start_file();
  Bytes record = encode(event, run_, at_ms);
  const auto size = static_cast<std::uint32_t>(record.size());
  index(event, at_ms, {.place = files_.add(std::move(record)), .size = size, .run = run_});
  if (sizes_.back().events >= std::max(options_.kept_bytes / kFilesKept, sizes_.back().checkpoint))
    start_file();
}

void EventLog::amend(const Payment& payment) {
  reported_.restore(payment);
  Bytes record = record_of(RecordKind::kPayments);
  put(record, payment);
  add_unseen(std::move(record));
}

void EventLog::set_notes(const Notes& notes) {
  if (std::exchange(notes_, notes) == notes) return;
  Bytes record = record_of(RecordKind::kNotes);
  put(record, notes);
  add_unseen(std::move(record));
}

void EventLog::add_unseen(Bytes record) {
  sizes_.back().events += RecordFile::kRecordOverhead + record.size();
  files_.add(std::move(record));
}

void EventLog::start_file() {
  const std::size_t known = reported_.all().size();
  const bool early = reported_.forget_old(final_minute_, oldest_block_);
  if (early) notes_.forgetful_until = final_minute_ + ReportedPayments::kMinutesAfterExpiry;
  if (reported_.all().size() < known) {
    notes_.forgotten_through = std::max<std::uint64_t>(
        notes_.forgotten_through, final_minute_ - (early ? 1 : ReportedPayments::kMinutesAfterExpiry));
  }
  files_.start_file();
  sizes_.emplace_back();
  const auto add_to_checkpoint = [&](Bytes record) {
    sizes_.back().checkpoint += record.size();
    files_.add(std::move(record));
  };
  Bytes record = record_of(RecordKind::kStreams);
  for (const Stream& stream : streams_) {
    const Cursor last = stream.cursor_after(stream.entries.size());
    put(record, SavedStream{stream.key, last.seq, last.run});
  }
  std::size_t count = 0;
  for (const auto& [id, payment] : reported_.all()) {
    if (count++ % kPaymentsPerRecord == 0)
      add_to_checkpoint(std::exchange(record, record_of(RecordKind::kPayments)));
    put(record, payment);
  }
  add_to_checkpoint(std::exchange(record, record_of(RecordKind::kNotes)));
  put(record, notes_);
  add_to_checkpoint(std::move(record));
  drop_old_files();
}

void EventLog::drop_old_files() {
  const auto add_size = [](std::size_t sum, FileSize size) {
    return sum + size.checkpoint + size.carried + size.events;
  };
  while (sizes_.size() > 2 &&
         std::accumulate(sizes_.begin(), sizes_.end(), std::size_t{0}, add_size) > options_.kept_bytes) {
    sizes_.pop_front();
    files_.drop_oldest();
    const std::size_t share = fair_share();
    for (std::size_t payee = 0; payee < streams_.size(); ++payee)
      carry_or_drop(static_cast<PayeeNumber>(payee), files_.oldest(), share);
  }
}

std::size_t EventLog::cost_of_carrying(const Entry& entry) {
  return RecordFile::kRecordOverhead + kCarriedHeadSize + entry.size;
}

std::size_t EventLog::fair_share() const {
  std::vector<std::size_t> needs;
  for (const Stream& stream : streams_) {
    needs.push_back(0);
    for (const Entry& entry : stream.entries) needs.back() += cost_of_carrying(entry);
  }
  std::ranges::sort(needs);
  std::size_t left = options_.kept_bytes / 2;
  for (std::size_t served = 0; served < needs.size(); left -= needs[served++]) {
    if (const std::size_t even = left / (needs.size() - served); needs[served] > even) return even;
  }
  return SIZE_MAX;
}

void EventLog::carry_or_drop(PayeeNumber payee, std::uint32_t oldest_kept, std::size_t share) {
  Stream& stream = streams_[payee];
  std::size_t lost = 0;  // a stream has no holes, so all before a lost event go too
  std::size_t bytes = 0;
  for (std::size_t count = stream.entries.size(); count > 0 && lost == 0; --count) {
    bytes += cost_of_carrying(stream.entries[count - 1]);
    if (bytes > share && stream.entries[count - 1].place.file < oldest_kept) lost = count;
  }
  stream.dropped = stream.cursor_after(lost);
  stream.entries.erase(stream.entries.begin(), stream.entries.begin() + static_cast<std::ptrdiff_t>(lost));
  for (std::size_t before = 0; before < stream.entries.size(); ++before) {
    Entry& entry = stream.entries[before];
    if (entry.place.file >= oldest_kept) continue;
    const Cursor previous = stream.cursor_after(before);
    Bytes head = record_of(RecordKind::kCarried);
    put(head, CarriedHead{previous.seq + 1, previous.run, payee});
    entry.place = files_.add_copy(std::move(head), entry.place, entry.carried * kCarriedHeadSize + entry.size,
                                  entry.size);
    entry.carried = 1;
    sizes_.back().carried += cost_of_carrying(entry);
  }
}

Cursor EventLog::newest(PayeeNumber payee) const {
  return shown(payee, streams_[payee].cursor_after(streams_[payee].entries.size()));
}

bool EventLog::is_kept(PayeeNumber payee) const {
  const Stream& stream = streams_[payee];
  return files_.is_synced(stream.dropped.seq > 0 ? EventFiles::Place{files_.oldest(), 0}
                                                 : stream.entries.front().place);
}

EventPage EventLog::page(PayeeNumber payee, Cursor after, std::size_t limit) const {
  const Stream& stream = streams_[payee];
  const auto is_synced = [&](std::size_t next) {
    return next < stream.entries.size() && files_.is_synced(stream.entries[next].place);
  };
  EventPage page{.start = after};
  std::size_t next = after.seq - stream.dropped.seq;
  if (after.seq < stream.dropped.seq) {
    page.gap = EventPage::Gap::kTooOld;
  } else if (next > stream.entries.size() || shown(payee, stream.cursor_after(next)) != after) {
    page.gap = EventPage::Gap::kUnknownCursor;
  }
  if (page.gap != EventPage::Gap::kNone) {
    // The page will show the cursor of the last deleted event, which a slow disk may not have synced yet.
    if (!files_.is_synced({files_.oldest(), 0}) && stream.dropped.seq > 0) return {.start = after};
    page.start = shown(payee, stream.dropped);
    next = 0;
  }
  for (; page.events.size() < limit && is_synced(next); ++next) {
    const Entry& entry = stream.entries[next];
    const auto record = files_.read(entry.place, entry.carried * kCarriedHeadSize + entry.size);
    if (!record) return page;
    page.events.push_back(decode(chain_, ByteView(*record).last(entry.size)));
    page.events.back().cursor = shown(payee, stream.cursor_after(next + 1));
  }
  page.more = is_synced(next);
  return page;
}

}  // namespace larkspur::store
