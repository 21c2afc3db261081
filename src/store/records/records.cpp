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
  Place body;  // zero if the body follows; otherwise the settlement's mark may
  Minute confirmed_at = 0;
  Settlement::Kind kind = Settlement::Kind::kNone;
  Way way = Way::kFirstHop;
  bool in_outbox = false;
  bool witnessed : 1 = false;
  bool is_upper_bound : 1 = false;
  std::uint8_t unused : 6 = 0;
};
// It has the first `Telling`, which is enough for a key's own stream. If a watch or a pledge needs more, all
// follow.
struct SaleValue {
  TxId id;
  Sender sender{};
  std::uint64_t conflict_key = 0;
  std::uint64_t rival = 0;
  Minute confirmed_at = 0;
  StreamNumber stream = 0;
  Settlement::Kind kind = Settlement::Kind::kNone;
  Told told = Told::kOpen;
  bool unwitnessed = false;
  bool is_upper_bound = false;
  std::uint32_t mark = 0;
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
bool own_part_is_done(const PaymentRecord& record) {
  return !record.own || (record.is_confirmed() && !record.own->in_outbox);
}
bool sale_part_is_done(const PaymentRecord& record) {
  const auto is_told = [&](const Telling& each) {
    return each.told == Told::kConfirmed && !each.block_dropped && !each.is_overtaken(record.settlement);
  };
  return !record.sale || (record.is_confirmed() && std::ranges::all_of(record.sale->tellings, is_told));
}

// An item that is neither pinned nor confirmed says that this part of the record has been given up.
bool stands(const Item& item, const PaymentRecord& record) { return item.pinned || record.is_confirmed(); }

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
      shop_log_(folder, alarm,
                {.name = "events-", .file_bytes = options.shop_file_bytes, .wake = options.wake}),
      running_(folder, own_log_, options.monotonic) {
  for (const Item& item : own_log_.take_pinned(ItemKind::kNotes)) recover_notes(item);
  for (const Item& item : own_log_.take_pinned(ItemKind::kOwn)) recover(item);
  for (const Item& item : shop_log_.take_pinned(ItemKind::kSale)) recover(item);
}

PaymentRecords::~PaymentRecords() {
  running_.save();
  own_log_.write(/*urgent=*/false);
}

// A crash may have let only one of the logs have a settlement.
void PaymentRecords::recover(const Item& pinned) {
  if (active(pinned.id) != nullptr) return;
  const bool is_own = pinned.kind == ItemKind::kOwn;
  const auto own = is_own ? pinned : own_log_.get(ItemKind::kOwn, pinned.id, pinned.expiry);
  const auto sale = is_own ? shop_log_.get(ItemKind::kSale, pinned.id, pinned.expiry) : pinned;
  auto record = merge(own, sale);
  if (!record) return;
  if (record->own && !record->sale && own_log_.loss() && record->settlement.kind == Settlement::Kind::kNone)
    record->settlement = {.kind = Settlement::Kind::kUnjudged};
  const Settlement& settled = record->settlement;
  if (record->own && settled.kind > Settlement::Kind::kUnjudged &&
      (own->as<OwnValue>().kind != settled.kind || own->height != settled.height))
    put_own(*record, !own_part_is_done(*record));
  keep(*record,
       record->sale && (sale->as<SaleValue>().kind != settled.kind || sale->height != settled.height));
}

std::optional<PaymentRecord> PaymentRecords::decode(const Item& item) const {
  if (item.kind == ItemKind::kSale) {
    const auto value = item.as<SaleValue>();
    PaymentRecord::Sale sale{.unwitnessed = value.unwitnessed};
    for (std::size_t at = sizeof value; at + sizeof(Telling) <= item.value.size(); at += sizeof(Telling))
      sale.tellings.emplace_back(load<Telling>(item.value, at)).safe = false;
    if (sale.tellings.empty())
      sale.tellings = {{.stream = value.stream, .told = value.told, .rival = value.rival}};
    return PaymentRecord{value.id,
                         value.sender,
                         value.conflict_key,
                         item.expiry,
                         {item.height, value.confirmed_at, value.kind, value.is_upper_bound, value.mark},
                         std::nullopt,
                         std::move(sale)};
  }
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
  PaymentRecord record = PaymentRecord::of(payment->header());
  record.settlement = {item.height, value.confirmed_at, value.kind, value.is_upper_bound};
  if (value.body != Place{} && item.value.size() > sizeof value)
    record.settlement.mark = load<std::uint32_t>(item.value, sizeof value);
  record.own = own;
  return record;
}

std::optional<PaymentRecord> PaymentRecords::merge(const std::optional<Item>& own,
                                                   const std::optional<Item>& sale) const {
  auto as_own = own ? decode(*own) : std::nullopt;
  auto as_sale = sale ? decode(*sale) : std::nullopt;
  if (as_own && (!stands(*own, *as_own) || is_over(*as_own))) as_own.reset();
  if (!as_sale || !stands(*sale, *as_sale)) return as_own;
  if (!as_own) return as_sale;
  as_own->sale = as_sale->sale;
  if (as_sale->settlement.kind >= as_own->settlement.kind) as_own->settlement = as_sale->settlement;
  return as_own;
}

const PaymentRecord* PaymentRecords::active(Fingerprint id) const {
  const auto* found = active_.find(id);
  return found != nullptr ? &(*found)->record : nullptr;
}

std::optional<PaymentRecord> PaymentRecords::find(Fingerprint id, Minute expiry) const {
  if (const PaymentRecord* record = active(id)) return *record;
  auto record = merge(own_log_.get(ItemKind::kOwn, id, expiry), shop_log_.get(ItemKind::kSale, id, expiry));
  // Any other is an old version that damage or a clock has brought to light. No block has reached it since.
  return record && record->is_confirmed() ? record : std::nullopt;
}

std::optional<PaymentRecord> PaymentRecords::last_own(Fingerprint id, Minute expiry) const {
  const auto item = own_log_.get(ItemKind::kOwn, id, expiry);
  const auto record = item ? decode(*item) : std::nullopt;
  return record && !is_over(*record) ? record : std::nullopt;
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
  for (const TxId& id : piece.confirmed) {
    if (const PaymentRecord* record = active(id.fingerprint())) prefetch(record->header());
  }
}

void PaymentRecords::prefetch(const Header& own) const {
  active_.prefetch(own.id.fingerprint());
  by_sender_.prefetch(hasher_(own.sender));
  by_spend_.prefetch(spend_of(own));
  own_log_.prefetch(ItemKind::kOwn, own.id.fingerprint());
}

std::optional<Transaction> PaymentRecords::body(const PaymentRecord& record) const {
  const auto item = own_log_.read(record.own.value().body);
  if (!item || item->value.size() <= sizeof(OwnValue)) return std::nullopt;
  RawTx raw(chain_, Bytes(item->value.begin() + sizeof(OwnValue), item->value.end()));
  return raw.readable() ? std::optional(Transaction::checked_earlier(std::move(raw))) : std::nullopt;
}

void PaymentRecords::update(const PaymentRecord& record) {
  const Fingerprint id = record.id.fingerprint();
  const PaymentRecord* known = active(id);
  const PaymentRecord before = known != nullptr ? *known : PaymentRecord{};
  const bool resettled = known == nullptr || before.settlement != record.settlement;
  if (record.own && (resettled || before.own != record.own)) put_own(record, !own_part_is_done(record));
  // Unless its file is about to go, a start must not take it for a record that has heard of every block.
  if (!record.own && before.own && !is_over(before.own->body.file)) put_own(before, /*pinned=*/false);
  if (!record.sale && before.sale) put_sale(before, /*pinned=*/false);
  // A sale's item says that too, for when the outbox lacks it.
  const bool has_new_witness = before.own && record.own && before.own->witnessed != record.own->witnessed;
  keep(record, record.sale && (resettled || has_new_witness || before.sale != record.sale));
}

Place PaymentRecords::update(PaymentRecord record, const Transaction& body) {
  const Place place = record.own.value().body =
      put_own(record, !own_part_is_done(record), body.raw().bytes());
  keep(record, /*unwritten=*/false);
  return place;
}

void PaymentRecords::erase_given_up(const Item& version) {
  const auto last = own_log_.get(ItemKind::kOwn, version.id, version.expiry);
  auto record = last && last->place == version.place ? decode(version) : std::nullopt;
  if (!record) return;
  record->settlement = {};
  put_own(*record, /*pinned=*/false);
}

std::array<std::uint64_t, 2> PaymentRecords::own_branch() const {
  const auto item = own_log_.get(ItemKind::kBranch, {});
  return item ? item->as<std::array<std::uint64_t, 2>>() : std::array<std::uint64_t, 2>{};
}

void PaymentRecords::set_own_branch(std::array<std::uint64_t, 2> block) {
  put_in_own_log({.kind = ItemKind::kBranch, .pinned = false}, bytes_of(block), {});
}

Place PaymentRecords::write_again(const PaymentRecord& own) { return put_own(own, !own_part_is_done(own)); }

void PaymentRecords::carry(const PaymentRecord& sale) { keep(sale, /*unwritten=*/true); }

void PaymentRecords::keep(const PaymentRecord& record, bool unwritten) {
  const Fingerprint id = record.id.fingerprint();
  const auto* found = active_.find(id);
  Active* place = found != nullptr ? found->get() : nullptr;
  const bool was_unwritten = place != nullptr && place->unwritten;
  if (unwritten && !was_unwritten) unwritten_.push_back(id);
  unwritten = record.sale && (unwritten || was_unwritten);
  const bool stays = unwritten || !own_part_is_done(record) || !sale_part_is_done(record);
  const bool indexed = stays && is_unsettled(record);
  active_sales_ += (stays && record.sale ? 1 : 0) - (place != nullptr && place->record.sale ? 1 : 0);
  if (place == nullptr)
    active_.update(id, [&](auto& made) { place = (made = std::make_unique<Active>()).get(); });
  place->record = record;
  place->unwritten = unwritten;
  if (indexed != place->Hook<Spend>::is_linked()) {
    const auto relink = [&](auto& list) {
      indexed ? list.push_back(*place) : void(list.erase(list.iterator_to(*place)));
    };
    by_sender_.update(hasher_(record.sender), relink);
    by_spend_.update(spend_of(record), relink);
  }
  if (!stays) active_.set(id, nullptr);
}

void PaymentRecords::put_sales() {
  for (const Fingerprint id : std::exchange(unwritten_, {})) {
    const auto* found = active_.find(id);
    if (found == nullptr || !std::exchange((*found)->unwritten, false)) continue;
    const PaymentRecord record = (*found)->record;
    put_sale(record, !sale_part_is_done(record));
    keep(record, /*unwritten=*/false);
  }
}

Place PaymentRecords::put_in_own_log(const ItemHead& head, ByteView value, ByteView more) {
  const std::uint32_t now = running_.seconds();
  if (!own_log_.open_file() || now >= own_log_.end().file + kFileSeconds) own_log_.begin_file(now);
  const Place place = own_log_.put(head, value, more);
  last_put_at_.erase(last_put_at_.begin(), last_put_at_.lower_bound(own_log_.files().begin()->first));
  last_put_at_[place.file] = now;
  return place;
}

Place PaymentRecords::put_own(const PaymentRecord& record, bool pinned, ByteView body) {
  const PaymentRecord::Own& own = record.own.value();
  const OwnValue value{body.empty() ? own.body : Place{},
                       record.settlement.confirmed_at,
                       record.settlement.kind,
                       way_of(own),
                       own.in_outbox,
                       own.witnessed,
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

void PaymentRecords::put_sale(const PaymentRecord& record, bool pinned) {
  const PaymentRecord::Sale& sale = record.sale.value();
  const Telling& first = sale.tellings.front();
  Bytes all;
  if (sale.tellings.size() > 1 || first.last != 0 || first.pledged) {
    for (const Telling& each : sale.tellings) std::ranges::copy(bytes_of(each), std::back_inserter(all));
  }
  const SaleValue value{record.id,
                        record.sender,
                        record.conflict_key,
                        first.rival,
                        record.settlement.confirmed_at,
                        first.stream,
                        record.settlement.kind,
                        first.told,
                        record.own ? !record.own->witnessed : sale.unwitnessed,
                        record.settlement.is_upper_bound,
                        record.settlement.mark};
  shop_log_.put({record.id.fingerprint(), record.settlement.height, record.expiry, ItemKind::kSale, pinned},
                bytes_of(value), all);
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
