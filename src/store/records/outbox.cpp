#include "store/records/outbox.hpp"

namespace larkspur::store {
namespace {

// In both files. Each payment in the outbox may have one that is yet to be written.
constexpr std::size_t kBytesOfAChange = 160;

bool is_in_outbox(const PaymentRecord& record) { return record.own.in_outbox; }

// Of a payment that is in the pool. A gateway may have put a guest's there itself.
bool came_from_a_peer(const std::optional<PaymentRecord>& record) {
  return !record || !record->own.hosted || record->own.witnessed;
}

}  // namespace

Outbox::Outbox(Folder& folder, PaymentRecords& records, Settlements& settlements, DurablePool& pool,
               const Alarm& alarm, bool has_ledger, std::function<void()> wake)
    : folder_(folder),
      records_(records),
      log_(records.own_log()),
      settlements_(settlements),
      pool_(pool),
      alarm_(alarm),
      wake_(std::move(wake)) {
  std::set<std::uint32_t> needed_twice;
  for (const Fingerprint id : records_.select([](const PaymentRecord&) { return true; })) {
    const PaymentRecord::Own& own = records_.active(id)->own;
    count(own, +1);
    if (own.in_outbox) needed_twice.insert(own.body.file);
    if (const auto position = own.proxied ? std::nullopt : pool_.find(id)) pool_.mark_own(*position);
  }
  for (const std::uint32_t file : needed_twice) log_.check_copy(file);
  look_for_missing();

  // A pool that has been removed starts again from position 0.
  PaymentRecords::Notes notes = records_.notes();
  const Position spared = notes.spared <= pool_.end() ? notes.spared : 0;
  notes.spared = has_ledger && !log_.loss() ? spared : pool_.end();
  if (notes.spared != records_.notes().spared) records_.set_notes(notes);
  pool_.drop_nothing_before(notes.spared);
  pool_.set_owner(this);
}

std::vector<Transaction> Outbox::payments(bool proxied, bool for_guests) const {
  std::vector<Transaction> found;
  for (const Fingerprint id : records_.select([&](const PaymentRecord& each) {
         return is_in_outbox(each) && each.own.proxied == proxied && each.own.for_guest == for_guests;
       })) {
    if (auto body = records_.body(*records_.active(id))) found.push_back(std::move(*body));
  }
  std::ranges::sort(found, {}, &Transaction::id);
  return found;
}

std::vector<Minute> Outbox::needing_proxy() const {
  std::vector<Minute> expiries;
  for (const Fingerprint id : records_.select([&](const PaymentRecord& each) {
         return each.own.proxied && !settlements_.is_spent(each) && !pool_.find(each.id.fingerprint()) &&
                (each.own.in_outbox || each.expiry > pool_.minute());
       }))
    expiries.push_back(records_.active(id)->expiry);
  return expiries;
}

void Outbox::set_proxied(bool proxied) {
  proxied_ = proxied;
  if (!proxied) return;
  for (const Fingerprint id : records_.select(is_in_outbox)) {
    PaymentRecord::Own own = records_.active(id)->own;
    own.proxied = !own.for_guest;
    change(*records_.active(id), own);
  }
  log_.write(/*urgent=*/true);
}

void Outbox::remember_routes(RouteMemory routes) {
  records_.set_notes({std::move(routes), records_.notes().spared, records_.notes().fork});
  log_.write(/*urgent=*/true);
}

void Outbox::count(const PaymentRecord::Own& own, int sign) {
  if (own.in_outbox) size_of_kind(own) += static_cast<std::size_t>(sign);
}

Place Outbox::add(const std::optional<PaymentRecord>& known, const Transaction& body,
                  PaymentRecord::Own own) {
  PaymentRecord record = settlements_.new_record(body.header());
  if (known && known->settlement.kind > record.settlement.kind && settlements_.verdict(*known).is_settled())
    record.settlement = known->settlement;
  own.hosted |= known && known->own.hosted;
  if (const PaymentRecord* active = records_.active(record.id.fingerprint())) count(active->own, -1);
  count(record.own = own, +1);
  const Place place = records_.update(record, body);
  sync_soon();
  return place;
}

void Outbox::change(PaymentRecord record, const PaymentRecord::Own& own) {
  count(std::exchange(record.own, own), -1);
  count(own, +1);
  if (!log_.has_unsealed()) wake_();
  records_.update(record);
}

Place Outbox::write_again(PaymentRecord record, const PaymentRecord::Own& own) {
  if (record.own != own) change(record, own);
  record.own = own;
  const Place place = records_.write_again(record);
  sync_soon();
  return place;
}

// Searching the disk for each new payment would be dear.
std::optional<PaymentRecord> Outbox::known(const Header& header) const {
  const Fingerprint id = header.id.fingerprint();
  if (const PaymentRecord* record = records_.active(id)) return *record;
  return settlements_.may_be_on_disk(header) ? records_.find(id, header.expiry) : std::nullopt;
}

void Outbox::save(const Transaction& transaction) {
  saving_.push_back({transaction.id(), add(known(transaction.header()), transaction,
                                           {.proxied = proxied_, .in_outbox = true})});
}

void Outbox::save_for_guest(const Transaction& transaction) {
  const auto record = known(transaction.header());
  // What was kept for a send proxy would not be sent by a node that has none.
  const bool kept = record && (proxied_ || !record->own.proxied);
  const bool in_pool = pool_.find(transaction.id().fingerprint()).has_value();
  PaymentRecord::Own own{
      .in_outbox = true, .witnessed = in_pool && came_from_a_peer(record), .for_guest = true};
  if (kept) own = record->own;
  own.in_outbox |= own.for_guest && !in_pool;
  const bool is_repeat = std::exchange(own.hosted, true);
  const Place place = is_repeat ? write_again(*record, own) : add(record, transaction, own);
  saving_.push_back({.id = transaction.id(), .place = place, .for_guest = true});
}

void Outbox::witness(const TxId& id) {
  const PaymentRecord* record = records_.active(id.fingerprint());
  if (record == nullptr) return;
  PaymentRecord::Own own = record->own;
  own.witnessed = true;
  change(*record, own);
}

void Outbox::retire(const TxId& id, bool witnessed, bool for_guest) {
  records_.prefetch(id.fingerprint());
  const PaymentRecord* record = records_.active(id.fingerprint());
  if (record == nullptr || !is_in_outbox(*record) || record->own.for_guest != for_guest) return;
  PaymentRecord::Own own = record->own;
  own.in_outbox = false;
  // A send proxy takes the pool's entry for a witness.
  own.witnessed |= witnessed && (!own.proxied || came_from_a_peer(*record));
  if (const auto position = own.proxied ? std::nullopt : pool_.find(id.fingerprint()))
    pool_.mark_own(*position);
  change(*record, own);
}

bool Outbox::has_acknowledged(const RawTx& raw, bool to_guest) const {
  const auto record = records_.find(raw.id().fingerprint(), raw.header().expiry);
  if (!record || (to_guest && !record->own.hosted)) return false;
  const auto body = log_.is_synced(record->own.body) ? records_.body(*record) : std::nullopt;
  // An id need not cover every byte. What was kept for a send proxy would not be sent by a node that has
  // none.
  return body && std::ranges::equal(body->raw().bytes(), raw.bytes()) &&
         (proxied_ || !record->own.proxied || record->expiry <= pool_.lapsed_through() ||
          settlements_.verdict(*record).is_settled());
}

tl::expected<Accepted, Refusal> Outbox::claim(const TxId& id) {
  const auto position = pool_.find(id.fingerprint());
  if (!position) return Accepted::kDurable;
  const PoolEntry entry = entry_at(pool_, *position);
  const auto record = records_.find(entry.id, entry.expiry);
  // What was kept for a send proxy would not be sent by a node that has none.
  const bool kept = record && !record->own.for_guest && (proxied_ || !record->own.proxied);
  if (kept && log_.is_synced(record->own.body) && !claiming(id)) return Accepted::kDurable;
  if (alarm_.raised()) return tl::unexpected(Busy::kDiskFailed);
  if (claiming(id)) return Accepted::kAfterSync;
  if (pool_.short_of_disk()) return tl::unexpected(Busy::kPoolFull);
  if (claiming_.size() >= kMostClaiming) return tl::unexpected(Busy::kQueueFull);
  auto raw = pool_.body(*position);
  if (!raw) return tl::unexpected(Busy::kDiskFailed);
  if (!proxied_) pool_.mark_own(*position);
  const Place place = kept ? record->own.body
                           : add(record, Transaction::checked_earlier(*raw),
                                 {.proxied = proxied_, .witnessed = came_from_a_peer(record)});
  look_again(entry.id);
  claiming_[entry.id] = {id, place, *position};
  return Accepted::kAfterSync;
}

bool Outbox::is_own(const TxId& id) const {
  const PaymentRecord* record = records_.active(id.fingerprint());
  return record != nullptr && !record->own.proxied;
}

void Outbox::look_again(Fingerprint id) {
  const PaymentRecord* record = records_.active(id);
  if (record == nullptr || record->is_confirmed()) return;
  if (to_look_at_.empty()) wake_();
  to_look_at_.push_back(id);
}

void Outbox::look_at(Fingerprint id, News& news) {
  const PaymentRecord* found = records_.active(id);
  if (found == nullptr || found->expiry <= pool_.minute() || settlements_.is_spent(*found)) return;
  PaymentRecord record = *found;
  PaymentRecord::Own own = record.own;
  const auto position = pool_.find(id);
  const Fate fate = position ? entry_at(pool_, *position).fate : Fate::kOpen;
  const Minute now = pool_.minute();
  if (position && !own.proxied) pool_.mark_own(*position);
  news.withheld += own.proxied && !proxied_ && !position ? 1 : 0;
  own.witnessed &= position.has_value();
  record.set_aside = fate == Fate::kDeferred;
  const bool wanted = !own.in_outbox && !position;
  // A clock that is far behind would have the node show its peers which old payments were its own.
  const bool may_return = record.expiry <= ExpiryRange::from_peer(now).latest &&
                          size_of_kind(own) < kMostReturned &&
                          folder_.space().has_room_for((size_ + guests_size_ + 1) * kBytesOfAChange);
  some_wait_ |= wanted && !may_return;
  if (auto body = wanted && may_return ? records_.body(record) : std::nullopt) {
    own.in_outbox = true;
    own.proxied |= proxied_ && !own.for_guest;
    if (own.for_guest || own.proxied == proxied_)
      (own.for_guest ? news.returned_for_guests : news.returned).push_back(std::move(*body));
  }
  change(record, own);
}

void Outbox::look_for_missing() {
  some_wait_ = false;
  for (const Fingerprint id : records_.select([&](const PaymentRecord& record) {
         return !record.own.in_outbox && record.expiry > latest_minute_ &&
                !pool_.find(record.id.fingerprint());
       }))
    look_again(id);
}

void Outbox::expiring(Minute now) {
  // One minute is no more than a clock that was put back a second.
  went_back_ |= now + 1 < latest_minute_;
  latest_minute_ = now + 1 < latest_minute_ ? now : std::max(latest_minute_, now);
  new_minute_ = now;
  wake_();
}

void Outbox::give_up_old(Minute now, News& news) {
  records_.set_minute(std::min(now, settlements_.verdicts_over_through()));
  const auto has_lapsed = [&](const PaymentRecord& record) {
    return !record.own.in_outbox && record.expiry < now;
  };
  const bool crowded =
      records_.select(has_lapsed).size() > PaymentRecords::kMostExpired && !folder_.space().is_all_but_full();
  for (const Fingerprint id : records_.select([&](const PaymentRecord& record) {
         return record.expiry <= now &&
                (records_.is_over(record.own.body.file) || (crowded && has_lapsed(record)));
       })) {
    const PaymentRecord& record = *records_.active(id);
    if (is_in_outbox(record)) news.given_up.push_back(record.id);
    count(record.own, -1);
    records_.put_away(record);
  }
}

void Outbox::remove_old_files() {
  const auto is_over = [&](std::uint32_t file) { return records_.is_over(file); };
  const auto holds_payments = [&](std::uint32_t file) { return log_.files().at(file).expiry != 0; };
  // The notes move to a new file when theirs has become useless, or the open one has. That closes it.
  for (const std::uint32_t file : {records_.file_of_notes(), log_.open_file().value_or(0)}) {
    if (log_.files().contains(file) && (holds_payments(file) || file != records_.file_of_notes()) &&
        is_over(file) && folder_.space().available > 8192)
      records_.set_notes(records_.notes());
  }
  std::vector<std::uint32_t> closed;
  for (const auto& [file, summed] : log_.files()) {
    if (file != log_.open_file() && log_.is_synced_up_to({file, summed.bytes / 2})) closed.push_back(file);
  }
  for (const std::uint32_t file : closed) {
    // On a full disk the notes can't move, and their copy makes the room.
    const bool has_notes = file == records_.file_of_notes();
    if (is_over(file) && !has_notes) {
      log_.remove(file);
    } else if (!log_.files().at(file).is_known_damaged &&
               (has_notes ? is_over(file) && holds_payments(file) : !holds_payments(file))) {
      log_.remove_copy(file);
    }
  }
}

Outbox::News Outbox::poll() {
  News news;
  if (const auto now = std::exchange(new_minute_, std::nullopt)) {
    const bool went_back = std::exchange(went_back_, false);
    give_up_old(std::min(*now, pool_.final_minute()), news);
    has_old_files_ = true;
    records_.running_time().save();
    if (went_back) settlements_.recall(*now);
    if (went_back || some_wait_) look_for_missing();
  }
  // Until the pool's disk has them as expired, a crash can bring their entries back.
  if (pool_.synced_final_minute() == pool_.final_minute() && std::exchange(has_old_files_, false))
    remove_old_files();
  for (std::size_t done = 0; done < Settlements::kRecordsAtOnce && !to_look_at_.empty(); ++done) {
    look_at(to_look_at_.front(), news);
    to_look_at_.pop_front();
  }
  log_.write(/*urgent=*/std::exchange(added_, 0) > 1);
  if (!to_look_at_.empty() || !settlements_.idle() || new_minute_) wake_();

  for (; !saving_.empty() && log_.is_synced(saving_.front().place); saving_.pop_front())
    (saving_.front().for_guest ? news.saved_for_guests : news.saved).push_back(saving_.front().id);
  std::erase_if(claiming_, [&](const auto& each) {
    const bool done = log_.is_synced(each.second.place) && each.second.position < pool_.synced();
    if (done) news.claimed.push_back(each.second.id);
    return done;
  });
  if (!news.saved.empty() || !news.saved_for_guests.empty() || !news.claimed.empty())
    pool_.measure_disk_soon();
  return news;
}

}  // namespace larkspur::store
