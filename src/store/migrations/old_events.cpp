#include "store/migrations/old_events.hpp"

#include "store/disk/numbered_name.hpp"
#include "store/migrations/old_shop_log.hpp"

namespace larkspur::store {
namespace {

constexpr NumberedName kOldEventFiles{"events-"};

// A record is one of these bytes, and then `OldStream`s, `SaleOfFormat1`s, an event, `OldSale`s, the notes,
// or an `OldCarriedHead` and an event's whole record.
enum class OldEventRecord : std::uint8_t { kStreams, kSalesOfFormat1, kEvent, kSales, kNotes, kCarried };

struct OldStream {
  Recipient key{};
  std::uint64_t seq = 0;  // of its last event in earlier files
  std::uint64_t run = 0;
};

struct SaleOfFormat1 {
  TxId id;
  std::uint64_t rival = 0;
  std::uint64_t height = 0;
  Minute expiry = 0;
  std::uint16_t payee = 0;
  std::uint16_t told = 0;
};

struct OldCarriedHead {
  std::uint64_t seq = 0;
  std::uint32_t previous_run = 0;
  std::uint32_t payee = 0;
};

// An event is this, and then those of its payment, height, count, hash and others that it has.
struct OldEventHead {
  TxId id;
  std::int64_t at_ms = 0;
  std::uint32_t run = 0;
  std::uint16_t payee = 0;
  std::uint16_t type = 0;
};

static_assert(sizeof(OldSale) == 104 && sizeof(SaleOfFormat1) == 56 && sizeof(OldEventNotes) == 104);

Damage senseless_event() { return {"an events-* file", "it has a record that makes no sense"}; }

template <typename T>
T take_old(ByteView& record) {
  if (record.size() < sizeof(T)) throw senseless_event();
  return load<T>(std::exchange(record, record.subspan(sizeof(T))), 0);
}

// The cursor has only its `run`.
LoggedEvent read_old_event(const Chain& chain, ByteView rest) {
  using enum EventType;
  const auto head = take_old<OldEventHead>(rest);
  if (head.type > static_cast<std::uint16_t>(kGap)) throw senseless_event();
  const auto type = static_cast<EventType>(head.type);
  Event event{.type = type, .stream = type == kGap ? kEveryStream : head.payee, .id = head.id};
  if (type == kSeen) {
    if (!event.payment.emplace(chain, Bytes(rest.begin(), rest.end())).readable()) throw senseless_event();
    rest = {};
  }
  if (type == kConfirmed || type == kGap || ((type == kReplaced || type == kExpired) && !rest.empty()))
    event.height = take_old<std::uint64_t>(rest);
  if (type == kGap) event.count = take_old<std::uint64_t>(rest);
  if (type == kConfirmed && !rest.empty()) event.hash = take_old<BlockHash>(rest);
  while (!rest.empty()) event.others.push_back(take_old<TxId>(rest));
  if (type == kConflict && event.others.empty()) throw senseless_event();
  return {{.run = head.run}, head.at_ms, std::move(event)};
}

Told told_after(EventType type) {
  if (type == EventType::kCovered) return Told::kCovered;
  if (type == EventType::kConfirmed) return Told::kConfirmed;
  if (type == EventType::kReplaced) return Told::kReplaced;
  return type == EventType::kExpired ? Told::kExpired : Told::kOpen;
}

}  // namespace

// Only the newest run of consecutive files counts. A crash may have left others.
OldEvents::OldEvents(const Migration& migration) : migration_(migration) {
  std::set<std::uint64_t> numbers;
  for (const std::string& name : migration.folder.list()) {
    const auto number = kOldEventFiles.number_in(name);
    if (number && *number <= UINT32_MAX && name == kOldEventFiles.of(*number)) numbers.insert(*number);
  }
  for (const std::uint64_t number : own_among(migration.folder, kOldEventFiles, numbers))
    files_.insert(static_cast<std::uint32_t>(number));
  while (!files_.empty() && *files_.rbegin() - *files_.begin() >= files_.size()) files_.erase(files_.begin());
  if (files_.empty()) return;
  // This is a backup that was unpacked over its own upgrade.
  for (const std::string& name : old_shop_log_files(migration.folder)) {
    if (!kOldEventFiles.number_in(name) && is_record_file(migration.folder, name))
      migration.folder.remove(name);
  }
}

void OldEvents::read_files(const std::function<void(std::uint32_t, std::size_t, ByteView)>& visit) {
  for (const std::uint32_t file : files_) {
    RecordFile::recover(migration_.folder, kOldEventFiles.of(file),
                        [&](std::size_t offset, ByteView record) { visit(file, offset, record); });
  }
}

std::map<OldEvents::Place, OldEvents::Carried> OldEvents::find_carried() {
  std::map<Place, Carried> carried;
  read_files([&](std::uint32_t file, std::size_t offset, ByteView record) {
    const auto size = static_cast<std::uint32_t>(record.size());
    if (take_old<OldEventRecord>(record) != OldEventRecord::kCarried) return;
    const auto head = take_old<OldCarriedHead>(record);
    carried[{head.payee, head.seq}] = {file, static_cast<std::uint32_t>(offset), size, head.previous_run};
  });
  return carried;
}

void OldEvents::copy_to(ShopImport& into, const std::function<void(const Event&)>& added) try {
  into_ = &into;
  log_ = &into.log();
  added_ = added;
  const std::map<Place, Carried> carried = find_carried();
  read_files([&](std::uint32_t file, std::size_t offset, ByteView record) {
    using enum OldEventRecord;
    ByteView rest = record;
    const auto kind = take_old<OldEventRecord>(rest);
    if ((kind == kStreams) != (offset == RecordFile::kHeaderSize) || kind > kCarried) throw senseless_event();
    if (kind == kStreams) {
      file == *files_.begin() ? start_streams(rest, carried) : check_streams(rest);
      if (migration_.from == 1) sales_before_checkpoint_.swap(sales_);
      sales_.clear();
    } else if (kind == kSales || kind == kSalesOfFormat1) {
      restore_sales(record);
    } else if (kind == kNotes) {
      Bytes padded(rest.begin(), rest.end());
      padded.resize(sizeof(OldEventNotes));
      notes_ = load<OldEventNotes>(padded, 0);
    } else if (kind == kEvent) {
      const LoggedEvent logged = read_old_event(migration_.chain, rest);
      if (logged.event.type == EventType::kStart) log_->add_stream({.name = logged.event.id.bytes});
      note(logged);
      copy(logged);
    }
  });
  sales_before_checkpoint_ = Sales();
} catch (const Damage& damage) {
  throw DiskError(std::string(damage.what()) +
                  ". Removing every events-* file lets the node start, and shops are then told of a gap");
}

// Each stream reaches back as far as its carried events have no hole.
void OldEvents::start_streams(ByteView streams, const std::map<Place, Carried>& carried) {
  std::map<std::uint32_t, std::unique_ptr<File>> open_files;
  for (StreamNumber payee = 0; !streams.empty(); ++payee) {
    const auto stream = take_old<OldStream>(streams);
    Cursor dropped{static_cast<std::uint32_t>(stream.run), stream.seq};
    while (dropped.seq > 0 && carried.contains({payee, dropped.seq}))
      dropped = {carried.at({payee, dropped.seq}).previous_run, dropped.seq - 1};
    log_->add_stream({.name = stream.key, .last = dropped.seq, .dropped_run = new_run(dropped.run, payee)});
    for (std::uint64_t seq = dropped.seq + 1; seq <= stream.seq; ++seq) {
      const Carried& place = carried.at({payee, seq});
      const std::string name = kOldEventFiles.of(place.file);
      std::unique_ptr<File>& file = open_files[place.file];
      if (!file) file = migration_.folder.open(name);
      const Bytes record = RecordFile::read(*file, name, place.offset, place.size);
      ByteView rest = ByteView(record).subspan(1 + sizeof(OldCarriedHead));
      if (take_old<OldEventRecord>(rest) != OldEventRecord::kEvent) throw senseless_event();
      LoggedEvent logged = read_old_event(migration_.chain, rest);
      logged.event.stream = payee;  // even a gap was carried for one key alone
      copy(logged);
    }
  }
}

void OldEvents::check_streams(ByteView streams) {
  for (StreamNumber payee = 0; !streams.empty(); ++payee) {
    const auto stream = take_old<OldStream>(streams);
    if (payee >= log_->stream_count() || log_->last_seq(payee) != stream.seq)
      throw Damage("an events-* file", "the file before it is cut short");
  }
}

void OldEvents::restore_sales(ByteView record) {
  const bool is_short = take_old<OldEventRecord>(record) == OldEventRecord::kSalesOfFormat1;
  while (!record.empty()) {
    OldSale sale;
    if (is_short) {
      const auto old = take_old<SaleOfFormat1>(record);
      const auto known = sales_before_checkpoint_.find(old.id.fingerprint());
      if (known != sales_before_checkpoint_.end()) sale = known->second;
      sale = {old.id,     sale.sender, sale.conflict_key, sale.at_ms, old.rival,
              old.height, old.expiry,  old.payee,         old.told};
    } else {
      sale = take_old<OldSale>(record);
    }
    if (sale.payee >= log_->stream_count() || sale.told > static_cast<std::uint16_t>(Told::kExpired))
      throw senseless_event();
    sales_[sale.id.fingerprint()] = sale;
  }
}

std::uint32_t OldEvents::new_run(std::uint32_t run, StreamNumber payee) const {
  return migration_.from == 1 ? run - payee : run;
}

void OldEvents::copy(const LoggedEvent& logged) {
  const Event& event = logged.event;
  const bool is_for_all = event.stream == kEveryStream;
  if (!is_for_all && event.stream >= log_->stream_count()) throw senseless_event();
  into_->add(
      {{is_for_all ? logged.cursor.run : new_run(logged.cursor.run, event.stream)}, logged.at_ms, event});
  if (SharedGaps& gaps = log_->notes().gaps; is_for_all && migration_.from == 1)
    gaps.unshifted = gaps.head.last;
  added_(event);
}

void OldEvents::note(const LoggedEvent& logged) {
  const Event& event = logged.event;
  if (event.type == EventType::kStart || event.type == EventType::kGap) return;
  if (event.payment) {
    const Header& header = event.payment->header();
    sales_[event.id.fingerprint()] = {.id = event.id,
                                      .sender = header.sender,
                                      .conflict_key = header.conflict_key,
                                      .expiry = header.expiry,
                                      .payee = static_cast<std::uint16_t>(event.stream)};
  }
  const auto found = sales_.find(event.id.fingerprint());
  if (found == sales_.end()) return;
  OldSale& sale = found->second;
  if (event.type == EventType::kConflict) {
    sale.rival = event.others.back().fingerprint().low;
  } else {
    sale.told = static_cast<std::uint16_t>(told_after(event.type));
    sale.height = event.height;
    sale.at_ms = logged.at_ms;
  }
}

void OldEvents::remove_files() {
  for (const std::string& name : migration_.folder.list()) {
    const bool is_draft = name.ends_with(RecordFile::kDraftSuffix);
    if (kOldEventFiles.number_in(name) && (is_draft || is_record_file(migration_.folder, name)))
      migration_.folder.remove(name);
  }
}

}  // namespace larkspur::store
