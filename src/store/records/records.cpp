#include "store/records/records.hpp"

namespace larkspur::store {
namespace {

// How an own record's payment leaves, and whether a guest has submitted it too. These numbers are on disk.
enum class Way : std::uint8_t { kFirstHop, kProxy, kForGuest, kFirstHopAndGuest, kProxyAndGuest };

Way way_of(const PaymentRecord::Own& own) {
  if (own.for_guest) return Way::kForGuest;
  if (own.hosted) return own.proxied ? Way::kProxyAndGuest : Way::kFirstHopAndGuest;
  return own.proxied ? Way::kProxy : Way::kFirstHop;
}

// The head of a record's item has its expiry and its settlement's height. These are the values.
struct OwnValue {
  Place body;               // zero if the body follows; otherwise the note's mark may
  Minute confirmed_at = 0;  // only from older releases
  Settlement::Kind kind = Settlement::Kind::kNone;
  Way way = Way::kFirstHop;
  bool in_outbox = false;
  bool witnessed : 1 = false;
  bool is_upper_bound : 1 = false;
  std::uint8_t unused : 6 = 0;
};

// The next hops follow, and then the first hops.
struct NotesValue {
  RandomSeed secret{};
  Position spared = 0;
  std::uint64_t fork = 0;
  std::uint32_t next_hops = 0;
  std::uint32_t first_is_proven = 0;
};

constexpr std::size_t kLargestOutboxNotes = 4096;
// An expiry is a whole minute.
constexpr Duration kOwnKept = tuning::kLongestLifetime + std::chrono::minutes(1);

bool is_unsettled(const PaymentRecord& record) {
  return record.settlement.kind < Settlement::Kind::kReplaced;
}
bool is_done(const PaymentRecord& record) { return record.is_confirmed() && !record.own.in_outbox; }

}  // namespace

PaymentRecords::PaymentRecords(const Chain& chain, Folder& folder, Alarm& alarm,
                               const RecordsOptions& options)
    : chain_(chain),
      own_log_(
          folder, alarm,
          {.name = "outbox-",
           .name_of_copy = "outbox-copy-",
           .largest_value = std::max(kLargestOutboxNotes, sizeof(OwnValue) + chain.traits().max_size),
           .wake = options.wake,
           .advice = "Wallets must send again any payment that the node no longer knows. Suspect the disk"}),
      running_(folder, own_log_, options.monotonic) {
  for (const Item& item : own_log_.take_pinned(ItemKind::kNotes)) recover_notes(item);
  for (const Item& item : own_log_.take_pinned(ItemKind::kOwn)) {
    auto record = decode(item);
    if (!record) continue;
    if (own_log_.loss() && record->settlement == Settlement{})
      record->settlement.kind = Settlement::Kind::kUnjudged;
    keep(*record, /*stays=*/true);
  }
}

PaymentRecords::~PaymentRecords() {
  running_.save();
  own_log_.write(/*urgent=*/false);
}

Settlement PaymentRecords::note_in(const Item& item) {
  using enum Settlement::Kind;
  const auto value = item.as<OwnValue>();
  if (value.kind < kReplaced)
    return {.kind = value.kind == kNone && value.confirmed_at == 0 ? kNone : kUnjudged};
  const bool has_mark = value.body != Place{} && item.value.size() == sizeof value + sizeof(Settlement::mark);
  return {item.height, value.kind, has_mark ? load<std::uint64_t>(item.value, sizeof value) : 0,
          value.is_upper_bound};
}

std::optional<PaymentRecord> PaymentRecords::decode(const Item& item) const {
  if (item.kind != ItemKind::kOwn) return std::nullopt;
  const auto value = item.as<OwnValue>();
  const PaymentRecord::Own own{value.body == Place{} ? item.place : value.body,
                               value.way == Way::kProxy || value.way == Way::kProxyAndGuest,
                               value.in_outbox,
                               value.witnessed,
                               value.way == Way::kForGuest,
                               value.way >= Way::kForGuest};
  const auto payment = body({.own = own});
  if (!payment || payment->id().fingerprint() != item.id) return std::nullopt;
  PaymentRecord record = PaymentRecord::of(payment->header(), note_in(item));
  record.own = own;
  return record;
}

const PaymentRecord* PaymentRecords::active(Fingerprint id) const {
  const auto* found = active_.find(id);
  return found != nullptr ? &(*found)->record : nullptr;
}

std::optional<PaymentRecord> PaymentRecords::find(Fingerprint id, Minute expiry) const {
  const PaymentRecord* known = active(id);
  const auto item = known != nullptr ? std::nullopt : own_log_.get(ItemKind::kOwn, id, expiry);
  const auto record = known != nullptr ? *known : item ? decode(*item) : std::nullopt;
  return record && (record->expiry > now_ || !has_outlasted(record->own.body.file)) ? record : std::nullopt;
}

std::vector<Fingerprint> PaymentRecords::select(
    const std::function<bool(const PaymentRecord&)>& wanted) const {
  std::vector<Fingerprint> ids;
  active_.for_each([&](Fingerprint id, const auto& each) {
    if (wanted(each->record)) ids.push_back(id);
  });
  return ids;
}

void PaymentRecords::prefetch(const Block& piece) const {
  for (const TxId& id : piece.confirmed) active_.prefetch(id.fingerprint());
  for (const AccountUpdate& update : piece.accounts) by_sender_.prefetch(hasher_(update.key));
  std::vector<const Active*> own;
  for (const TxId& id : piece.confirmed) {
    const auto* found = active_.find(id.fingerprint());
    if (found == nullptr) continue;
    const Active* active = own.emplace_back(found->get());
    for (const void* part : std::array<const void*, 3>{active, &active->record.sender, &active->record.own})
      __builtin_prefetch(part);
  }
  for (const Active* active : own) prefetch(active->record.header());
}

void PaymentRecords::prefetch(const Header& own) const {
  prefetch(own.id.fingerprint());
  by_sender_.prefetch(hasher_(own.sender));
  by_spend_.prefetch(spend_of(own));
}

void PaymentRecords::prefetch(Fingerprint id) const {
  active_.prefetch(id);
  own_log_.prefetch(ItemKind::kOwn, id);
}

std::optional<Transaction> PaymentRecords::body(const PaymentRecord& record) const {
  const auto item = own_log_.read(record.own.body);
  if (!item || item->value.size() <= sizeof(OwnValue)) return std::nullopt;
  RawTx raw(chain_, Bytes(item->value.begin() + sizeof(OwnValue), item->value.end()));
  return raw.readable() ? std::optional(Transaction::checked_earlier(std::move(raw))) : std::nullopt;
}

void PaymentRecords::update(const PaymentRecord& record) {
  const PaymentRecord* known = active(record.id.fingerprint());
  if (known == nullptr || known->settlement != record.settlement || known->own != record.own)
    write_again(record);
  keep(record, !is_done(record));
}

Place PaymentRecords::update(PaymentRecord record, const Transaction& body) {
  // The body takes the place of the note's mark, so that follows in a version of its own.
  const bool has_mark = record.settlement.mark != 0;
  PaymentRecord first = record;
  if (has_mark) first.settlement = {.kind = Settlement::Kind::kUnjudged};
  record.own.body = put_own(first, !is_done(first), body.raw().bytes());
  if (has_mark) write_again(record);
  keep(record, !is_done(record));
  return record.own.body;
}

void PaymentRecords::put_away(PaymentRecord record) {
  record.own.in_outbox = false;
  if (!is_over(record.own.body.file)) put_own(record, /*pinned=*/false);
  keep(record, /*stays=*/false);
}

std::array<std::uint64_t, 2> PaymentRecords::own_branch() const {
  const auto item = own_log_.get(ItemKind::kBranch, {});
  return item ? item->as<std::array<std::uint64_t, 2>>() : std::array<std::uint64_t, 2>{};
}

void PaymentRecords::set_own_branch(std::array<std::uint64_t, 2> block) {
  put_in_own_log({.kind = ItemKind::kBranch, .pinned = false}, bytes_of(block), {});
}

Place PaymentRecords::write_again(const PaymentRecord& own) { return put_own(own, !is_done(own)); }

void PaymentRecords::keep(const PaymentRecord& record, bool stays) {
  const Fingerprint id = record.id.fingerprint();
  const auto* found = active_.find(id);
  Active* place = found != nullptr ? found->get() : nullptr;
  const bool indexed = stays && is_unsettled(record);
  if (place == nullptr)
    active_.update(id, [&](auto& made) { place = (made = std::make_unique<Active>()).get(); });
  place->record = record;
  if (indexed && !place->of_spend.is_linked()) {
    by_sender_.add(hasher_(record.sender), *place);
    by_spend_.add(spend_of(record), *place);
  } else if (!indexed && place->of_spend.is_linked()) {
    by_sender_.remove(hasher_(record.sender), *place);
    by_spend_.remove(spend_of(record), *place);
  }
  if (!stays) active_.set(id, nullptr);
}

Place PaymentRecords::put_in_own_log(const ItemHead& head, ByteView value, ByteView more) {
  const std::uint32_t now = running_.seconds();
  if (!own_log_.open_file() || now >= own_log_.end().file + kFileSeconds) own_log_.begin_file(now);
  const Place place = own_log_.put(head, value, more);
  if (!last_put_at_.empty() && last_put_at_.rbegin()->first == place.file &&
      last_put_at_.rbegin()->second == now)
    return place;
  last_put_at_.erase(last_put_at_.begin(), last_put_at_.lower_bound(own_log_.files().begin()->first));
  last_put_at_[place.file] = now;
  return place;
}

Place PaymentRecords::put_own(const PaymentRecord& record, bool pinned, ByteView body) {
  const PaymentRecord::Own& own = record.own;
  const OwnValue value{
      body.empty() ? own.body : Place{}, 0, record.settlement.kind, way_of(own), own.in_outbox, own.witnessed,
      record.settlement.is_upper_bound};
  const bool has_mark = body.empty() && record.settlement.mark != 0;
  return put_in_own_log(
      {record.id.fingerprint(), record.settlement.height, record.expiry, ItemKind::kOwn, pinned},
      bytes_of(value), has_mark ? bytes_of(record.settlement.mark) : body);
}

Place PaymentRecords::set_notes(Notes notes) {
  notes_ = std::move(notes);
  const RouteMemory& routes = notes_.routes;
  const NotesValue value{routes.secret, notes_.spared, notes_.fork,
                         static_cast<std::uint32_t>(routes.next_hops.size()),
                         routes.first_is_proven ? 1U : 0U};
  Bytes hops;
  for (const auto* list : {&routes.next_hops, &routes.first_hops}) {
    for (const AddressKey& hop : *list) std::ranges::copy(bytes_of(hop), std::back_inserter(hops));
  }
  const Place place = put_in_own_log({.kind = ItemKind::kNotes}, bytes_of(value), hops);
  file_of_notes_ = place.file;
  return place;
}

void PaymentRecords::recover_notes(const Item& item) {
  const auto value = item.as<NotesValue>();
  notes_ = {
      {.secret = value.secret, .first_is_proven = value.first_is_proven != 0}, value.spared, value.fork};
  RouteMemory& routes = notes_.routes;
  for (std::size_t at = sizeof value; at + sizeof(AddressKey) <= item.value.size(); at += sizeof(AddressKey))
    (routes.next_hops.size() < value.next_hops ? routes.next_hops : routes.first_hops)
        .push_back(load<AddressKey>(item.value, at));
  file_of_notes_ = item.place.file;
}

bool PaymentRecords::has_outlasted(std::uint32_t file) const {
  const auto known = last_put_at_.find(file);
  const std::uint32_t last_put_at =
      known != last_put_at_.end() ? known->second : std::min(file + kFileSeconds, started_at_);
  return running_.seconds() >= std::max(file, last_put_at) + kOwnKept / std::chrono::seconds(1);
}

bool PaymentRecords::is_over(std::uint32_t file) const {
  return !own_log_.files().contains(file) ||
         (own_log_.files().at(file).expiry <= now_ && has_outlasted(file));
}

LogWalk::LogWalk(const KeyedLog& log, const std::function<bool(const KeyedLog::Summary&)>& wanted)
    : log_(&log) {
  for (const auto& [number, file] : log.files()) {
    if (wanted(file)) files_.push_back(number);
  }
}

std::optional<Item> LogWalk::next() {
  if (places_.empty() && !files_.empty()) {
    if (log_->files().contains(files_.back())) places_ = log_->places_in(files_.back());
    files_.pop_back();
  }
  if (places_.empty()) return std::nullopt;
  const Place place = places_.back();
  places_.pop_back();
  return log_->read(place);
}

}  // namespace larkspur::store
