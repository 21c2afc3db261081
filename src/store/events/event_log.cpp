#include "store/events/event_log.hpp"

#include "store/ledger/record_codec.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kItemsCleanedAtOnce = 512;
// Twice what a key's or an open sale's item takes, so that cleaning always makes room.
constexpr std::size_t kBytesPerPinnedItem = 384;
// A file counts as at least this part of `kept_bytes`, or each restart would add one for good.
constexpr std::size_t kMostSmallFiles = 64;

// An event is this, and then those of its payment, height, count, hash and others that its type has.
struct EventHead {
  TxId id;  // in a key's copy of a gap, it begins with the original's `seq`
  std::int64_t at_ms = 0;
  std::uint64_t bytes_before = 0;  // in its stream
  std::uint32_t run = 0;
  std::uint32_t type = 0;
};

bool has_height(EventType type) { return type == EventType::kConfirmed || type == EventType::kGap; }

Bytes encode_event(const LoggedEvent& logged, std::uint64_t bytes_before) {
  const Event& event = logged.event;
  codec::Writer value;
  value.copy(EventHead{event.id, logged.at_ms, bytes_before, logged.cursor.run,
                       static_cast<std::uint32_t>(event.type)});
  if (event.payment) value.append(event.payment->bytes());
  if (has_height(event.type)) value.copy(event.height);
  if (event.type == EventType::kGap) value.copy(event.count);
  if (event.hash) value.copy(*event.hash);
  for (const TxId& other : event.others) value.copy(other);
  return std::move(value.bytes);
}

LoggedEvent decode_event(const Chain& chain, const Item& item, PayeeNumber payee, std::uint64_t seq) {
  const auto head = item.as<EventHead>();
  codec::Reader fields{ByteView(item.value).subspan(sizeof head)};
  const ByteView& rest = fields.rest;
  Event event{.type = static_cast<EventType>(head.type), .payee = payee, .id = head.id};
  if (event.type == EventType::kSeen) event.payment.emplace(chain, Bytes(rest.begin(), rest.end()));
  if (has_height(event.type)) fields.copy(event.height);
  if (event.type == EventType::kGap) fields.copy(event.count);
  if (event.type == EventType::kConfirmed && !rest.empty()) fields.copy(event.hash.emplace());
  while (!event.payment && rest.size() >= sizeof(TxId)) fields.copy(event.others.emplace_back());
  return {{head.run, seq}, head.at_ms, std::move(event)};
}

std::size_t size_on_disk(const Bytes& value) {
  return RecordFile::kRecordOverhead + sizeof(ItemHead) + value.size() + sizeof(KeyedLog::Entry);
}

// As a shop sees it, which no other payee's cursor equals.
Cursor shown(PayeeNumber payee, Cursor cursor) {
  return cursor.seq == 0 ? Cursor{} : Cursor{cursor.run + payee, cursor.seq};
}

}  // namespace

EventLog::EventLog(const Chain& chain, PaymentRecords& records, std::size_t kept_bytes)
    : chain_(chain),
      records_(records),
      log_(records.shop_log()),
      kept_bytes_(kept_bytes),
      run_(static_cast<std::uint32_t>(FreshHasher().salt)) {
  for (const Item& item : log_.take_pinned(ItemKind::kNotes)) notes_ = item.as<Notes>();
  const std::vector<Item> heads = log_.take_pinned(ItemKind::kStream);
  streams_.resize(std::ranges::count_if(heads, [](const Item& item) { return item.id.low != kEveryPayee; }));
  const auto is_lost = [&](std::uint64_t payee) { return payee >= streams_.size(); };
  if (std::ranges::any_of(
          heads, [&](const Item& item) { return item.id.low != kEveryPayee && is_lost(item.id.low); }) ||
      !records_
           .select([&](const PaymentRecord& record) { return record.sale && is_lost(record.sale->payee); })
           .empty())
    throw DiskError(
        "an events-* file is missing. Removing the others lets the node start, and shops are then told of a "
        "gap");
  for (const Item& item : heads) {
    const auto payee = static_cast<PayeeNumber>(item.id.low);
    stream_of(payee) = {item.as<StreamHead>()};
    if (payee != kEveryPayee) numbers_.insert(key_of(payee), payee);
  }
}

std::optional<PayeeNumber> EventLog::find(const Recipient& key) const {
  const PayeeNumber* found = numbers_.find(key);
  return found != nullptr ? std::optional(*found) : std::nullopt;
}

void EventLog::touch(PayeeNumber payee) {
  if (!std::exchange(stream_of(payee).unwritten, true)) unwritten_.push_back(payee);
}

PayeeNumber EventLog::add_payee(const Recipient& key, Cursor dropped) {
  const auto payee = static_cast<PayeeNumber>(streams_.size());
  streams_.push_back({{key, dropped.seq, gaps_.last, dropped.seq, dropped.run}, {UINT32_MAX, 0}});
  numbers_.insert(key, payee);
  touch(payee);
  return payee;
}

EventLog::StreamHead EventLog::less_deleted_gaps(StreamHead stream) const {
  if (stream.gaps >= gaps_.dropped) return stream;
  stream.dropped = stream.last += gaps_.dropped - std::exchange(stream.gaps, gaps_.dropped);
  stream.dropped_run = gaps_.dropped_run;
  stream.dropped_bytes = stream.bytes;
  return stream;
}

void EventLog::append(PayeeNumber payee, const LoggedEvent& logged) {
  Stream& stream = stream_of(payee);
  const Bytes value = encode_event(logged, stream.bytes);
  log_.put({.id = {payee, ++stream.last}, .kind = ItemKind::kEvent, .pinned = false}, value);
  stream.bytes += size_on_disk(value);
  touch(payee);
}

std::optional<LoggedEvent> EventLog::copy_of_gap(std::uint64_t seq) {
  copied_gaps_.erase(copied_gaps_.begin(), copied_gaps_.upper_bound(gaps_.dropped));
  if (!copied_gaps_.contains(seq)) {
    const auto item = log_.get(ItemKind::kEvent, {kEveryPayee, seq});
    if (!item) return std::nullopt;
    const LoggedEvent gap = decode_event(chain_, *item, kEveryPayee, seq);
    copied_gaps_[seq] = {gap.cursor.run, gap.at_ms, gap.event.height, gap.event.count};
  }
  const auto [run, at_ms, height, count] = copied_gaps_[seq];
  LoggedEvent copy{{run}, at_ms, {.type = EventType::kGap, .height = height, .count = count}};
  std::ranges::copy(bytes_of(seq), copy.event.id.bytes.begin());
  return copy;
}

void EventLog::complete_gap(Event& gap) const {
  const auto seq = load<std::uint64_t>(std::exchange(gap.id, {}).bytes, 0);
  if (const auto item = seq > gaps_.dropped ? log_.get(ItemKind::kEvent, {kEveryPayee, seq}) : std::nullopt)
    gap.others = decode_event(chain_, *item, kEveryPayee, seq).event.others;
}

void EventLog::add(const Event& event, std::int64_t at_ms, std::optional<std::uint32_t> run) {
  if (event.payee != kEveryPayee) {
    StreamHead& stream = streams_[event.payee];
    for (stream = less_deleted_gaps(stream); stream.gaps < gaps_.last; ++stream.gaps) {
      if (const auto copy = copy_of_gap(stream.gaps + 1)) append(event.payee, *copy);
    }
  }
  append(event.payee, {{run.value_or(run_)}, at_ms, event});
}

void EventLog::set_notes(const Notes& notes, bool at_once) {
  notes_.looked_through = notes.looked_through;
  notes_unwritten_ |= std::exchange(notes_, notes) != notes;
  if (at_once) log_.put({.kind = ItemKind::kNotes}, bytes_of(notes_));
}

bool EventLog::seal() {
  records_.put_sales();
  for (const PayeeNumber payee : std::exchange(unwritten_, {})) {
    Stream& stream = stream_of(payee);
    log_.put({.id = {payee}, .kind = ItemKind::kStream}, bytes_of<StreamHead>(stream));
    stream.started_by = std::min(stream.started_by, log_.end());
    stream.unwritten = false;
  }
  if (std::exchange(notes_unwritten_, false) || log_.has_unsealed())
    log_.put({.kind = ItemKind::kNotes}, bytes_of(notes_));
  return log_.seal();
}

bool EventLog::is_too_large(const Horizon& horizon) const {
  std::size_t allowed = kept_bytes_ + kBytesPerPinnedItem * (streams_.size() + records_.active_sales());
  std::size_t taken = 0;
  for (const auto& [number, file] : log_.files()) {
    taken += std::max<std::size_t>(file.bytes + file.index.size() * sizeof(KeyedLog::Entry),
                                   kept_bytes_ / kMostSmallFiles);
    if (horizon.keeps(file.expiry, file.height)) allowed += kBytesPerConfirmedSale * file.lasting;
  }
  return taken > allowed;
}

// Each round can only raise it, so stopping early is safe.
std::size_t EventLog::fair_share() const {
  constexpr int kMostRounds = 8;
  std::size_t share = 0;
  for (int round = 0; round < kMostRounds; ++round) {
    std::size_t left = kept_bytes_ / 2;
    std::size_t wanting = 0;
    const auto count = [&](const Stream& stream) {
      const std::size_t need = stream.bytes - stream.dropped_bytes;
      need <= share ? left -= need : ++wanting;
    };
    count(gaps_);
    std::ranges::for_each(streams_, count);
    if (wanting == 0 || left / wanting == share) break;
    share = left / wanting;
  }
  return share;
}

void EventLog::carry_or_drop(const Item& item, const Horizon& horizon) {
  const auto payee = static_cast<PayeeNumber>(item.id.low);
  if (item.kind == ItemKind::kStream) {
    touch(payee);
  } else if (item.kind == ItemKind::kEvent) {
    Stream& stream = stream_of(payee);
    const auto head = item.as<EventHead>();
    if (item.id.high <= stream.dropped) return;
    const ItemHead& item_head = item;
    if (stream.bytes - head.bytes_before <= share_) return void(log_.put(item_head, item.value));
    // A stream has no holes, so all before it go too.
    stream.dropped = item.id.high;
    stream.dropped_run = head.run;
    stream.dropped_bytes = head.bytes_before + size_on_disk(item.value);
    touch(payee);
  } else if (item.kind == ItemKind::kSale) {
    const bool matters =
        records_.active(item.id) != nullptr || (!item.pinned && horizon.keeps(item.expiry, item.height));
    const auto record = matters ? records_.find(item.id, item.expiry) : std::nullopt;
    if (record && record->sale) return records_.carry(*record);
    if (!item.pinned) notes_.forgotten_through = std::max(notes_.forgotten_through, item.expiry);
  }
}

bool EventLog::clean(const Horizon& horizon) {
  if (log_.files().size() <= 2) return false;
  const auto& [oldest, summed] = *log_.files().begin();
  if (to_clean_.empty()) {
    if (!log_.is_synced_up_to({oldest, summed.bytes}) || !is_too_large(horizon)) return false;
    to_clean_ = log_.places_in(oldest);
    share_ = fair_share();
  }
  for (std::size_t done = 0; done < kItemsCleanedAtOnce && !to_clean_.empty(); ++done, to_clean_.pop_back()) {
    if (const auto item = log_.read(to_clean_.back())) carry_or_drop(*item, horizon);
  }
  if (!to_clean_.empty()) return true;
  log_.remove(oldest);
  notes_unwritten_ = true;
  return true;
}

std::uint64_t EventLog::last_seq(PayeeNumber payee) const {
  return streams_[payee].last + gaps_.last - streams_[payee].gaps;
}

std::optional<Item> EventLog::item_at(PayeeNumber payee, const StreamHead& stream, std::uint64_t seq) const {
  return log_.get(ItemKind::kEvent, seq <= stream.last
                                        ? Fingerprint{payee, seq}
                                        : Fingerprint{kEveryPayee, stream.gaps + seq - stream.last});
}

EventPage EventLog::page(PayeeNumber payee, Cursor after, std::size_t limit) const {
  const StreamHead stream = less_deleted_gaps(streams_[payee]);
  const Cursor dropped = shown(payee, {static_cast<std::uint32_t>(stream.dropped_run), stream.dropped});
  const auto is_known = [&] {
    const auto item = after.seq <= last_seq(payee) ? item_at(payee, stream, after.seq) : std::nullopt;
    return item && shown(payee, {item->as<EventHead>().run, after.seq}) == after;
  };
  EventPage page{.start = after};
  if (after.seq < dropped.seq) {
    page = {EventPage::Gap::kTooOld, dropped};
  } else if (after.seq == dropped.seq ? after != dropped : !is_known()) {
    if (log_.has_failed()) return page;
    page = {EventPage::Gap::kUnknownCursor, dropped};
  }
  for (std::uint64_t seq = page.start.seq + 1; seq <= last_seq(payee); ++seq) {
    const auto item = item_at(payee, stream, seq);
    if (!item || !log_.is_synced(item->place)) break;
    page.more = page.events.size() == limit;
    if (page.more) break;
    LoggedEvent& logged = page.events.emplace_back(decode_event(chain_, *item, payee, seq));
    logged.cursor = shown(payee, logged.cursor);
    if (logged.event.type == EventType::kGap) complete_gap(logged.event);
  }
  return page;
}

}  // namespace larkspur::store
