#include "store/events/event_log.hpp"

#include "store/ledger/record_codec.hpp"

namespace larkspur::store {
namespace {

constexpr std::size_t kItemsCleanedAtOnce = 512;
// Well above what a stream's, a usual open sale's or a key's item takes, so that those are seldom copied.
constexpr std::size_t kBytesPerPinnedItem = 384;
constexpr std::size_t kBytesPerKey = 160;
// A file counts as at least this part of `kept_bytes`, or each restart would add one for good.
constexpr std::size_t kMostSmallFiles = 64;

// An event is this, and then those of its trail, payment, height, count, hash and others that it has.
struct EventHead {
  TxId id;  // or a `Signpost`, if it is a gap
  std::int64_t at_ms = 0;
  std::uint64_t bytes_before = 0;  // in its stream
  std::uint32_t run = 0;
  EventType type = EventType::kStart;
  bool has_trail = false;  // unless only a key's own stream shows it
  bool awaited = false;
  std::uint8_t unused = 0;
};

// All zeros in a gap itself.
struct Signpost {
  std::uint64_t gap = 0;  // its `seq` among the gaps
  // The last of the gaps that follow each other here. With 0, this also has its gap's height and count.
  std::uint64_t last = 0;
  std::uint32_t last_run = 0;
  std::array<std::uint8_t, 12> unused{};
};

Signpost signpost_in(const EventHead& head) {
  return head.type == EventType::kGap ? std::bit_cast<Signpost>(head.id) : Signpost{};
}

bool has_height(EventType type) {
  return type == EventType::kConfirmed || type == EventType::kGap || type == EventType::kLateKey;
}

void transfer_trail(auto& archive, auto& logged) {
  archive.copy(logged.reached);
  if (logged.event.type == EventType::kGap) return;
  archive.copy(logged.event.previous);
  archive.copy(logged.event.payee);
}

Bytes encode_event(const LoggedEvent& logged, std::uint64_t bytes_before, bool has_trail) {
  const Event& event = logged.event;
  codec::Writer value;
  value.copy(EventHead{event.id, logged.at_ms, bytes_before, logged.cursor.run, event.type, has_trail,
                       event.awaited});
  if (has_trail) transfer_trail(value, logged);
  if (event.payment) value.append(event.payment->bytes());
  if (has_height(event.type)) value.copy(event.height);
  if (event.type == EventType::kGap) value.copy(event.count);
  if (event.hash) value.copy(*event.hash);
  for (const TxId& other : event.others) value.copy(other);
  return std::move(value.bytes);
}

// As a shop sees it, which no other stream's cursor equals.
Cursor shown(StreamNumber stream, std::uint64_t run, std::uint64_t seq) {
  return seq == 0 ? Cursor{} : Cursor{static_cast<std::uint32_t>(run) + stream, seq};
}

LoggedEvent decode_event(const Chain& chain, const Item& item, StreamNumber stream, std::uint64_t seq) {
  const auto head = item.as<EventHead>();
  codec::Reader fields{ByteView(item.value).subspan(sizeof head)};
  const ByteView& rest = fields.rest;
  LoggedEvent logged{shown(stream, head.run, seq), head.at_ms, {.type = head.type, .stream = stream}};
  Event& event = logged.event;
  event.awaited = head.awaited;
  if (head.has_trail) transfer_trail(fields, logged);
  if (event.type != EventType::kGap) event.id = head.id;
  if (event.type == EventType::kSeen) event.payment.emplace(chain, Bytes(rest.begin(), rest.end()));
  if (has_height(event.type)) fields.copy(event.height);
  if (event.type == EventType::kGap) fields.copy(event.count);
  if (event.type == EventType::kConfirmed && !rest.empty()) fields.copy(event.hash.emplace());
  while (!event.payment && rest.size() >= sizeof(TxId)) fields.copy(event.others.emplace_back());
  return logged;
}

std::size_t size_on_disk(const Bytes& value) {
  return RecordFile::kRecordOverhead + sizeof(ItemHead) + value.size() + sizeof(KeyedLog::Entry);
}

std::uint64_t bytes_from(const KeyedLog& log, std::uint64_t first_file) {
  std::uint64_t bytes = 0;
  for (const auto& [number, file] : log.files()) bytes += number >= first_file ? file.bytes : 0;
  return bytes;
}

}  // namespace

EventLog::EventLog(const Chain& chain, PaymentRecords& records, std::size_t kept_bytes)
    : chain_(chain),
      records_(records),
      log_(records.shop_log()),
      kept_bytes_(kept_bytes),
      run_(static_cast<std::uint32_t>(FreshHasher().salt)) {
  for (const Item& item : log_.take_pinned(ItemKind::kNotes)) notes_ = item.as_padded<Notes>();
  const std::vector<Item> heads = log_.take_pinned(ItemKind::kStream);
  const std::vector<Item> lists = log_.take_pinned(ItemKind::kKeys);
  streams_.resize(std::ranges::count_if(heads, [](const Item& item) { return item.id.low != kEveryStream; }));
  const auto is_lost = [&](std::uint64_t stream) {
    return stream != kEveryStream && stream >= streams_.size();
  };
  const auto has_lost_stream = [&](const PaymentRecord& record) {
    return record.sale && std::ranges::any_of(record.sale->tellings, is_lost, &Telling::stream);
  };
  if (std::ranges::any_of(heads, [&](const Item& item) { return is_lost(item.id.low); }) ||
      std::ranges::any_of(lists, is_lost, FollowedKeys::stream_of) ||
      !records_.select(has_lost_stream).empty() ||
      (notes_.oldest_file != 0 && log_.files().begin()->first > notes_.oldest_file))
    throw DamagedLog("an events-* file is missing");
  if (notes_.bytes_before != 0 && bytes_from(log_, notes_.oldest_file) <= notes_.bytes_before)
    throw DamagedLog("an events-* file has been put back to an older copy, and a later one has not");
  for (const Item& item : heads) {
    const auto number = static_cast<StreamNumber>(item.id.low);
    stream_of(number) = {item.as_padded<StreamHead>()};
    if (number != kEveryStream) index(number);
  }
  for (const Item& list : lists) {
    if (head(FollowedKeys::stream_of(list)).kind == StreamHead::Kind::kWatch) keys_.play(list);
  }
}

Recipient EventLog::hash_of_name(std::string_view name) {
  return TxId::of(Bytes(name.begin(), name.end())).bytes;
}

void EventLog::index(StreamNumber number) {
  const StreamHead& stream = head(number);
  if (stream.kind == StreamHead::Kind::kOfKey) keys_.add_own_stream(number, stream.key);
  if (stream.kind == StreamHead::Kind::kWatch) watches_[stream.key] = number;
}

std::optional<StreamNumber> EventLog::stream_of_key(const Recipient& key) const {
  std::optional<StreamNumber> found;
  keys_.visit_streams(key, [&](StreamNumber number) {
    if (head(number).kind == StreamHead::Kind::kOfKey) found = number;
  });
  return found;
}

std::optional<StreamNumber> EventLog::find_watch(std::string_view name) const {
  const auto found = watches_.find(hash_of_name(name));
  return found != watches_.end() ? std::optional(found->second) : std::nullopt;
}

EventLog::Stream& EventLog::touch(StreamNumber number) {
  Stream& stream = stream_of(number);
  if (!std::exchange(stream.unwritten, true)) unwritten_.push_back(number);
  return stream;
}

void EventLog::put_head(StreamNumber number) {
  log_.put({.id = {number}, .kind = ItemKind::kStream}, bytes_of<StreamHead>(stream_of(number)));
}

StreamNumber EventLog::add_stream(StreamHead head) {
  const auto number = static_cast<StreamNumber>(streams_.size());
  head.gaps = gaps_.last;
  streams_.push_back({head, {UINT32_MAX, 0}});
  index(number);
  touch(number);
  return number;
}

StreamNumber EventLog::add_payee(const Recipient& key, Cursor dropped) {
  return add_stream({.key = key, .last = dropped.seq, .dropped = dropped.seq, .dropped_run = dropped.run});
}

StreamNumber EventLog::add_watch(const Recipient& name) {
  return add_stream({.key = name, .began_at = notes_.reached, .kind = StreamHead::Kind::kWatch});
}

void EventLog::note_search(StreamNumber watch, bool goes_on, std::uint64_t blind_through,
                           Minute expired_through) {
  Stream& stream = touch(watch);
  stream.searching = goes_on;
  stream.keys_began_at = std::max(stream.keys_began_at, blind_through);
  stream.keys_began_after = std::max(stream.keys_began_after, expired_through);
}

void EventLog::end_watch(StreamNumber watch) {
  Stream& stream = streams_[watch];
  stream.kind = StreamHead::Kind::kEnded;
  stream.dropped = stream.last;
  stream.dropped_bytes = stream.bytes;
  put_head(watch);
  watches_.erase(stream.key);
  keys_.remove_all(watch);
}

void EventLog::put(StreamNumber number, const LoggedEvent& logged) {
  Stream& stream = touch(number);
  const Bytes value =
      encode_event(logged, stream.bytes, number == kEveryStream || stream.kind == StreamHead::Kind::kWatch);
  log_.put({.id = {number, logged.cursor.seq}, .kind = ItemKind::kEvent, .pinned = false}, value);
  stream.bytes += size_on_disk(value);
}

std::uint32_t EventLog::run_of_gap(std::uint64_t gap, std::uint64_t run, StreamNumber stream) const {
  return static_cast<std::uint32_t>(run) - (gap <= gaps_.gaps ? stream : 0);
}

void EventLog::put_signposts(StreamNumber number) {
  if (last_gap_.seq != gaps_.last) {
    const auto item = log_.get(ItemKind::kEvent, {kEveryStream, gaps_.last});
    last_gap_ = shown(0, item ? item->as<EventHead>().run : gaps_.dropped_run, gaps_.last);
  }
  Stream& stream = streams_[number];
  const std::uint64_t last = last_seq(number);
  for (std::uint64_t seq = stream.last + 1; seq <= last; seq += seq & -seq) {
    const Signpost post{stream.gaps + seq - stream.last, last, run_of_gap(gaps_.last, last_gap_.run, number)};
    put(number,
        {.cursor = {.seq = seq}, .event = {.type = EventType::kGap, .id = std::bit_cast<TxId>(post)}});
  }
  stream.last = last;
  stream.gaps = gaps_.last;
}

std::uint64_t EventLog::add(const Event& event, std::int64_t at_ms, std::optional<std::uint32_t> run) {
  Stream& stream = stream_of(event.stream);
  if (stream.kind == StreamHead::Kind::kEnded) return stream.last;
  if (event.stream != kEveryStream && stream.gaps < gaps_.last) put_signposts(event.stream);
  put(event.stream, {{run.value_or(run_), ++stream.last}, at_ms, event, notes_.reached});
  return stream.last;
}

void EventLog::set_notes(const Notes& notes, bool at_once) {
  notes_.looked_through = notes.looked_through;
  notes_unwritten_ |= std::exchange(notes_, notes) != notes;
  if (at_once) log_.put({.kind = ItemKind::kNotes}, bytes_of(notes_));
}

bool EventLog::seal() {
  records_.put_sales();
  for (const StreamNumber number : std::exchange(unwritten_, {})) {
    put_head(number);
    Stream& stream = stream_of(number);
    stream.started_by = std::min(stream.started_by, log_.end());
    stream.unwritten = false;
  }
  if (!log_.files().empty()) notes_.oldest_file = log_.files().begin()->first;
  notes_.bytes_before = bytes_from(log_, notes_.oldest_file);
  if (std::exchange(notes_unwritten_, false) || log_.has_unsealed())
    log_.put({.kind = ItemKind::kNotes}, bytes_of(notes_));
  return log_.seal();
}

bool EventLog::is_too_large(const Horizon& horizon) const {
  std::size_t allowed = kept_bytes_ + kBytesPerPinnedItem * (streams_.size() + records_.active_sales()) +
                        kBytesPerKey * keys_.size();
  std::size_t taken = 0;
  for (const auto& [number, file] : log_.files()) {
    taken += std::max<std::size_t>(file.bytes + file.index.size() * sizeof(KeyedLog::Entry),
                                   kept_bytes_ / kMostSmallFiles);
    if (horizon.keeps(file.expiry, file.height)) allowed += kBytesPerConfirmedSale * file.lasting;
  }
  for (const auto& [number, bytes] : carried_) allowed += 2 * bytes;
  return taken > allowed;
}

// Each round raises it, and leaves fewer streams wanting.
std::size_t EventLog::fair_share() const {
  std::size_t share = 0;
  while (true) {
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

void EventLog::carry_or_drop_event(const Item& item) {
  const auto number = static_cast<StreamNumber>(item.id.low);
  const std::uint64_t seq = item.id.high;
  Stream& stream = stream_of(number);
  const auto head = item.as<EventHead>();
  if (seq <= stream.dropped) return;
  const ItemHead& item_head = item;
  if (stream.bytes - head.bytes_before <= share_) return void(log_.put(item_head, item.value));
  if (number == kEveryStream) {
    LoggedEvent gap = decode_event(chain_, item, 0, seq);
    gap.event.others.clear();
    const Bytes bare = encode_event(gap, head.bytes_before, /*has_trail=*/true);
    if ((stream.last - seq) * size_on_disk(bare) < kept_bytes_ / 8) return void(log_.put(item_head, bare));
  }
  // All before it go too, and so do the gaps that it leads to.
  const Signpost post = signpost_in(head);
  stream.dropped = std::max(seq, post.last);
  stream.dropped_run = post.last != 0 ? post.last_run : head.run;
  stream.dropped_bytes = head.bytes_before + size_on_disk(item.value);
  touch(number);
}

void EventLog::carry_sale(const Item& item, const PaymentRecord& record) {
  if (const auto last = log_.get(ItemKind::kSale, item.id, item.expiry); last && last->place != item.place)
    return;
  records_.carry(record);
  if (size_on_disk(item.value) > kBytesPerPinnedItem * 2 / 3)
    carried_[log_.end().file] += size_on_disk(item.value);
}

void EventLog::carry_or_drop(const Item& item, const Horizon& horizon) {
  if (item.kind == ItemKind::kStream) {
    touch(static_cast<StreamNumber>(item.id.low));
  } else if (item.kind == ItemKind::kKeys) {
    keys_.carry(item);
  } else if (item.kind == ItemKind::kEvent) {
    carry_or_drop_event(item);
  } else if (item.kind == ItemKind::kSale) {
    const bool matters =
        records_.active(item.id) != nullptr || (!item.pinned && horizon.keeps(item.expiry, item.height));
    const auto record = matters ? records_.find(item.id, item.expiry) : std::nullopt;
    if (record && record->sale) return carry_sale(item, *record);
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
  if (!log_.has_room()) return false;
  for (std::size_t done = 0; done < kItemsCleanedAtOnce && !to_clean_.empty(); ++done, to_clean_.pop_back()) {
    if (const auto item = log_.read(to_clean_.back())) carry_or_drop(*item, horizon);
  }
  if (!to_clean_.empty()) return true;
  carried_.erase(oldest);
  log_.remove(oldest);
  notes_unwritten_ = true;
  return true;
}

std::uint64_t EventLog::last_seq(StreamNumber stream) const {
  return head(stream).last + gaps_.last - head(stream).gaps;
}

tl::expected<Item, Cursor> EventLog::item_at(StreamNumber number, std::uint64_t seq) const {
  const StreamHead& stream = head(number);
  if (seq <= stream.dropped) return tl::unexpected(shown(number, stream.dropped_run, stream.dropped));
  std::uint64_t posted_at = stream.last + 1;
  Signpost post{stream.gaps + 1, UINT64_MAX};
  if (seq <= stream.last) {
    auto item = log_.get(ItemKind::kEvent, {number, posted_at = seq});
    while (!item && !log_.has_failed() && (posted_at &= posted_at - 1) > stream.dropped)
      item = log_.get(ItemKind::kEvent, {number, posted_at});
    if (!item) return tl::unexpected(Cursor{});
    post = signpost_in(item->as<EventHead>());
    if (seq > std::max(posted_at, post.last)) return tl::unexpected(Cursor{});
    if (post.last == 0 && post.gap <= gaps_.dropped) return std::move(*item);
  }
  const std::uint64_t gap = post.gap + seq - posted_at;
  if (gap <= gaps_.dropped) {
    const std::uint64_t through = seq + gaps_.dropped - gap;
    return tl::unexpected(through <= post.last
                              ? shown(number, run_of_gap(gaps_.dropped, gaps_.dropped_run, number), through)
                              : shown(number, post.last_run, post.last));
  }
  auto item = log_.get(ItemKind::kEvent, {kEveryStream, gap});
  if (!item) return tl::unexpected(Cursor{});
  const std::uint32_t run = run_of_gap(gap, item->as<EventHead>().run, number);
  std::memcpy(&item->value[offsetof(EventHead, run)], &run, sizeof run);
  return std::move(*item);
}

tl::expected<LoggedEvent, Cursor> EventLog::at(StreamNumber stream, std::uint64_t seq) const {
  return item_at(stream, seq).map([&](const Item& item) { return decode_event(chain_, item, stream, seq); });
}

EventPage EventLog::page(StreamNumber stream, Cursor after, std::size_t limit) const {
  const auto is_known = [&] {
    const auto item = item_at(stream, after.seq);
    return item ? shown(stream, item->as<EventHead>().run, after.seq) == after
                : item.error() == after || item.error().seq > after.seq;
  };
  EventPage page{.start = after};
  if (after.seq > last_seq(stream) || !is_known()) {
    if (log_.has_failed()) return page;
    page = {EventPage::Gap::kUnknownCursor, item_at(stream, 0).error()};
  }
  for (std::uint64_t seq = page.start.seq + 1; seq <= last_seq(stream); ++seq) {
    const auto item = item_at(stream, seq);
    if (item ? !log_.is_synced(item->place) : item.error().seq < seq) break;
    if (!item && page.events.empty()) {
      page = {std::max(page.gap, EventPage::Gap::kTooOld), item.error()};
      seq = page.start.seq;
      continue;
    }
    page.more = !item || page.events.size() == limit;
    if (page.more) break;
    page.events.push_back(decode_event(chain_, *item, stream, seq));
  }
  return page;
}

}  // namespace larkspur::store
