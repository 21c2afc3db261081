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

ShopEvents::ShopEvents(const Chain& chain, Folder& folder, PaymentRecords& records, Settlements& settlements,
                       DurablePool& pool, const DurableLedger& ledger, Options options)
    : chain_(chain),
      records_(records),
      settlements_(settlements),
      pool_(pool),
      ledger_(ledger),
      options_(std::move(options)),
      log_(chain, records, options_.kept_bytes),
      copy_(folder) {}

void ShopEvents::recovered(Position position, const Transaction& transaction, PoolLog::Age age) {
  if (position < log_.notes().looked_through) return;
  if (age != PoolLog::Age::kLive && transaction.expiry() <= log_.notes().forgotten_through) return;
  // If an earlier run deleted it long ago, the ledger may have dropped its block too.
  const bool is_old = age == PoolLog::Age::kExpired &&
                      (transaction.expiry() + 10) * std::int64_t{60'000} < options_.wall_ms();
  note_sale(transaction.raw(), is_old ? Settlement::Kind::kUnjudged : Settlement::Kind::kNone);
}

// The log has lost changes that the copy has. What the blocks so far paid to those keys is a gap.
void ShopEvents::take_back_keys(KeyCopy::Followers copied) {
  const bool had_none = !follows_any() && copy_.has_had_log();
  for (const auto& [name, watch] : std::map(log_.watches())) {
    if (!copied.contains({name, /*is_watch=*/true})) end_watch(watch);
  }
  std::map<Recipient, std::vector<Recipient>> removed;
  log_.keys().visit_all([&](StreamNumber stream, const Recipient& key) {
    const auto found = copied.find({log_.head(stream).key, /*is_watch=*/true});
    if (found != copied.end() && !found->second.contains(key)) removed[found->first.name].push_back(key);
  });
  for (const auto& [follower, keys] : copied) {
    follower.is_watch
        ? change_keys(follower.name, {keys.begin(), keys.end()}, removed[follower.name], /*fresh=*/false)
        : follow(follower.name);
  }
  if (had_none && ledger_.height() > 0)
    add({.type = EventType::kGap, .stream = kEveryStream, .height = ledger_.height()});
}

bool ShopEvents::seal() {
  copy_.hand_over(log_, records_.shop_log());
  return log_.seal();
}

void ShopEvents::start() {
  if (auto copied = copy_.if_ahead_of(log_)) take_back_keys(std::move(*copied));
  if (!follows_any()) return;
  recall_blocks();
  meet_ledger();
  const EventLog::Notes found = log_.notes();
  pool_.keep_records_from(found.logged_before);
  const bool has_forked = !ledger_.committed().may_have_had(branch());
  rolled_back(ledger_.height());
  EventLog::Notes notes = log_.notes();
  if (has_forked) notes.is_audited = 0;  // the new branch may list a sale at the same height
  report_lost_blocks(notes);
  // A pool that has been removed starts again from position 0.
  notes.looked_through = std::min(notes.looked_through, pool_.end());
  if (notes != log_.notes()) log_.set_notes(notes, /*at_once=*/true);
  const bool must_flush = log_.notes() != found;
  report_gap();
  ledger_.read_bodies(std::bind_front(&ShopEvents::taken, this));
  if (notes.unscanned_through > pool_.gone_through()) search_.want_all();
  for (StreamNumber stream = 0; stream < log_.stream_count(); ++stream) {
    if (log_.head(stream).searching) searching_[stream] = search_.wanted();
  }
  for (const Fingerprint id :
       records_.select([](const PaymentRecord& record) { return record.sale.has_value(); }))
    changed(id);
  // Once the ledger has a block again, or the pool has grown, nothing else shows what happened to them.
  if (!settlements_.has_erased() && !must_flush && records_.notes().fork == PaymentRecords::kNoFork) return;
  seal();
  records_.shop_log().flush();
}

// The ledger has gone, or it or the log is from an older copy of the folder than the other.
void ShopEvents::report_lost_blocks(EventLog::Notes& notes) {
  const LedgerHead& head = ledger_.committed().head;
  const bool is_gone = notes.had_ledger != 0 && !ledger_.oldest_kept();
  const bool is_older = ledger_.oldest_kept() && notes.ledger_steps > head.steps;
  if (!is_gone && !is_older && notes.ledger_height >= head.heard_through) return;
  add({.type = EventType::kGap, .stream = kEveryStream});
  notes.reset_through = is_gone ? UINT64_MAX : std::max(notes.ledger_height, ledger_.height());
  notes.had_ledger = is_gone ? 0 : 1;
  notes.ledger_steps = head.steps;
  notes.ledger_gap = head.gap;
}

StreamNumber ShopEvents::begin_stream(const std::function<StreamNumber()>& add_to_log) {
  if (const LedgerHead& head = ledger_.committed().head; !follows_any())
    log_.set_notes({.snapshot = head.gap_height,
                    .snapshot_mark = ledger_.mark_at(head.gap_height),
                    .is_audited = 1,
                    .ledger_height = ledger_.height(),
                    .ledger_mark = ledger_.newest_mark().mark,
                    .ledger_gap = head.gap});
  log_.reach(ledger_.height());
  const StreamNumber stream = add_to_log();
  add({.type = EventType::kStart, .stream = stream});
  return stream;
}

StreamNumber ShopEvents::follow(const Recipient& key) {
  if (const auto known = log_.stream_of_key(key)) return *known;
  copy_.note({key});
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
  return change_keys(EventLog::hash_of_name(name), std::move(added), std::move(removed), fresh);
}

StreamNumber ShopEvents::change_keys(const Recipient& name, std::vector<Recipient> added,
                                     std::vector<Recipient> removed, bool fresh) {
  const bool known = log_.watches().contains(name);
  const StreamNumber watch =
      known ? log_.watches().at(name) : begin_stream([&] { return log_.add_watch(name); });
  const bool has_removed = log_.keys().remove(watch, removed);
  added = log_.keys().add(watch, std::move(added));
  if (!known || has_removed || !added.empty())
    copy_.note({name, /*is_watch=*/true}, added, std::move(removed));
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
  if (watch) end_watch(*watch);
  options_.wake();
  return watch.has_value();
}

void ShopEvents::end_watch(StreamNumber watch) {
  copy_.note_end({log_.head(watch).key, /*is_watch=*/true});
  log_.end_watch(watch);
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
  const std::uint64_t height = ledger_.height_of(transaction.id().fingerprint());
  if (height != 0) search_.note_confirmed(transaction.expiry(), height);
  note_sale(transaction.raw(), Settlement::Kind::kNone,
            /*may_be_confirmed=*/height != 0 || settlements_.undoing());
}

void ShopEvents::tell(Telling& telling, Event event) {
  event.stream = telling.stream;
  event.payee = telling.payee;
  event.previous = telling.last;
  const std::uint64_t seq = log_.add(event, options_.wall_ms());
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
  if (!follows(raw)) return;
  note_sale(raw, Settlement::Kind::kUnjudged);
  settlements_.review(raw.id().fingerprint());
}

// The blocks so far may have confirmed a payment that the pool lacks.
void ShopEvents::note_unfindable() { search_.note_confirmed(0, log_.notes().reached); }

// Tells the search what earlier runs had told it.
void ShopEvents::recall_blocks() {
  const auto oldest = ledger_.oldest_kept();
  if (!oldest || log_.watches().empty()) return;
  has_met_ledger_ = true;
  search_.note_confirmed(0, *oldest - 1);
  for (const KeptBlock& block : ledger_.committed().with_contents())
    search_.note_confirmed(block.soonest_expiry, block.height);
  search_.note_confirmed(0, ledger_.strays().newest());
}

void ShopEvents::meet_ledger() {
  log_.reach(ledger_.height());
  if (!std::exchange(has_met_ledger_, true)) note_unfindable();
}

void ShopEvents::confirmed_outside_pool(const TxId& id) {
  if (follows_any()) search_.note_confirmed(0, ledger_.height_of(id.fingerprint()));
}

void ShopEvents::changed(Fingerprint id) {
  const PaymentRecord* record = records_.active(id);
  if (record != nullptr && record->sale && queued_.insert(id).second) queue_.push_back(id);
}

void ShopEvents::rolled_back(std::uint64_t height) {
  ++rollbacks_;
  EventLog::Notes notes = log_.notes();
  const bool stands = notes.snapshot_mark != 0 && ledger_.mark_at(notes.snapshot) == notes.snapshot_mark;
  if (notes.snapshot <= height || stands) return;
  notes.snapshot = height;
  notes.snapshot_mark = ledger_.mark_at(height);
  log_.set_notes(notes);
}

void ShopEvents::report_gap() {
  const LedgerState& state = ledger_.committed();
  EventLog::Notes notes = log_.notes();
  if (state.head.gap == 0 || std::exchange(notes.ledger_gap, state.head.gap) == state.head.gap) return;
  const std::uint64_t height = state.head.gap_height;
  add({.type = EventType::kGap, .stream = kEveryStream, .height = height});
  if (height == 0) notes.reset_through = state.height();
  if (height != 0) std::tie(notes.snapshot, notes.snapshot_mark) = std::pair(height, ledger_.mark_at(height));
  log_.set_notes(notes);
}

void ShopEvents::taken(const Block& piece) {
  if (!follows_any()) return;
  log_.reach(piece.height);
  report_gap();
  for (const RawTx& raw : piece.transactions) {
    search_.note_confirmed(raw.header().expiry, piece.height);
    note_late_sale(raw);
  }
  for (const RawTx& raw : piece.failed) note_late_sale(raw);
}

void ShopEvents::update(const IsCovered& covered) {
  if (!follows_any()) return;
  meet_ledger();
  follow_clock();
  report_gap();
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
    notes.ledger_steps = ledger_.committed().head.steps;
    if (notes.had_ledger != 0 && notes.reset_through == UINT64_MAX) notes.reset_through = ledger_.height();
    notes.unscanned_through = search_.idle() ? hidden_from_scans_ : UINT32_MAX;
    log_.set_notes(notes);
    if (seal()) {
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
  if (std::exchange(lacks_ledger_, ledger_.is_lacking()) == ledger_.is_lacking() && now == before) return;
  for (const Fingerprint id : records_.select([&](const PaymentRecord& record) {
         if (!record.sale) return false;
         const Told told = record.sale->told();
         return to_be_told(state_of(record, now, lacks_ledger_), told == Told::kCovered, told) != told;
       }))
    changed(id);
  // The clock was wrong, and the pool may have brought entries back.
  if (now < before) search_.want_all();
}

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
    record.sale.reset();
    records_.update(record);
  }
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
  const auto tell_again = [&](StreamNumber stream, Fingerprint id, std::uint64_t seq) {
    auto record = records_.find(id);
    if (!record || !record->sale) return;
    for (Telling& telling : record->sale->tellings) {
      if (telling.stream != stream || telling.told != Told::kConfirmed) continue;
      telling.block_dropped = true;
      if (telling.last == 0) std::tie(telling.last, telling.reached) = std::pair(seq, log_.notes().reached);
    }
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
// Older releases kept no link to the last event, so only an audit can find that.
bool ShopEvents::names_another_block(const Telling& telling, const PaymentRecord& record) {
  if (state_of(record, clock_) != PaymentState::kConfirmed) return false;
  if (telling.last == 0) {
    EventLog::Notes notes = log_.notes();
    notes.is_audited = 0;
    log_.set_notes(notes);
    audit_ = {};
    options_.wake();
    return false;
  }
  const auto told = log_.at(telling.stream, telling.last);
  const std::uint64_t height = record.settlement.height;
  if (told && !told->event.hash) return height != 0 && told->event.height != height;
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
    const Told truth = to_be_told(state_of(record, clock_, lacks_ledger_), is_covered, telling.told);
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
