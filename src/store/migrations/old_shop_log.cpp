#include "store/migrations/old_shop_log.hpp"

#include "store/disk/keyed_log.hpp"
#include "store/events/event_codec.hpp"
#include "store/ledger/block_rows.hpp"
#include "store/migrations/shop_import.hpp"

namespace larkspur::store {
namespace {

constexpr NumberedName kOldShopLogName{"events-", 10};

enum class OldShopItem : std::uint8_t { kNotes = 1, kSale = 3, kStream, kEvent, kKeys = 7 };

// Beside the stream's number, in the id of an item of keys.
constexpr std::uint64_t kListAdds = std::uint64_t{1} << 32;
constexpr std::uint64_t kIsKeyChange = std::uint64_t{1} << 33;

struct KeyedNotes {
  std::uint64_t snapshot = 0;
  std::uint64_t snapshot_mark = 0;
  std::uint64_t looked_through = 0;
  Minute logged_before = 0;
  Minute forgotten_through = 0;
  std::uint32_t had_ledger = 0;
  Minute unscanned_through = 0;
  std::uint64_t reached = 0;
  std::uint64_t oldest_file = 0;
  std::uint64_t reset_through = 0;
};

struct KeyedStream {
  Recipient name{};
  std::uint64_t last = 0;
  std::uint64_t gaps = 0;  // in the head of the gaps: as `SharedGaps::unshifted`
  std::uint64_t dropped = 0;
  std::uint64_t dropped_run = 0;
  std::array<std::uint64_t, 2> bytes{};
  std::uint64_t began_at = 0;
  std::uint64_t keys_began_at = 0;
  StreamHead::Kind kind = StreamHead::Kind::kOfKey;
  bool searching = false;
  std::array<std::uint8_t, 6> unused{};
};

struct KeyedEventHead {
  TxId id;  // or a `Signpost`, if it is a gap
  std::int64_t at_ms = 0;
  std::uint64_t bytes_before = 0;
  std::uint32_t run = 0;
  EventType type = EventType::kStart;
  bool has_trail = false;
  bool awaited = false;
  std::uint8_t unused = 0;
};

// All zeros in a gap itself.
struct Signpost {
  std::uint64_t gap = 0;   // its `seq` among the gaps
  std::uint64_t last = 0;  // of the gaps that follow each other here; with 0 it is a copy of its gap too
  std::uint32_t last_run = 0;
  std::array<std::uint8_t, 12> unused{};
};

// It has the first telling. If a watch needs more, all follow.
struct KeyedSale {
  static constexpr std::uint8_t kReplaced = 4, kConfirmed = 5;  // 0 is unspent, and the others are unknown

  TxId id;
  Sender sender{};
  std::uint64_t conflict_key = 0;
  std::uint64_t rival = 0;
  Minute confirmed_at = 0;
  StreamNumber stream = 0;
  std::uint8_t kind = 0;
  Told told = Told::kOpen;
  std::array<std::uint8_t, 2> unused{};
  std::uint32_t mark = 0;  // of the block that replaced it
};

struct KeyedTelling {
  StreamNumber stream = 0;
  Told told = Told::kOpen;
  std::array<std::uint8_t, 3> unused{};
  std::uint64_t rival = 0;
  std::uint64_t last = 0;
  std::uint64_t reached = 0;
  Recipient payee{};
};

Item item_in(ByteView record) {
  if (record.size() < sizeof(ItemHead))
    throw Damage("an events-* file", "it has an item that makes no sense");
  return {load<ItemHead>(record, 0), {}, Bytes(record.begin() + sizeof(ItemHead), record.end())};
}

class OldShopLog {
 public:
  explicit OldShopLog(const Migration& migration) : migration_(migration) {}

  void run(std::span<const std::string> names) {
    for (const std::string& name : names) read(name);
    if (notes_.oldest_file != 0 && files_.begin()->first > notes_.oldest_file) throw missing();
    std::ranges::sort(events_);
    copy_streams();
    copy_keys();
    copy_sales();
    for (const std::string& name : names) migration_.folder.remove(name);
    into_.finish(notes_.had_ledger != 0);
  }

 private:
  using EventPlace = std::tuple<StreamNumber, std::uint64_t, Place>;

  static Damage missing() { return {"an events-* file", "it is missing, or lacks what a later one needs"}; }

  void read(const std::string& name) {
    const auto number = static_cast<std::uint32_t>(kOldShopLogName.number_in(name).value());
    if (!files_.empty() && number != files_.rbegin()->first + 1) throw missing();
    const RecordFile::Remains remains = RecordFile::remains_of(migration_.folder, name);
    if (!remains.whole) throw Damage(name, "it lacks records that were synced");
    if (remains.corrected) RecordFile::correct(migration_.folder, name);
    files_[number] = nullptr;
    std::vector<Item> batch;
    for (std::size_t offset = RecordFile::kHeaderSize; const Bytes& record : remains.head) {
      Item& item = batch.emplace_back(item_in(record));
      item.place = {number, static_cast<std::uint32_t>(offset)};
      offset += RecordFile::kRecordOverhead + record.size();
      if (item.ends_batch == 0) continue;
      for (Item& each : std::exchange(batch, {})) take(std::move(each));
    }
  }

  // The last item under a key counts.
  void take(Item item) {
    const auto stream = static_cast<StreamNumber>(item.id.low);
    const auto kind = static_cast<OldShopItem>(item.kind);
    if (kind == OldShopItem::kNotes) notes_ = item.as_padded<KeyedNotes>();
    if (kind == OldShopItem::kStream) streams_[stream] = item.as_padded<KeyedStream>();
    if (kind == OldShopItem::kEvent) events_.emplace_back(stream, item.id.high, item.place);
    if (kind == OldShopItem::kKeys) key_lists_.push_back(item);
    if (kind == OldShopItem::kSale) sales_[item.id] = std::move(item);
  }

  Item event_at(StreamNumber stream, std::uint64_t seq) {
    const auto after = std::ranges::lower_bound(events_, EventPlace{stream, seq + 1, {}});
    if (after == events_.begin()) throw missing();
    const auto [found_stream, found_seq, place] = *std::prev(after);
    const std::string name = kOldShopLogName.of(place.file);
    std::unique_ptr<File>& file = files_.at(place.file);
    if (!file && ++opened_ % 16 == 0) std::ranges::for_each(files_, [](auto& each) { each.second.reset(); });
    if (!file) file = migration_.folder.open(name);
    const auto record = RecordFile::try_read(*file, name, place.offset);
    if (found_stream != stream || found_seq != seq || !record) throw missing();
    return item_in(*record);
  }

  void copy_events(StreamNumber stream, std::uint64_t last) {
    EventLog& log = into_.log();
    while (log.change(stream).last < last) {
      const std::uint64_t seq = log.change(stream).last + 1;
      const Item item = event_at(stream, seq);
      const auto head = item.as<KeyedEventHead>();
      const bool is_gap = head.type == EventType::kGap;
      if (const auto post = is_gap ? std::bit_cast<Signpost>(head.id) : Signpost{};
          post.last != 0 || post.gap > log.notes().gaps.head.dropped) {
        log.add_gaps(stream, {post.gap, static_cast<std::uint32_t>(std::max(post.last, seq) - seq + 1),
                              post.last != 0 ? post.last_run : head.run});
        continue;
      }
      LoggedEvent logged{
          {.run = head.run},
          head.at_ms,
          {.type = head.type, .stream = stream, .id = is_gap ? TxId{} : head.id, .awaited = head.awaited}};
      read_event_details(migration_.chain, ByteView(item.value).subspan(sizeof head), head.has_trail, logged);
      into_.add(logged);
    }
  }

  void copy_streams() {
    EventLog& log = into_.log();
    ShopNotes& notes = log.notes();
    notes.pool = {notes_.looked_through, notes_.logged_before, notes_.unscanned_through};
    notes.reached = notes_.reached;
    notes.skipped_below = std::min(notes_.snapshot, into_.ledger().height());
    notes.reset_through = notes_.reset_through;
    notes.rested_through = notes_.forgotten_through;
    const KeyedStream gaps = streams_[kEveryStream];
    streams_.erase(kEveryStream);
    const auto gaps_run = static_cast<std::uint32_t>(gaps.dropped_run);
    notes.gaps = {
        {.last = gaps.dropped, .dropped = gaps.dropped, .dropped_run = gaps_run}, gaps.gaps, gaps_run};
    copy_events(kEveryStream, gaps.last);
    for (const auto& [number, old] : streams_) {
      if (number != log.add_stream({.name = old.name,
                                    .last = old.dropped,
                                    .began_at = old.began_at,
                                    .keys_began_at = old.keys_began_at,
                                    .searching = old.searching ? 1U : 0U,
                                    .dropped_run = static_cast<std::uint32_t>(old.dropped_run),
                                    .kind = old.kind}))
        throw missing();
      if (!log.head(number).has_ended()) copy_events(number, old.last);
      log.change(number).gaps = old.gaps;
    }
  }

  void copy_keys() {
    for (const Item& list : std::exchange(key_lists_, {})) {
      const auto watch = static_cast<StreamNumber>(list.id.low);
      if (watch >= into_.log().stream_count()) throw missing();
      if (into_.log().head(watch).kind != StreamHead::Kind::kWatch) continue;
      if (list.id.low >= kIsKeyChange) {
        const auto change = list.as<KeyChange>();
        KeyChange& last = into_.log().change(watch).key_change;
        if (change.number > last.number) last = change;
        into_.keys().put(watch, change);
        continue;
      }
      std::vector<Recipient> keys;
      for (std::size_t at = 0; at + sizeof(Recipient) <= list.value.size(); at += sizeof(Recipient))
        keys.push_back(load<Recipient>(list.value, at));
      into_.keys().change(watch, std::move(keys), /*follows=*/list.id.low >= kListAdds);
    }
  }

  // The ledger's kept blocks come first. What they can't speak of stands.
  SaleVerdict verdict_of(const Item& item, const SaleVerdict& listed) const {
    using enum SaleVerdict::Kind;
    const auto old = item.as<KeyedSale>();
    const LedgerState& ledger = into_.ledger();
    const bool is_confirmed = old.kind == KeyedSale::kConfirmed;
    if (ledger.height() == 0 && item.height != 0) {
      // The chain's next snapshot lists those of the last hour, if they stand.
      return {is_confirmed && item.expiry + 60 < notes_.logged_before ? kConfirmed : kUnknown};
    }
    const bool is_old = ledger.height() == 0 || item.height < ledger.blocks.front().height;
    if (is_confirmed && is_old && (item.height != 0 || listed.kind != kConfirmed))
      return {kConfirmed, item.height};
    if (listed.kind != kUnspent) return listed;
    const KeptBlock* block = ledger.at(item.height);
    const bool stands = is_old || (block != nullptr && !is_confirmed &&
                                   (old.mark == 0 || old.mark == static_cast<std::uint32_t>(block->mark)));
    if (old.kind == KeyedSale::kReplaced && stands) return {kReplaced, item.height};
    return {old.kind == 0 && old.confirmed_at == 0 ? kUnspent : kUnknown};
  }

  void copy_sales() {
    boost::unordered_flat_map<Fingerprint, SaleVerdict, FreshHasher> listed;
    const auto note = [&](Fingerprint id, SaleVerdict verdict) {
      if (sales_.contains(id) && verdict.kind > listed[id].kind) listed[id] = verdict;
    };
    for (const KeptBlock& block : into_.ledger().with_contents()) {
      const BlockIds ids = read_ids(*into_.ledger().view, block);
      for (const Confirmation& one : ids.confirmed)
        note(one.id.fingerprint(), {SaleVerdict::Kind::kConfirmed, block.height});
      for (const FateRecord& one : ids.replaced) note(one.id, {SaleVerdict::Kind::kReplaced, block.height});
    }
    for (const auto& [id, item] : sales_) {
      const auto old = item.as<KeyedSale>();
      Sale sale{old.id, old.sender, old.conflict_key, item.expiry, {}, verdict_of(item, listed[id])};
      for (std::size_t at = sizeof old; at + sizeof(KeyedTelling) <= item.value.size();
           at += sizeof(KeyedTelling)) {
        const auto each = load<KeyedTelling>(item.value, at);
        sale.tellings.push_back({.stream = each.stream,
                                 .told = each.told,
                                 .rival = each.rival,
                                 .last = each.last,
                                 .reached = each.reached});
        if (each.payee != Recipient{}) sale.payee = each.payee;
      }
      if (sale.tellings.empty())
        sale.tellings = {{.stream = old.stream, .told = old.told, .rival = old.rival}};
      const StreamNumber first = sale.tellings.front().stream;
      if (first < into_.log().stream_count() && into_.log().head(first).kind == StreamHead::Kind::kOfKey)
        sale.payee = into_.log().head(first).name;
      const bool was_given_up = !item.pinned && old.kind != KeyedSale::kConfirmed && !sale.is_confirmed();
      into_.add(std::move(sale), /*rests=*/was_given_up);
    }
  }

  const Migration& migration_;
  ShopImport into_{migration_};
  std::map<std::uint32_t, std::unique_ptr<File>> files_;  // a few are open
  std::size_t opened_ = 0;
  KeyedNotes notes_;
  std::map<StreamNumber, KeyedStream> streams_;
  std::vector<EventPlace> events_;
  std::vector<Item> key_lists_;
  std::map<Fingerprint, Item> sales_;
};

}  // namespace

std::vector<std::string> old_shop_log_files(Folder& folder) {
  std::set<std::uint64_t> numbers;
  for (const std::string& name : folder.list()) {
    const std::uint64_t number = kOldShopLogName.number_in(name).value_or(0);
    // A backup may have been unpacked over its own upgrade.
    if (name == KeyCopy::kBeside && folder.open(name)->size() == 0) continue;
    if (number != 0 && number < UINT32_MAX &&
        (name == kOldShopLogName.of(number) || RecordFile::adopt_draft(folder, kOldShopLogName.of(number))))
      numbers.insert(number);
  }
  std::vector<std::string> names;
  for (const std::uint64_t number : own_among(folder, kOldShopLogName, numbers))
    names.push_back(kOldShopLogName.of(number));
  return names;
}

void import_old_shop_log(const Migration& migration) {
  const std::vector<std::string> names = old_shop_log_files(migration.folder);
  if (!names.empty()) OldShopLog(migration).run(names);
}

}  // namespace larkspur::store
