#include "store/events/shop_events.hpp"

namespace larkspur::store {
namespace {

Told to_be_told(PaymentState state, bool covered, Told so_far) {
  if (state == PaymentState::kUnvouched) return so_far == Told::kConfirmed ? so_far : Told::kUnknown;
  if (state == PaymentState::kUnknown) return Told::kUnknown;
  if (state == PaymentState::kConfirmed) return Told::kConfirmed;
  if (state == PaymentState::kReplaced) return Told::kReplaced;
  if (state == PaymentState::kExpired) return Told::kExpired;
  return covered ? Told::kCovered : Told::kOpen;
}

// Takes one step from what the shop knows towards the truth, unless they agree. At most three are needed.
std::optional<EventType> next_event(Telling& sale, Told truth, std::span<const TxId> rivals) {
  const auto tell = [&](EventType type, Told told) {
    sale.told = told;
    return type;
  };
  if (sale.told != truth && !sale.is_open() && (sale.told < Told::kExpired || truth <= Told::kCovered))
    return tell(EventType::kUnsettled, Told::kOpen);
  if (sale.told == Told::kCovered && truth == Told::kOpen) return tell(EventType::kUncovered, truth);
  std::uint64_t named = 0;
  for (const TxId& rival : rivals) named += rival.fingerprint().low;
  if (sale.is_open() && !rivals.empty() && std::exchange(sale.rival, named) != named)
    return EventType::kConflict;
  if (sale.told == truth) return std::nullopt;
  if (truth == Told::kCovered) return tell(EventType::kCovered, truth);
  if (truth == Told::kConfirmed) return tell(EventType::kConfirmed, truth);
  if (truth == Told::kUnknown) return tell(EventType::kUnknown, truth);
  return tell(truth == Told::kReplaced ? EventType::kReplaced : EventType::kExpired, truth);
}

bool is_unpaid_sale(const PaymentRecord& record) {
  return record.sale && record.sale->told() > Told::kCovered && !record.is_confirmed();
}

}  // namespace

ShopEvents::ShopEvents(const Chain& chain, PaymentRecords& records, Settlements& settlements,
                       DurablePool& pool, const DurableLedger& ledger, Options options)
    : chain_(chain),
      records_(records),
      settlements_(settlements),
      pool_(pool),
      ledger_(ledger),
      options_(std::move(options)),
      log_(chain, records, options_.kept_bytes) {}

void ShopEvents::recovered(Position position, const Transaction& transaction, PoolLog::Age age) {
  if (age != PoolLog::Age::kLive && transaction.expiry() >= log_.notes().logged_before && follows_any() &&
      !follows(transaction))
    unnoted_.emplace_back(transaction.id().fingerprint(), transaction.expiry());
  if (position < log_.notes().looked_through) return;
  ++looked_at_;
  if (age != PoolLog::Age::kLive && transaction.expiry() <= log_.notes().forgotten_through) return;
  // If an earlier run deleted it long ago, the ledger may have dropped its block too.
  const bool is_old =
      age == PoolLog::Age::kExpired &&
      (transaction.expiry() + ExpiredIds::kMinutesUntilOld) * std::int64_t{60'000} < options_.wall_ms();
  note_sale(transaction.raw(), is_old ? Settlement::Kind::kUnjudged : Settlement::Kind::kNone);
}

void ShopEvents::pool_recovered(Position end) {
  saw_every_entry_ = log_.notes().looked_through + looked_at_ == end;
}

bool ShopEvents::may_have_missed(Fingerprint id, Minute expiry) const {
  return follows_any() && !saw_every_entry_ && expiry >= log_.notes().logged_before &&
         !records_.find(id, expiry).value_or(PaymentRecord{}).sale;
}

void ShopEvents::start() {
  if (!follows_any()) return;
  recall_blocks();
  meet_ledger();
  const EventLog::Notes found = log_.notes();
  pool_.keep_records_from(found.logged_before);
  const bool has_forked = !ledger_.may_have_had(branch());
  rolled_back(std::min(records_.notes().fork, ledger_.height()));
  EventLog::Notes notes = log_.notes();
  if (has_forked) notes.is_audited = 0;  // the new branch may list a sale at the same height
  if (notes.had_ledger != 0 && !ledger_.oldest_kept()) {
    add({.type = EventType::kGap, .stream = kEveryStream});
    notes.had_ledger = 0;
    notes.reset_through = UINT64_MAX;
  }
  // A pool that has been removed starts again from position 0.
  notes.looked_through = std::min(notes.looked_through, pool_.end());
  if (notes != log_.notes()) log_.set_notes(notes, /*at_once=*/true);
  const bool must_flush = note_delivered(ledger_.missed()) || log_.notes() != found;
  report_snapshot();
  for (const auto& [id, expiry] : std::exchange(unnoted_, {})) note_passed(id, expiry);
  if (notes.unscanned_through > pool_.gone_through()) search_.want_all();
  for (StreamNumber stream = 0; stream < log_.stream_count(); ++stream) {
    if (log_.head(stream).searching) searching_[stream] = search_.wanted();
  }
  for (const Fingerprint id :
       records_.select([](const PaymentRecord& record) { return record.sale.has_value(); }))
    changed(id);
  // Once the ledger has a block again, or the pool has grown, nothing else shows what happened to them.
  if (!settlements_.has_erased() && !must_flush && records_.notes().fork == PaymentRecords::kNoFork) return;
  log_.seal();
  records_.shop_log().flush();
}

StreamNumber ShopEvents::begin_stream(const std::function<StreamNumber()>& add_to_log) {
  if (!follows_any())
    log_.set_notes({.snapshot = ledger_.last_incomplete().height,
                    .snapshot_mark = ledger_.last_incomplete().mark,
                    .is_audited = 1});
  log_.reach(ledger_.height());
  const StreamNumber stream = add_to_log();
  add({.type = EventType::kStart, .stream = stream});
  return stream;
}

StreamNumber ShopEvents::follow(const Recipient& key) {
  if (const auto known = log_.stream_of_key(key)) return *known;
  search_.want(key);
  options_.wake();
  const StreamNumber stream = begin_stream([&] { return log_.add_payee(key); });
  EventLog::Notes notes = log_.notes();
  notes.keys_began_after = std::max({notes.keys_began_after, pool_.expired_through(), pool_.minute() + 1});
  log_.set_notes(notes);
  return stream;
}

StreamNumber ShopEvents::change_watch(std::string_view name, std::vector<Recipient> added,
                                      std::vector<Recipient> removed, bool fresh) {
  const auto known = log_.find_watch(name);
  const StreamNumber watch = known ? *known : begin_stream([&] { return log_.add_watch(name); });
  const bool has_removed = log_.keys().remove(watch, std::move(removed));
  added = log_.keys().add(watch, std::move(added));
  // The first keys reach the disk together with `start`.
  if (known && (has_removed || !added.empty())) log_.keys().note_change(watch, log_.last_seq(watch));
  for (const Recipient& key : added) search_.want(key);
  if (!added.empty() && !fresh) {
    searching_[watch] = search_.wanted();
    log_.note_search(watch, /*goes_on=*/true);
  }
  options_.wake();
  return watch;
}

bool ShopEvents::end_watch(std::string_view name) {
  const auto watch = log_.find_watch(name);
  if (watch) log_.end_watch(*watch);
  options_.wake();
  return watch.has_value();
}

std::uint64_t ShopEvents::keys_began_at(StreamNumber watch) {
  const EventLog::StreamHead& head = log_.head(watch);
  return std::max(head.keys_began_at, head.searching ? search_.blind_through() : 0);
}

std::vector<std::uint64_t> ShopEvents::last_events_of_open_sales(StreamNumber watch) const {
  std::vector<std::uint64_t> found;
  records_.select([&](const PaymentRecord& record) {
    for (const Telling& telling : record.sale ? record.sale->tellings : std::span<const Telling>()) {
      if (telling.stream == watch && telling.is_open()) found.push_back(telling.last);
    }
    return false;
  });
  return found;
}

bool ShopEvents::up_to_date() const {
  const KeyedLog& log = records_.shop_log();
  return idle() && search_.idle() && log.is_synced_up_to(log.end());
}

std::optional<Recipient> ShopEvents::payee_of(const RawTx& raw) const {
  const auto key = follows_any() ? chain_.recipient(raw) : std::nullopt;
  return key && log_.keys().contains(*key) ? key : std::nullopt;
}

void ShopEvents::appended(const Transaction& transaction) {
  if (!follows_any()) return;
  const std::uint64_t height = ledger_.height_of(transaction.id());
  if (height != 0) search_.note_confirmed(transaction.expiry(), height);
  note_sale(transaction.raw(), Settlement::Kind::kNone,
            /*may_be_confirmed=*/height != 0 || settlements_.undoing());
  if (height != 0) note_passed(transaction.id().fingerprint(), transaction.expiry());
}

// It only spares shops a gap, so it must not take the room of their sales. It waits in memory for more.
void ShopEvents::note_passed(Fingerprint id, Minute expiry) {
  if (!follows_any()) return;
  if (const PaymentRecord* record = records_.active(id); record != nullptr && record->sale) return;
  if (pool_.takes_confirmed()) {
    records_.shop_log().put({.id = id, .kind = ItemKind::kPassed, .pinned = false}, bytes_of(expiry));
  } else if (unnoted_.size() < ExpiredIds::kCapacity) {
    unnoted_.emplace_back(id, expiry);
  }
}

void ShopEvents::tell(Telling& telling, Event event) {
  event.stream = telling.stream;
  event.payee = telling.payee;
  event.previous = telling.last;
  const std::uint64_t seq = log_.add(event, options_.stamp_ms());
  const bool is_of_key = log_.head(telling.stream).kind == EventLog::StreamHead::Kind::kOfKey;
  telling.last = !is_of_key || event.hash ? seq : 0;
  telling.reached = telling.last != 0 ? log_.notes().reached : 0;
}

// A fast clock may have had it forgotten while it was live. The log still has what its streams were told.
PaymentRecord::Sale ShopEvents::forgotten_sale(const Header& payment) const {
  if (payment.expiry > log_.notes().forgotten_through) return {};
  const auto item = records_.shop_log().get(ItemKind::kSale, payment.id.fingerprint(), payment.expiry);
  return item ? records_.decode(*item).value().sale.value() : PaymentRecord::Sale{};
}

void ShopEvents::note_sale(const RawTx& raw, Settlement::Kind if_new, bool may_be_confirmed) {
  const auto payee = payee_of(raw);
  if (!payee) return;
  // Only a confirmed record can be on disk alone, and searching for each new sale would be dear.
  const bool may_be_known = may_be_confirmed || records_.active(raw.id().fingerprint()) != nullptr;
  const auto known = may_be_known ? records_.find(raw.id().fingerprint(), raw.header().expiry) : std::nullopt;
  PaymentRecord record = known.value_or(PaymentRecord::of(raw.header()));
  if (!known) record.settlement.kind = if_new;
  const std::size_t told_before = record.sale ? record.sale->tellings.size() : 0;
  if (!record.sale) record.sale = forgotten_sale(raw.header());
  std::vector<Telling>& tellings = record.sale->tellings;
  log_.keys().visit_streams(*payee, [&](StreamNumber stream) {
    if (std::ranges::count(tellings, stream, &Telling::stream) > 0) return;
    tellings.push_back({.stream = stream, .payee = *payee});
    tell(tellings.back(), {.type = EventType::kSeen, .id = raw.id(), .payment = raw});
  });
  if (tellings.size() > told_before) records_.update(record);
  changed(raw.id().fingerprint());
}

// It is judged at once, while the pool or the ledger still knows what the blocks so far did with it.
void ShopEvents::note_late_sale(const RawTx& raw) {
  note_sale(raw, Settlement::Kind::kUnjudged);
  settlements_.review(raw.id().fingerprint());
}

// The blocks so far may have confirmed a payment that the pool lacks.
void ShopEvents::note_unfindable() { search_.note_confirmed(0, log_.notes().reached); }

// Tells the search what earlier runs had told it. Missed payments that are still sought are reported later.
void ShopEvents::recall_blocks() {
  const auto oldest = ledger_.oldest_kept();
  if (!oldest || log_.watches().empty()) return;
  has_met_ledger_ = true;
  search_.note_confirmed(0, *oldest - 1);
  for (const auto& [expiry, height] : ledger_.recovered_expiries()) search_.note_confirmed(expiry, height);
  for (const MissedPayment& missed : ledger_.missed()) {
    if (missed.height > search_.blind_through() && !is_news(missed)) search_.note_confirmed(0, missed.height);
  }
}

void ShopEvents::meet_ledger() {
  log_.reach(ledger_.height());
  if (!std::exchange(has_met_ledger_, true)) note_unfindable();
}

void ShopEvents::confirmed_without_room(const Transaction& transaction) {
  note_unfindable();
  note_late_sale(transaction.raw());
}

void ShopEvents::confirmed_after_drop(const Transaction& transaction) {
  note_unfindable();
  // It may have been reported before, and a shop must not hear of one sale twice.
  if (!follows_any() || transaction.expiry() <= log_.notes().forgotten_through) return;
  // The relay seeks a payment for one lifetime at most.
  const Minute longest_life = ExpiryRange::from_peer(0).latest;
  std::erase_if(fetched_, [&](const auto& each) { return each.first + longest_life < clock_; });
  fetched_[transaction.expiry()].insert(transaction.id().fingerprint());
  note_late_sale(transaction.raw());
}

void ShopEvents::changed(Fingerprint id) {
  const PaymentRecord* record = records_.active(id);
  if (record != nullptr && record->sale && queued_.insert(id).second) queue_.push_back(id);
}

void ShopEvents::rolled_back(std::uint64_t height) {
  ++rollbacks_;
  late_keys_.clear();
  EventLog::Notes notes = log_.notes();
  const bool stands = notes.snapshot_mark != 0 && ledger_.mark_at(notes.snapshot) == notes.snapshot_mark;
  if (notes.snapshot <= height || stands) return;
  notes.snapshot = height;
  notes.snapshot_mark = ledger_.mark_at(height);
  log_.set_notes(notes, /*at_once=*/true);  // so the note of the fork outlasts the old ones
}

Place ShopEvents::announce_reset(std::uint64_t height) {
  if (!follows_any()) return {};
  add({.type = EventType::kGap, .stream = kEveryStream});
  EventLog::Notes notes = log_.notes();
  notes.reset_through = height;
  log_.set_notes(notes, /*at_once=*/true);
  options_.wake();
  return log_.end();
}

void ShopEvents::report_snapshot() {
  const BlockMark snapshot = ledger_.last_incomplete();
  EventLog::Notes notes = log_.notes();
  if (snapshot.height <= notes.snapshot) return;
  add({.type = EventType::kGap, .stream = kEveryStream, .height = snapshot.height});
  notes.snapshot = snapshot.height;
  notes.snapshot_mark = snapshot.mark;
  log_.set_notes(notes);
}

void ShopEvents::missed(std::uint64_t height, const TxId& id, bool awaited) {
  if (!follows_any()) return;
  missed_.push_back({height, id});
  if (awaited) undenied_.insert(height);
}

void ShopEvents::taken(const Block& piece) {
  if (!follows_any()) return;
  std::vector<MissedPayment> absent;
  for (const TxId& id : piece.confirmed) {
    const auto position = pool_.find(id.fingerprint());
    const std::uint64_t first = position ? 0 : ledger_.height_of(id);  // a snapshot may list it again
    position ? search_.note_confirmed(entry_at(pool_, *position).expiry, piece.height)
             : absent.push_back({first != 0 ? first : piece.height, id});
  }
  if (!absent.empty()) note_delivered(std::move(absent));
}

// A later start may no longer know that the pool had these. Returns whether it had any.
bool ShopEvents::note_delivered(std::vector<MissedPayment> absent) {
  const std::vector<MissedPayment> delivered = pool_.remove_delivered(absent);
  for (const MissedPayment& had : delivered) note_expired(had);
  return !delivered.empty();
}

// A block names a payment that has left the pool. That is a gap only for a watch that has got keys since.
void ShopEvents::note_expired(const MissedPayment& had) {
  search_.note_confirmed(0, had.height);
  if (!log_.watches().empty() && is_noted(had)) return;
  note_no_news(had.id.fingerprint(), had.height);
  for (const auto& [name, watch] : log_.watches()) {
    const EventLog::StreamHead& head = log_.head(watch);
    if ((!head.searching && head.keys_began_after < had.expired_by) || late_keys_[watch] == had.height)
      continue;
    const auto sale = records_.find(had.id.fingerprint()).value_or(PaymentRecord{}).sale;
    if (sale && std::ranges::count(sale->tellings, watch, &Telling::stream) > 0) continue;
    late_keys_[watch] = had.height;
    log_.reach(had.height);
    add({.type = EventType::kLateKey, .stream = watch, .height = had.height});
  }
}

bool ShopEvents::is_noted(const MissedPayment& missed) const {
  const auto noted = records_.shop_log().get(ItemKind::kMissed, missed.id.fingerprint());
  return noted && noted->as<std::uint64_t>() == missed.height;
}

void ShopEvents::note_no_news(Fingerprint key, std::uint64_t height) {
  records_.shop_log().put({.id = key, .kind = ItemKind::kMissed, .pinned = false}, bytes_of(height));
}

// Each id that a gap has named is noted. If it had too many to name, its block is noted instead.
bool ShopEvents::is_news(const MissedPayment& missed) const {
  const Fingerprint id = missed.id.fingerprint();
  if (std::ranges::any_of(fetched_, [&](const auto& each) { return each.second.contains(id); })) return false;
  const KeyedLog& log = records_.shop_log();
  if (is_noted(missed)) return false;
  return long_gaps_.contains(missed.height) ||
         !log.get(ItemKind::kMissed, {missed.height, ledger_.mark_at(missed.height)});
}

std::optional<Minute> ShopEvents::recall(const TxId& id) {
  const auto known = records_.find(id.fingerprint());
  const auto body = known && !known->sale ? records_.body(*known) : std::nullopt;
  if (known && (known->sale || (body && !follows(*body)))) return known->expiry;
  if (body && body->expiry() > log_.notes().forgotten_through) {
    note_late_sale(body->raw());
    return body->expiry();
  }
  const KeyedLog& log = records_.shop_log();
  const auto forgotten = log.get(ItemKind::kSale, id.fingerprint());
  if (!forgotten) {
    const auto passed = known ? std::nullopt : log.get(ItemKind::kPassed, id.fingerprint());
    const Minute expiry = passed ? passed->as<Minute>() : 0;
    return expiry > log_.notes().keys_began_after ? std::optional(expiry) : std::nullopt;
  }
  // After that time its shop may have forgotten it too.
  if (forgotten->expiry + EventLog::kMinutesFollowed <= pool_.minute() || !ledger_.confirmed(id))
    return std::nullopt;
  const PaymentRecord sale = records_.decode(*forgotten).value();
  PaymentRecord record = known ? *known : settlements_.new_record(sale.header());
  record.sale = sale.sale;
  records_.update(record);
  changed(id.fingerprint());
  return record.expiry;
}

void ShopEvents::report_gaps() {
  for (const MissedPayment& had : pool_.remove_delivered(missed_)) note_expired(had);
  std::map<std::uint64_t, Event> gaps;
  for (const MissedPayment& missed : std::exchange(missed_, {})) {
    if (!is_news(missed)) continue;
    if (const auto expiry = recall(missed.id)) {
      note_expired({missed.height, missed.id, *expiry});
      continue;
    }
    const Event empty{.type = EventType::kGap, .stream = kEveryStream, .height = missed.height};
    Event& gap = gaps.try_emplace(missed.height, empty).first->second;
    gap.awaited = undenied_.contains(missed.height);
    if (gap.count++ < kMostIdsInGap) {
      gap.others.push_back(missed.id);
      note_no_news(missed.id.fingerprint(), missed.height);
    } else if (long_gaps_.insert(missed.height).second) {
      note_no_news({missed.height, ledger_.mark_at(missed.height)}, missed.height);
    }
  }
  for (const auto& [height, gap] : gaps) add(gap);
  undenied_.clear();
  long_gaps_.erase(long_gaps_.begin(), long_gaps_.lower_bound(ledger_.oldest_kept().value_or(0)));
}

void ShopEvents::update(const IsCovered& covered) {
  if (!follows_any()) return;
  meet_ledger();
  follow_clock();
  report_snapshot();
  updated_at_height_ = ledger_.height();
  bool more = !search_.idle() && log_.has_room_for_sales() && search();
  more |= log_.keys().sweep();
  more |= log_.notes().is_audited == 0 && audit();
  for (; !timers_.empty() && timers_.begin()->first <= options_.monotonic(); timers_.erase(timers_.begin())) {
    timed_.erase(timers_.begin()->second);
    changed(timers_.begin()->second);
  }
  for (std::size_t done = 0; done < kPaymentsPerUpdate && !queue_.empty(); ++done, queue_.pop_front()) {
    compare(queue_.front(), covered);
    queued_.erase(queue_.front());
  }
  if (!unnoted_.empty() && pool_.takes_confirmed()) {
    for (const auto& [id, expiry] : std::exchange(unnoted_, {})) note_passed(id, expiry);
  }
  if (!missed_.empty()) report_gaps();

  KeyedLog& log = records_.shop_log();
  const bool may_seal = !awaited_ && log.is_synced_up_to(written_through_);
  // Sales don't wait for the disk, so neither does the rest of a file. A batch carries one file at most.
  if (may_seal || log_.is_cleaning())
    more |= log_.clean({pool_.synced_final_minute(), ledger_.oldest_kept().value_or(0)});
  if (may_seal) {
    EventLog::Notes notes = log_.notes();
    pool_.keep_records_from(notes.logged_before);
    notes.looked_through = pool_.end();
    if (!pool_.sweeping()) notes.logged_before = pool_.gone_through() + 1;
    notes.had_ledger = ledger_.oldest_kept() ? 1 : 0;
    notes.ledger_height = ledger_.newest_mark().height;
    notes.ledger_mark = ledger_.newest_mark().mark;
    if (notes.had_ledger != 0 && notes.reset_through == UINT64_MAX) notes.reset_through = ledger_.height();
    notes.unscanned_through = search_.idle() ? hidden_from_scans_ : UINT32_MAX;
    log_.set_notes(notes);
    if (log_.seal()) {
      awaited_ = pool_.end();
      written_through_ = log.end();
      pool_.hurry();
    }
  }
  if (awaited_ && pool_.synced() >= *awaited_) {
    awaited_.reset();
    log.write(/*urgent=*/true);
  }
  if (more || !queue_.empty()) options_.wake();
}

void ShopEvents::follow_clock() {
  const Minute now = pool_.lapsed_through();
  if (std::exchange(final_minute_, pool_.synced_final_minute()) != pool_.synced_final_minute())
    forget_unpaid(final_minute_);
  const Minute before = std::exchange(clock_, now);
  const Minute surely = pool_.surely_lapsed_through();
  const bool same_time = std::exchange(sure_clock_, surely) == surely && now == before;
  if (std::exchange(lacks_ledger_, ledger_.is_lacking()) == ledger_.is_lacking() && same_time) return;
  for (const Fingerprint id : records_.select([&](const PaymentRecord& record) {
         if (!record.sale) return false;
         const Told told = record.sale->told();
         return to_be_told(state_of(record, now, lacks_ledger_), told == Told::kCovered, told) != told;
       }))
    changed(id);
  // The clock was wrong, and the pool may have brought entries back.
  if (now < before) search_.want_all();
}

// If a block names one of these later, that is a gap.
void ShopEvents::forget_unpaid(Minute final_minute) {
  const auto unpaid_for = [&](Minute minutes) {
    return records_.select([&](const PaymentRecord& record) {
      return is_unpaid_sale(record) && record.expiry + minutes <= final_minute &&
             !queued_.contains(record.id.fingerprint());
    });
  };
  const std::vector<Fingerprint> ids =
      unpaid_for(unpaid_for(0).size() > PaymentRecords::kMostExpired ? 1 : EventLog::kMinutesFollowed);
  if (ids.empty()) return;
  EventLog::Notes notes = log_.notes();
  for (const Fingerprint id : ids) {
    PaymentRecord record = *records_.active(id);
    notes.forgotten_through = std::max(notes.forgotten_through, record.expiry);
    // A dropped block's note would pass for that of the next block at its height.
    if (records_.shop_log().get(ItemKind::kMissed, id)) note_no_news(id, 0);
    record.sale.reset();
    records_.update(record);
  }
  pool_.forget_expired_ids(ids);
  log_.set_notes(notes);
}

// Returns whether it can go on at once.
bool ShopEvents::search() {
  hidden_from_scans_ = std::max(hidden_from_scans_, pool_.expired_through());
  const bool more = search_.step(options_.monotonic(), [this](const RawTx& raw) { note_late_sale(raw); });
  std::erase_if(searching_, [&](const auto& each) {
    if (each.second > search_.done()) return false;
    log_.note_search(each.first, /*goes_on=*/false, search_.blind_through(), hidden_from_scans_);
    if (search_.blind_through() > log_.head(each.first).began_at)
      add({.type = EventType::kLateKey, .stream = each.first, .height = search_.blind_through()});
    return true;
  });
  return more;
}

// Likewise.
bool ShopEvents::audit() {
  const auto tell_again = [&](StreamNumber stream, Fingerprint id) {
    auto record = records_.find(id);
    if (!record || !record->sale) return;
    for (Telling& telling : record->sale->tellings)
      telling.block_dropped |= telling.stream == stream && telling.told == Told::kConfirmed;
    records_.update(*record);
    changed(id);
  };
  if (audit_.step(log_, ledger_, tell_again)) return true;
  EventLog::Notes notes = log_.notes();
  notes.is_audited = 1;
  log_.set_notes(notes);
  return false;
}

// A count never leaps ahead, so one timer is enough, whatever happens meanwhile.
bool ShopEvents::is_safe(const TxId& covered) {
  if (!covered_for_ || timed_.contains(covered.fingerprint())) return false;
  const Duration left = kSafeAfter - covered_for_(covered);
  if (left <= Duration{}) return true;
  timed_.insert(covered.fingerprint());
  timers_.emplace(options_.monotonic() + left, covered.fingerprint());
  return false;
}

// The chain may have come back to that block, or a start may have played the rollback again.
bool ShopEvents::names_another_block(const Telling& telling, const PaymentRecord& record) const {
  if (state_of(record, clock_) != PaymentState::kConfirmed) return false;
  const auto told = log_.at(telling.stream, telling.last);
  const std::uint64_t height = record.settlement.height;
  return !told || told->event.height != height || told->event.hash != ledger_.hash_at(height);
}

bool ShopEvents::was_pledged(const TxId& id) const {
  const PaymentRecord* record = records_.active(id.fingerprint());
  return record != nullptr && record->sale && std::ranges::any_of(record->sale->tellings, &Telling::pledged);
}

void ShopEvents::compare(Fingerprint id, const IsCovered& covered) {
  settlements_.review(id);
  const PaymentRecord* known = records_.active(id);
  if (known == nullptr || !known->sale) return;
  PaymentRecord record = *known;
  const auto position = pool_.find(id);
  const auto contested = position && pool_.contested(*position) ? pool_.body(*position) : std::nullopt;
  const std::vector<TxId> rivals = contested ? pool_.conflicting_ids(*contested) : std::vector<TxId>();
  const bool is_covered = position && covered(record.id);
  for (Telling& telling : record.sale->tellings) {
    const bool has_moved =
        std::exchange(telling.block_dropped, false) && names_another_block(telling, record);
    if (has_moved || telling.is_overtaken(record.settlement)) {
      telling.told = Told::kOpen;
      tell(telling, {.type = EventType::kUnsettled, .id = record.id});
    }
    // While the time is in doubt, an expiry is neither told nor taken back.
    const Minute minute = telling.told < Told::kExpired ? sure_clock_ : clock_;
    const Told truth = to_be_told(state_of(record, minute, lacks_ledger_), is_covered, telling.told);
    while (const auto type = next_event(telling, truth, rivals)) {
      Event event{.type = *type, .id = record.id};
      if (type == EventType::kConflict) event.others = rivals;
      if (type == EventType::kConfirmed) event.height = record.settlement.height;
      if (type == EventType::kConfirmed) event.hash = ledger_.hash_at(event.height);
      tell(telling, std::move(event));
    }
    if (telling.is_open() && !telling.pledged && (is_pledged_(record.id) || was_pledged(record.id))) {
      telling.pledged = true;
      tell(telling, {.type = EventType::kPledged, .id = record.id});
    }
    // Shops that read a key's own stream take any event after `covered` for the end of that.
    if (log_.head(telling.stream).kind != EventLog::StreamHead::Kind::kWatch) continue;
    const bool was_safe = telling.safe;
    telling.safe = truth == Told::kCovered && (was_safe || is_safe(record.id));
    if (telling.safe && !was_safe) tell(telling, {.type = EventType::kSafe, .id = record.id});
  }
  records_.update(record);
}

}  // namespace larkspur::store
