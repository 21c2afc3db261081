#include "store/events/shop_events.hpp"

namespace larkspur::store {
namespace {

KeyCopy::Follower watch_named(std::string_view name) {
  return {TxId::of(Bytes(name.begin(), name.end())).bytes, /*is_watch=*/true};
}

std::optional<ShopEvents::KnownSale> known_sale(const TableView* view, const ShopNotes& notes,
                                                bool lacks_ledger, const TxId& id) {
  if (view == nullptr) return std::nullopt;
  auto sale = SaleTable::read(*view, Table::kOpenSales, id.fingerprint());
  if (!sale) sale = SaleTable::read(*view, Table::kClosedSales, id.fingerprint());
  if (!sale || sale->id != id || (sale->list.serial.value() != 0 && !sale->is_confirmed()))
    return std::nullopt;
  const SaleVerdict& verdict = sale->verdict;
  const auto& [above, through, before_step] = notes.unvouched;
  const bool is_lost = verdict.height > above && verdict.height <= through && verdict.step < before_step;
  return ShopEvents::KnownSale{sale->header(), state_of(*sale, notes.lapsed_through, lacks_ledger),
                               verdict.height, sale->is_confirmed() && (is_lost || verdict.height == 0)};
}

}  // namespace

ShopEvents::ShopEvents(const Chain& chain, Folder& folder, const Alarm& alarm, LedgerTables& tables,
                       DurablePool& pool, DurableLedger& ledger, Options options)
    : chain_(chain),
      folder_(folder),
      alarm_(alarm),
      pool_(pool),
      ledger_(ledger),
      options_(std::move(options)),
      tables_(chain, folder, tables,
              {options_.wall_ms, options_.kept_bytes, options_.needs_ledger, [this](ShopNews news) {
                 const std::lock_guard lock(mutex_);
                 news_.push_back(std::move(news));
               }}) {}

bool ShopEvents::needs_bodies(Position end, bool some_expired) const {
  return keys().size() > 0 && (some_expired || end > notes_.pool.looked_through);
}

void ShopEvents::recovered(Position position, const Transaction& transaction, PoolLog::Age age) {
  if (position < notes_.pool.looked_through || keys().size() == 0) return;
  if (age != PoolLog::Age::kLive && transaction.expiry() <= notes_.rested_through) return;
  if (const auto payee = chain_.recipient(transaction.raw()); payee && keys().contains(*payee))
    due_for_all_ = enqueue({.id = transaction.id(), .raw = transaction.raw()});
}

void ShopEvents::start() {
  tables_.start(pool_.end());
  poll();
  if (!follows_any()) return;
  if (notes_.pool.unscanned_through > pool_.gone_through()) search_.want_all();
  for (auto& [watch, search] : searching_) search.second = search_.wanted();
  // Tells the search what earlier runs had told it.
  const auto oldest = ledger_.oldest_kept();
  if (!oldest) return;
  has_met_ledger_ = true;
  search_.note_confirmed(0, *oldest - 1);
  for (const KeptBlock& block : ledger_.committed().with_contents())
    search_.note_confirmed(block.soonest_expiry, block.height);
  if (ledger_.committed().head.needs_snapshot) {
    newest_imported_stray_ = ledger_.strays().newest();
  } else {
    search_.note_confirmed(0, ledger_.strays().newest());
  }
}

// An imported block has only ids. The snapshot brings its payments, unless it begins above that block.
std::uint64_t ShopEvents::blind_through() {
  const LedgerHead& ledger = ledger_.committed().head;
  const bool is_replaced = !ledger.needs_snapshot && !ledger_.has_step();
  if (is_replaced)
    search_.note_confirmed(0, std::min(std::exchange(newest_imported_stray_, 0), ledger.inherited_through));
  return std::max(search_.blind_through(), newest_imported_stray_);
}

std::uint64_t ShopEvents::enqueue(Task task) {
  if (task.order) due_for_keys_ = queued() + 1;
  queue_.push_back(std::move(task));
  return queued();
}

StreamNumber ShopEvents::stream_for(const KeyCopy::Follower& follower) {
  const auto [found, is_new] = numbers_.try_emplace(follower, static_cast<StreamNumber>(streams_.size()));
  if (!is_new) return found->second;
  Stream& stream = streams_.emplace_back();
  stream.name = follower.name;
  stream.kind = follower.is_watch ? StreamHead::Kind::kWatch : StreamHead::Kind::kOfKey;
  if (!follower.is_watch)
    stream.due = enqueue({[follower](ShopTables& tables) { tables.begin_stream(follower); }});
  options_.wake();
  return found->second;
}

StreamNumber ShopEvents::follow(const Recipient& key) { return stream_for({key}); }

StreamNumber ShopEvents::change_watch(std::string_view name, std::vector<Recipient> added,
                                      std::vector<Recipient> removed, bool fresh) {
  const KeyCopy::Follower follower = watch_named(name);
  const bool begins = !numbers_.contains(follower);
  const StreamNumber watch = stream_for(follower);
  streams_[watch].due =
      enqueue({[=, added = std::move(added), removed = std::move(removed)](ShopTables& tables) {
        if (begins) tables.begin_stream(follower);
        tables.change_keys(watch, added, removed, fresh);
      }});
  options_.wake();
  return watch;
}

bool ShopEvents::end_watch(std::string_view name) {
  const auto watch = find_watch(name);
  if (!watch) return false;
  numbers_.erase(watch_named(name));
  streams_[*watch].kind = StreamHead::Kind::kEnded;
  enqueue({[watch](ShopTables& tables) { tables.end_stream(*watch); }});
  options_.wake();
  return true;
}

std::optional<StreamNumber> ShopEvents::find_watch(std::string_view name) const {
  const auto found = numbers_.find(watch_named(name));
  return found != numbers_.end() ? std::optional(found->second) : std::nullopt;
}

std::vector<std::uint64_t> ShopEvents::last_events_of_open_sales(StreamNumber watch) const {
  std::vector<std::uint64_t> found;
  for (const auto& [id, sale] : open_) {
    for (const auto& [stream, last] : sale.last_events) {
      if (stream == watch) found.push_back(last);
    }
  }
  return found;
}

StreamView ShopEvents::view_of(StreamNumber stream) {
  StreamHead shown = head(stream);
  if (shown.searching != 0) shown.keys_began_at = std::max(shown.keys_began_at, blind_through());
  return {chain_, view_, stream, shown, notes_};
}

void ShopEvents::read(StreamNumber stream, std::function<void(const StreamView&)> job) {
  read([view = view_of(stream), job = std::move(job)] { job(view); });
}

void ShopEvents::read(ReadJob job) {
  const auto perform = [this](std::vector<ReadJob> jobs) {
    for (ReadJob& each : jobs) std::exchange(each, {})();
    options_.wake();
  };
  if (!reader_)
    reader_.emplace(read_error_, DiskThread<ReadJob>::Habits{perform, [](auto) { return Duration(); }});
  reader_->add(std::move(job), /*urgent=*/true);
}

void ShopEvents::read_sale(const TxId& id, std::function<void(std::optional<KnownSale>)> found) {
  read([id, view = view_, notes = notes_, lacks_ledger = ledger_.is_lacking(), found = std::move(found)] {
    found(known_sale(view.get(), notes, lacks_ledger, id));
  });
}

std::optional<ShopEvents::KnownSale> ShopEvents::find_sale(const TxId& id) const try {
  return known_sale(view_.get(), notes_, ledger_.is_lacking(), id);
} catch (const DiskError&) {
  ledger_.fail();
  throw;
}

bool ShopEvents::was_pledged(const TxId& id) const {
  const auto found = open_.find(id.fingerprint());
  return found != open_.end() && found->second.pledged;
}

bool ShopEvents::has_caught_up(StreamNumber stream, Wait& wait) const {
  using enum Wait::For;
  // A fork that waits for the disk may take back what a shop is about to ship on.
  if (!has_followed_ledger() || ledger_.has_fork()) return false;
  const std::uint64_t due = std::max(streams_[stream].due, due_for_all_);
  if (wait.what == kStep) wait = {kTasks, due, search_.done()};
  if (wait.what == kTasks && has_done(wait.until))
    wait = search_.wanted() == wait.searched ? Wait{kFindings} : Wait{kSearch, search_.wanted()};
  if (wait.what == kSearch && search_.done() >= wait.until) wait = {kFindings, due};
  return wait.what == kFindings && has_done(wait.until);
}

bool ShopEvents::up_to_date() const {
  return !follows_any() || (has_followed_ledger() && has_done(queued()) && search_.idle());
}

bool ShopEvents::note_sale(const RawTx& raw, bool is_fresh) {
  const auto payee = chain_.recipient(raw);
  bool is_followed = false;
  if (!payee) return false;
  keys().visit_streams(*payee, [&](StreamNumber stream) {
    streams_[stream].due = queued() + 1;
    is_followed = true;
  });
  if (!is_followed) return false;
  open_.try_emplace(raw.id().fingerprint(), OpenSale{{raw.id()}}).first->second.is_queued = true;
  enqueue({.id = raw.id(), .raw = raw, .is_fresh = is_fresh});
  return true;
}

void ShopEvents::appended(const Transaction& transaction) {
  // Before `start`, the ledger brings back what the pool had lacked.
  if (!follows_any()) return recovered(UINT64_MAX, transaction, PoolLog::Age::kLive);
  const std::uint64_t height = ledger_.height_of(transaction.id().fingerprint());
  if (height != 0) search_.note_confirmed(transaction.expiry(), height);
  // Otherwise the step that is coming to show has told of it.
  if (height <= ledger_.height()) note_sale(transaction.raw(), /*is_fresh=*/true);
}

void ShopEvents::confirmed_outside_pool(const TxId& id) {
  if (follows_any()) search_.note_confirmed(0, ledger_.height_of(id.fingerprint()));
}

void ShopEvents::changed(Fingerprint id) {
  const auto found = open_.find(id);
  if (found == open_.end() || std::exchange(found->second.is_queued, true)) return;
  const std::uint64_t task = enqueue({.id = found->second.id});
  for (const auto& [stream, last] : found->second.last_events) streams_[stream].due = task;
  if (found->second.last_events.empty()) due_for_all_ = task;  // the writer has yet to name its streams
}

void ShopEvents::taken(const Block& piece) {
  if (!follows_any()) return;
  for (const RawTx& raw : piece.transactions) search_.note_confirmed(raw.header().expiry, piece.height);
}

void ShopEvents::poll() {
  try {
    read_error_.throw_if_raised();
  } catch (const DiskError&) {
    ledger_.fail();
  }
  std::unique_lock lock(mutex_);
  std::vector<ShopNews> all = std::exchange(news_, {});
  lock.unlock();
  for (ShopNews& news : all) show(news);
}

void ShopEvents::show(ShopNews& news) {
  view_ = std::move(news.view);
  notes_ = news.notes;
  for (const Recipient& key : news.new_keys) search_.want(key);
  for (const auto& [number, head] : news.heads) {
    if (number == streams_.size()) {
      streams_.push_back({head});
      if (!head.has_ended()) numbers_[KeyCopy::Follower::of(head)] = number;
    }
    Stream& stream = streams_[number];
    if (head.searching != 0 && (!stream.is_kept || head.searching != stream.searching))
      searching_[number] = {head.searching, search_.wanted()};
    const StreamHead::Kind kind = std::max(stream.kind, head.kind);  // an end counts at once
    stream = {head, stream.due, /*is_kept=*/true};
    stream.kind = kind;
  }
  for (ShopNews::OfSale& sale : news.sales) show(sale);
  if (follows_any()) pool_.keep_records_from(notes_.pool.logged_before);
  if (news.wants_turn || news.is_of_step) enqueue({});
  if (news.is_of_step) {
    has_followed_ledger_ = false;
    unsent_.clear();
    made_ = 0;
  } else if (!under_way_.empty()) {
    done_ = under_way_.front();
    under_way_.pop_front();
  }
  rollbacks_ += news.drops_blocks ? 1 : 0;
}

void ShopEvents::show(ShopNews::OfSale& sale) {
  const Fingerprint id = sale.id.fingerprint();
  if (!sale.is_open) return void(open_.erase(id));
  const auto [found, is_new] = open_.try_emplace(id);
  static_cast<ShopNews::OfSale&>(found->second) = std::move(sale);
  if (is_new) changed(id);
}

// The blocks so far may have confirmed a payment that the pool lacks.
void ShopEvents::meet_ledger() {
  if (!std::exchange(has_met_ledger_, true))
    search_.note_confirmed(0, std::max(notes_.reached, ledger_.height()));
}

// Returns whether it can go on at once.
bool ShopEvents::search() {
  // It leaves some room for the further events of the sales so far, and for blocks.
  if (!search_.idle() && !folder_.space().has_room_for(folder_.space().reserve() / 16)) return false;
  if (!search_.idle()) hidden_from_scans_ = std::max(hidden_from_scans_, pool_.expired_through());
  const bool more = search_.step(options_.monotonic(), [this](const RawTx& raw) {
    if (note_sale(raw, /*is_fresh=*/false)) found_through_ = queued();
  });
  std::erase_if(searching_, [&](const auto& each) {
    if (each.second.second > search_.done()) return false;
    streams_[each.first].due = enqueue({[each, height = blind_through()](ShopTables& tables) {
      tables.searched(each.first, each.second.first, height);
    }});
    return true;
  });
  return more;
}

PoolProgress ShopEvents::progress() const {
  return {pool_.end(), pool_.sweeping() ? notes_.pool.logged_before : pool_.gone_through() + 1,
          search_.idle() && has_done(due_for_keys_) ? hidden_from_scans_ : UINT32_MAX};
}

Time ShopEvents::next_due() const {
  if (ledger_.has_step()) return step_goes_at_;
  // The end of a turn wakes the shell.
  const Time search_due = has_done(found_through_) ? search_.due() : kNever;
  return std::min(search_due, timers_.empty() ? kNever : timers_.begin()->first);
}

void ShopEvents::update(const IsCovered& covered) {
  if (!follows_any() || ledger_.has_step()) return;
  poll();
  meet_ledger();
  has_followed_ledger_ = true;
  const Minute now = pool_.lapsed_through();
  // The pool may have brought entries back.
  if (now < clock_) search_.want_all();
  // A step says what has expired, once there is a block.
  if (std::exchange(clock_, now) != now && (ledger_.height() == 0 || !options_.needs_ledger)) {
    has_new_clock_ = true;
    due_for_all_ = enqueue({});
  }
  for (; !timers_.empty() && timers_.begin()->first <= options_.monotonic(); timers_.erase(timers_.begin())) {
    if (const auto found = open_.find(timers_.begin()->second); found != open_.end())
      found->second.is_timed = false;
    changed(timers_.begin()->second);
  }
  if (has_done(found_through_) && search()) options_.wake();

  const PoolProgress reached = progress();
  if (has_done(queued()) &&
      (final_minute_ != pool_.synced_final_minute() || reached.logged_before != notes_.pool.logged_before ||
       reached.unscanned_through != notes_.pool.unscanned_through))
    enqueue({});
  if (made_ < queue_.size()) make_turn(covered);
  if (under_way_.empty()) send_turn();
}

bool ShopEvents::makes_way() {
  while (send_turn()) continue;
  const Time now = options_.monotonic();
  step_goes_at_ = std::min(step_goes_at_, now + kLongestWaitOfStep);
  if (unsent_.empty() || now >= step_goes_at_) step_goes_at_ = kNever;
  return step_goes_at_ == kNever;
}

bool ShopEvents::send_turn() {
  if (unsent_.empty()) return false;
  MadeTurn& first = unsent_.front();
  first.is_closed = true;
  if (pool_.synced() < first.awaited) return pool_.hurry(), false;
  under_way_.push_back(sent_ += first.tasks);
  made_ -= first.tasks;
  queue_.erase(queue_.begin(), queue_.begin() + static_cast<std::ptrdiff_t>(first.tasks));
  has_new_clock_ &= first.turn.lapsed_through != clock_;
  ledger_.between_steps([&tables = tables_, turn = std::move(first.turn)] { tables.take(turn); });
  unsent_.pop_front();
  return true;
}

// One turn grows while the one before it waits. With both full, the rest waits for the writer.
void ShopEvents::make_turn(const IsCovered& covered) {
  if (unsent_.empty() || (unsent_.size() == 1 && unsent_.back().is_closed)) unsent_.emplace_back();
  MadeTurn& made = unsent_.back();
  const std::size_t count = made.is_closed ? 0 : std::min(queue_.size() - made_, kTasksPerTurn - made.tasks);
  if (count == 0) return;
  ShopTables::Turn& turn = made.turn;
  turn.final_minute = final_minute_ = pool_.synced_final_minute();
  has_new_clock_ &= ledger_.height() == 0 || !options_.needs_ledger;
  if (has_new_clock_) turn.lapsed_through = clock_;
  for (const Task& task : queue_ | std::views::drop(made_) | std::views::take(count)) {
    if (task.order) turn.orders.emplace_back(task.order);
    if (!task.id || (!task.raw && !open_.contains(task.id->fingerprint()))) continue;
    made.awaited = pool_.end();
    turn.orders.emplace_back(word_on(task, covered));
  }
  made.tasks += count;
  made_ += count;
  if (made_ == queue_.size()) turn.pool = progress();
}

// A count never leaps ahead, so one timer is enough, whatever happens meanwhile.
bool ShopEvents::is_safe(OpenSale& covered) {
  if (!covered_for_ || covered.is_timed) return false;
  const Duration left = kSafeAfter - covered_for_(covered.id);
  if (left <= Duration{}) return true;
  covered.is_timed = true;
  timers_.emplace(options_.monotonic() + left, covered.id.fingerprint());
  return false;
}

PoolWord ShopEvents::word_on(const Task& task, const IsCovered& covered) {
  using enum SaleVerdict::Kind;
  PoolWord word{task.id.value(), task.raw};
  const Fingerprint id = word.id.fingerprint();
  if (task.raw && (task.is_fresh || ledger_.accounts().is_resident()))
    word.account = ledger_.account(task.raw->header().sender);
  if (const auto position = pool_.find(id)) {
    const auto contested = pool_.contested(*position) ? pool_.body(*position) : std::nullopt;
    if (contested) word.rivals = pool_.conflicting_ids(*contested);
    word.covered = covered(word.id);
    if (const Fate fate = entry_at(pool_, *position).fate; is_settled(fate)) {
      word.fate = fate == Fate::kConfirmed ? kConfirmed : kReplaced;
      word.height = pool_.height_at(*position);
    }
  }
  if (const std::uint64_t height = ledger_.height_of(id)) word.fate = kConfirmed, word.height = height;
  if (word.fate != kUnspent && word.height == 0) word.height = ledger_.height();
  word.pledged = is_pledged_(word.id) || was_pledged(word.id);
  if (const auto found = open_.find(id); found != open_.end()) {
    found->second.is_queued = false;
    word.safe = word.covered && is_safe(found->second);
  }
  return word;
}

}  // namespace larkspur::store
