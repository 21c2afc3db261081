#include "store/events/shop_events.hpp"

namespace larkspur::store {
namespace {

using Payment = ReportedPayments::Payment;
using Stage = ReportedPayments::Stage;

constexpr std::int64_t kMinuteMs = 60'000;

// Only the ledger's record shows that it is replaced.
bool is_replaced_by_record(const Payment& payment) {
  return payment.stage == Stage::kReplaced && payment.height != ReportedPayments::kBeforeReset &&
         (payment.height == 0 || payment.height >= ReportedPayments::kByRecord);
}

bool was_replaced_before_reset(const Payment& payment) {
  return payment.stage == Stage::kReplaced && payment.height == ReportedPayments::kBeforeReset;
}

// It is unpaid, and once it has left the pool, its sender's account tells whether it is replaced.
bool has_lapsed(const Payment& payment) {
  return payment.height != ReportedPayments::kBeforeReset &&
         (payment.stage == Stage::kExpired ||
          (payment.stage == Stage::kReplaced && !is_replaced_by_record(payment)));
}

// Nothing, unless it was replaced in a block that a fork may have dropped, and has not been compared since.
std::optional<std::uint64_t> fork_below_replacement(const Payment& payment) {
  if (!has_lapsed(payment) || (payment.height & ReportedPayments::kForked) == 0) return std::nullopt;
  return payment.height & ~ReportedPayments::kForked;
}

// The ledger has forgotten the block that confirmed it, and so can't drop that block either.
bool is_beyond_recall(const Payment& payment, const DurableLedger& ledger) {
  return payment.stage == Stage::kConfirmed && payment.height != 0 &&
         (payment.height == ReportedPayments::kBeforeReset ||
          payment.height < ledger.oldest_kept().value_or(0));
}

Header header_of(const Payment& payment) {
  return {.id = payment.id,
          .sender = payment.sender,
          .conflict_key = payment.conflict_key,
          .expiry = payment.expiry};
}

}  // namespace

ShopEvents::ShopEvents(const Chain& chain, Folder& folder, Alarm& alarm, const EventLogOptions& options,
                       std::function<std::int64_t()> wall_ms)
    : chain_(chain),
      wake_(options.wake),
      wall_ms_(std::move(wall_ms)),
      log_(chain, folder, alarm, options),
      latest_(0, log_.reported().all().hash_function()) {}

std::optional<PayeeNumber> ShopEvents::follow(const Recipient& key) {
  if (const auto known = log_.find(key)) return known;
  if (log_.payee_count() >= kMostPayees) return std::nullopt;
  const auto payee = static_cast<PayeeNumber>(log_.payee_count());
  add({.type = EventType::kStart, .payee = payee, .id = {key}});
  if (payee == 0) log_.set_notes({.is_kept = 1, .skip = ledger_->last_incomplete().height});
  scans_.push_back({payee});
  wake_();
  return payee;
}

void ShopEvents::appended(const Transaction& transaction) {
  if (const auto lost = lost_.find({transaction.sender(), transaction.conflict_key()}); lost != lost_.end()) {
    for (const Fingerprint id : lost->second) queued(id);
  }
  const auto key = chain_.recipient(transaction.raw());
  const auto payee = key ? log_.find(*key) : std::nullopt;
  if (!payee) return;
  const TxId& id = transaction.id();
  if (log_.reported().find(id.fingerprint()) == nullptr)
    add({.type = EventType::kSeen, .payee = *payee, .id = id, .payment = transaction.raw()});
  queued(id.fingerprint()).fate = Fate::kOpen;
}

bool ShopEvents::follows(const Transaction& transaction) const {
  const auto key = chain_.recipient(transaction.raw());
  return key && log_.find(*key);
}

bool ShopEvents::may_have_missed(Fingerprint id, Minute expiry) const {
  const std::uint64_t logged_before = log_.notes().logged_before;
  return logged_before != 0 && expiry >= logged_before && log_.reported().find(id) == nullptr;
}

void ShopEvents::confirmed_after_drop(const Transaction& transaction) {
  // It may have been reported before, and a shop must not hear of one sale twice.
  if (!follows_any() || transaction.expiry() <= log_.notes().forgotten_through) return;
  const Fingerprint id = transaction.id().fingerprint();
  // The relay seeks a payment for one lifetime at most.
  const Minute longest_life = ExpiryRange::from_peer(0).latest;
  std::erase_if(fetched_, [&](const auto& each) { return each.first + longest_life < clock_; });
  fetched_[transaction.expiry()].insert(id);
  confirmed_without_room(transaction);
}

void ShopEvents::confirmed_without_room(const Transaction& transaction) {
  const Fingerprint id = transaction.id().fingerprint();
  if (!follows_any() || log_.reported().find(id) != nullptr) return;
  appended(transaction);
  confirmed(id, ledger_->height_of(transaction.id()));
}

void ShopEvents::changed(Fingerprint id, Fate fate) {
  if (const auto rival = rivals_of_lost_.find(id); rival != rivals_of_lost_.end()) {
    for (const Fingerprint lost : rival->second) queued(lost);
  }
  if (log_.reported().find(id) == nullptr) return;
  PaymentState& state = queued(id);
  // Earlier versions could record both fates for one block. A true change goes by way of `kOpen`.
  if (state.fate == Fate::kConfirmed && fate == Fate::kReplaced) return;
  state.fate = fate;
  state.reopened |= !is_settled(fate);
}

void ShopEvents::confirmed(Fingerprint id, std::uint64_t height) {
  if (log_.reported().find(id) == nullptr) return;
  PaymentState& state = queued(id);
  // A snapshot may list it again.
  if (state.fate != Fate::kConfirmed || state.height == 0) state.height = height;
  state.fate = Fate::kConfirmed;
}

void ShopEvents::replaced(Fingerprint id, std::uint64_t height) {
  if (log_.reported().find(id) == nullptr) return;
  PaymentState& state = queued(id);
  if (state.fate == Fate::kConfirmed) return;
  state.fate = Fate::kReplaced;
  state.replaced_at = height;
}

void ShopEvents::undone(const Rollback& rollback) {
  for (const TxId& id : rollback.unconfirmed) {
    if (log_.reported().find(id.fingerprint()) != nullptr)
      queued(id.fingerprint()) = {.fate = Fate::kOpen, .reopened = true};
  }
  for (const Fingerprint id : rollback.replaced) {
    const Payment* reported = log_.reported().find(id);
    if (reported == nullptr) continue;
    std::optional<Fate>& fate = queued(id).fate;
    if (fate ? fate == Fate::kReplaced : reported->stage == Stage::kReplaced) fate = Fate::kOpen;
  }
  accounts_changed(rollback.accounts);
  if (follows_any() && !rollback.partial) note_fork(rollback.height);
}

// The ledger's rollback reaches the disk before the note of it does.
void ShopEvents::note_fork_that_a_crash_hid() {
  const EventLog::Notes& notes = log_.notes();
  const auto stands = [&](std::uint64_t height, std::uint64_t mark) {
    return height < ledger_->oldest_kept().value_or(0) || ledger_->mark_at(height) == mark;
  };
  if (notes.tip_mark == 0 || ledger_->mark_at(notes.tip_height) == notes.tip_mark) return;
  // A block of the same minute may be the new branch's.
  const RecentBlocks::Entry* shared = ledger_->last_taken_before(notes.tip_taken_at);
  const RecentBlocks::Entry* oldest = ledger_->oldest();
  if (shared == nullptr && oldest != nullptr && oldest->header.mark() == notes.oldest_mark) shared = oldest;
  const std::uint64_t height = shared != nullptr ? shared->header.height : 0;
  note_fork(stands(notes.skip, notes.skip_mark) ? std::max(height, notes.skip) : height);
}

void ShopEvents::note_fork(std::uint64_t height) {
  EventLog::Notes notes = log_.notes();
  notes.tip_mark = 0;
  // The new branch may have a snapshot at the same height, which hides other payments.
  notes.skip = std::min(notes.skip, height);
  // Nothing above the fork shows that a nonce is unspent on the new branch, or spent on something else.
  std::vector<Payment> above;
  for (const auto& [id, payment] : log_.reported().all()) {
    if (has_lapsed(payment) && (payment.height & ~ReportedPayments::kForked) > height)
      above.push_back(payment);
  }
  for (Payment& payment : above) {
    payment.height = payment.stage == Stage::kReplaced ? height | ReportedPayments::kForked : height;
    log_.amend(payment);
    if (payment.stage == Stage::kReplaced) queued(payment.id.fingerprint());
  }
  log_.set_notes(notes);  // last, since a start then no longer looks for this fork
}

void ShopEvents::accounts_changed(std::span<const AccountUpdate> accounts) {
  if (lapsed_.empty()) return;
  for (const AccountUpdate& update : accounts) {
    const auto found = lapsed_.find(update.key);
    if (found == lapsed_.end()) continue;
    for (const Fingerprint id : found->second) {
      const Payment* payment = log_.reported().find(id);
      if (payment != nullptr && is_spent(*payment) != (payment->stage == Stage::kReplaced)) queued(id);
    }
  }
}

void ShopEvents::note_if_lapsed(const DurablePool& pool, const Payment& payment) {
  const Fingerprint id = payment.id.fingerprint();
  const bool absent = payment.unsettled() && !pool.find(id);
  if (absent || has_lapsed(payment))
    lapsed_.try_emplace(payment.sender, 0, latest_.hash_function()).first->second.insert(id);
  if (!absent || has_expired(payment)) return;
  lost_[{payment.sender, payment.conflict_key}].insert(id);
  for (const Position rival : pool.conflicts(header_of(payment)))
    rivals_of_lost_[entry_at(pool, rival).id].insert(id);
}

// The pool has lost the payment, so the relay can't replace it. On some chains no account shows that either.
bool ShopEvents::has_lost_to_rival(const DurablePool& pool, const Payment& reported,
                                   const PaymentState& present) const {
  const bool open = present.fate ? !is_settled(*present.fate) : reported.unsettled();
  if (!open || present.expired || is_spent(reported) || ledger_->confirmed(reported.id)) return false;
  return std::ranges::any_of(pool.conflicts(header_of(reported)),
                             [&](Position rival) { return entry_at(pool, rival).fate == Fate::kConfirmed; });
}

// Earlier versions kept no notes, but only a block settles a payment.
bool ShopEvents::had_ledger() const {
  if (log_.notes() != EventLog::Notes{}) return log_.notes().had_ledger != 0;
  return std::ranges::any_of(log_.reported().all(), [](const auto& each) {
    return each.second.stage == Stage::kConfirmed || each.second.stage == Stage::kReplaced;
  });
}

// Earlier versions gave a replacement no height, and could lose its record in a fork that left it standing.
void ShopEvents::date_old_replacements() {
  std::vector<Payment> standing;
  for (const auto& [id, payment] : log_.reported().all()) {
    if (payment.stage == Stage::kReplaced && payment.height == 0 && !queued(id).replaced_at &&
        is_spent(payment))
      standing.push_back(payment);
  }
  for (Payment& payment : standing) {
    payment.height = ledger_->height();
    log_.amend(payment);
  }
}

void ShopEvents::ledger_recovered(const DurableLedger& ledger) {
  ledger_ = &ledger;
  if (!follows_any()) return;
  if (!ledger.oldest_kept() && had_ledger()) report_reset();
  // Earlier versions kept no notes, so any block until now may have been an incomplete snapshot.
  if (log_.notes() == EventLog::Notes{}) {
    date_old_replacements();
    log_.set_notes({.is_kept = 1, .skip = ledger.height()});
  }
  note_fork_that_a_crash_hid();
  for (const auto& [id, payment] : log_.reported().all()) {
    // An unsettled one may be gone with a pool that was repaired or removed.
    if (has_lapsed(payment) || payment.unsettled()) queued(id);
    const bool on_record =
        is_replaced_by_record(payment)
            ? (payment.height & ~ReportedPayments::kByRecord) >= ledger.oldest_kept().value_or(1)
            : payment.stage == Stage::kConfirmed && payment.height != 0 && !is_beyond_recall(payment, ledger);
    if (!on_record) continue;
    PaymentState& state = queued(id);
    state.fate = state.fate.value_or(Fate::kOpen);
    state.reopened = true;  // for all that is known
  }
}

void ShopEvents::report_reset() {
  const std::int64_t recent_from = wall_ms_() - kRecentMinutes * kMinuteMs;
  std::vector<Payment> old;
  for (const auto& [id, payment] : log_.reported().all()) {
    const bool recent = payment.stage == Stage::kConfirmed &&
                        std::min(payment.at_ms, payment.expiry * kMinuteMs) >= recent_from;
    if (!payment.unsettled() && !recent && payment.height != ReportedPayments::kBeforeReset)
      old.push_back(payment);
  }
  for (Payment& payment : old) {
    payment.height = ReportedPayments::kBeforeReset;
    log_.amend(payment);
  }
  add({.type = EventType::kGap});
  log_.set_notes({.is_kept = 1,
                  .forgetful_until = log_.notes().forgetful_until,
                  .logged_before = log_.notes().logged_before,
                  .forgotten_through = log_.notes().forgotten_through});
  log_.flush();  // once the ledger has a block again, nothing else shows that it was reset
}

void ShopEvents::follow_ledger() {
  EventLog::Notes notes = log_.notes();
  if (const std::uint64_t skip = ledger_->last_incomplete().height; skip > notes.skip) {
    add({.type = EventType::kGap, .height = skip});
    notes.skip = skip;
  }
  if (std::exchange(ledger_was_current_, false) && !std::exchange(ever_current_, true)) {
    for (const auto& [id, payment] : log_.reported().all()) {
      if (was_replaced_before_reset(payment)) queued(id);
    }
  }
  notes.forgetful_until = log_.notes().forgetful_until;
  notes.forgotten_through = log_.notes().forgotten_through;
  notes.had_ledger = ledger_->oldest_kept() ? 1 : 0;
  // Not for each block, which would cost a write. A fork above the marked block leaves these notes true.
  if (notes != log_.notes() || notes.tip_mark == 0) set_notes_at_tip(notes);
}

void ShopEvents::set_notes_at_tip(EventLog::Notes notes) {
  notes.skip_mark = ledger_->mark_at(notes.skip);
  notes.tip_height = ledger_->height();
  notes.tip_mark = ledger_->mark_at(notes.tip_height);
  notes.tip_taken_at = ledger_->tip_taken_at();
  notes.oldest_mark = ledger_->oldest() != nullptr ? ledger_->oldest()->header.mark() : 0;
  log_.set_notes(notes);
}

// A start must notice a fork below this height.
void ShopEvents::mark_tip_from(std::uint64_t height) {
  if (height > log_.notes().tip_height && height < ReportedPayments::kByRecord)
    set_notes_at_tip(log_.notes());
}

void ShopEvents::missed(std::uint64_t height, const TxId& id) {
  if (follows_any() && log_.reported().find(id.fingerprint()) == nullptr) missed_.push_back({height, id});
}

void ShopEvents::report_gaps(const DurablePool& pool) {
  for (const auto& [expiry, ids] : fetched_)
    std::erase_if(missed_, [&](const MissedPayment& each) { return ids.contains(each.id.fingerprint()); });
  const std::vector<MissedPayment> forgotten = log_.reported().forgotten().remove_delivered(missed_);
  if (expired_through_ >= log_.notes().forgetful_until) pool.remove_delivered(missed_);
  std::ranges::copy(forgotten, std::back_inserter(missed_));
  std::map<std::uint64_t, Event> gaps;
  for (const MissedPayment& missed : std::exchange(missed_, {})) {
    Event& gap = gaps.try_emplace(missed.height, Event{.type = EventType::kGap, .height = missed.height})
                     .first->second;
    if (gap.count++ < kMostIdsInGap) gap.others.push_back(missed.id);
  }
  for (const auto& [height, gap] : gaps) add(gap);
}

PaymentState& ShopEvents::queued(Fingerprint id) {
  const auto [found, is_new] = latest_.try_emplace(id);
  if (is_new) queue_.push_back(id);
  return found->second;
}

void ShopEvents::update(DurablePool& pool, const IsCovered& covered) {
  if (!follows_any()) return;
  log_.set_horizon(pool.synced_final_minute(), ledger_->oldest_kept().value_or(0));
  follow_ledger();
  follow_clock(pool);
  const bool more_to_scan = !scans_.empty() && scan(pool);
  for (std::size_t done = 0; done < kPaymentsPerUpdate && !queue_.empty(); ++done) {
    const Fingerprint id = queue_.front();
    compare(pool, covered, id, latest_.at(id));
    latest_.erase(id);
    queue_.pop_front();
  }
  if (!missed_.empty()) report_gaps(pool);
  EventLog::Notes notes = log_.notes();
  notes.logged_before = std::uint64_t{pool.gone_through()} + 1;
  log_.set_notes(notes);

  if (log_.seal()) {
    pool_end_ = pool.end();
    ledger_writes_ = ledger_->writes_begun();
    pool.hurry();
  }
  if (pool.synced() >= pool_end_ && ledger_->writes_done() >= ledger_writes_) log_.write();
  if (more_to_scan || !queue_.empty()) wake_();
}

void ShopEvents::follow_clock(const DurablePool& pool) {
  const Minute now = std::max(pool.expiry_minute(), pool.expired_through());
  const Minute before = std::exchange(expired_through_, now);
  const Minute clock = pool.expiry_minute() != 0 ? pool.expiry_minute() : now;
  if (std::exchange(clock_, clock) == clock && now == before) return;
  lapsed_.clear();  // of those that have been forgotten
  lost_.clear();
  rivals_of_lost_.clear();
  for (const auto& [id, payment] : log_.reported().all()) {
    const bool too_soon = payment.stage == Stage::kExpired && payment.expiry > clock;
    if (payment.expiry <= now && (payment.unsettled() || too_soon)) queued(id);
    note_if_lapsed(pool, payment);
  }
  if (now >= before) return;
  // The clock was wrong, and the pool may have brought entries back.
  scans_.clear();
  while (scans_.size() < log_.payee_count()) scans_.push_back({static_cast<PayeeNumber>(scans_.size())});
}

// Returns whether it can go on without waiting for the pool's sync.
bool ShopEvents::scan(DurablePool& pool) {
  Scan& scan = scans_.front();
  if (!scan.end) scan.end = pool.end();
  const Page page = pool.page({scan.next, kPaymentsPerUpdate, {log_.key_of(scan.payee), /*settled=*/true}});
  for (const PageEntry& entry : page.entries) {
    appended(Transaction::checked_earlier(entry.raw));
    changed(entry.raw.id().fingerprint(), entry.fate);
  }
  scan.next = page.resume_after;
  if (scan.next >= *scan.end) {
    scans_.pop_front();
    return !scans_.empty();
  }
  if (!page.more) pool.hurry();
  return page.more;
}

bool ShopEvents::is_spent(const Payment& payment) const {
  return chain_.is_spent(header_of(payment), ledger_->account(payment.sender));
}

// Other pools may hold what a fast clock has taken from ours, and the chain may yet confirm it. If its nonce
// is spent, it stays expired. The clock may now be behind, and the payment too old for a snapshot to list.
bool ShopEvents::has_expired(const Payment& payment) const {
  return payment.expiry <= clock_ || (payment.expiry <= expired_through_ && is_spent(payment));
}

// The pool no longer has it, so the ledger alone can say more than the queue does.
void ShopEvents::judge_absent(const Payment& reported, PaymentState& present) const {
  if (is_beyond_recall(reported, *ledger_)) present.fate = std::nullopt;
  if (present.fate == Fate::kConfirmed) return;
  if (reported.height == ReportedPayments::kBeforeReset) present.fate = std::nullopt;
  // The accounts are whole again once the chain has said that the ledger is current.
  if (was_replaced_before_reset(reported) && ever_current_ && !is_spent(reported)) present.fate = Fate::kOpen;
  const bool unlisted = ledger_->spent_unlisted(header_of(reported));
  // The pool has lost it. The ledger would know of so young a payment, had it been confirmed.
  const bool young = !present.expired && std::cmp_greater(reported.expiry, wall_ms_() / kMinuteMs);
  if (reported.unsettled() && young && is_spent(reported) && !unlisted) present.fate = Fate::kReplaced;
  if (!has_lapsed(reported)) return;
  if (reported.stage == Stage::kReplaced) {
    // A block that the new branch has skipped may have spent the nonce on this very payment.
    const auto fork = fork_below_replacement(reported);
    const bool in_doubt = fork ? *fork < log_.notes().skip : unlisted && present.fate != Fate::kReplaced;
    present.fate = is_spent(reported) && !in_doubt ? Fate::kReplaced : Fate::kOpen;
  } else if (reported.height < log_.notes().skip || unlisted) {
    present.fate = std::nullopt;  // a skipped block may have spent the nonce on this very payment
  } else if (is_spent(reported)) {
    present.fate = Fate::kReplaced;
  }
}

void ShopEvents::compare(DurablePool& pool, const IsCovered& covered, Fingerprint id, PaymentState present) {
  const Payment* reported = log_.reported().find(id);
  if (reported == nullptr) return;
  present.expired = has_expired(*reported);
  const auto position = pool.find(id);
  if (position) {
    present.fate = entry_at(pool, *position).fate;
    if (present.fate == Fate::kConfirmed) present.height = pool.height_at(*position);
    if (present.fate == Fate::kReplaced && !present.replaced_at)
      present.replaced_at = pool.height_at(*position);
    present.covered = covered(reported->id);
    if (pool.contested(*position)) {
      if (const auto raw = pool.body(*position)) present.rivals = pool.conflicting_ids(*raw);
    }
  } else if (has_lost_to_rival(pool, *reported, present)) {
    pool.replace_lost(id, reported->expiry);
    present.fate = Fate::kReplaced;
    present.replaced_at = ledger_->height();
  }
  if (present.fate != Fate::kConfirmed) present.height = 0;
  // If its block has been dropped, a crash may have hidden where the chain forked. It can't be lower than
  // this.
  const std::uint64_t unspent_at = reported->stage == Stage::kConfirmed && reported->height > 0
                                       ? std::min(reported->height, ledger_->oldest_kept().value_or(1)) - 1
                                       : 0;
  // A reorganisation that moves it to another block is no event, but a restart goes by the height.
  if (reported->stage == Stage::kConfirmed && present.height != 0 && present.height != reported->height &&
      (present.reopened || present.height < reported->height)) {
    Payment moved = *reported;
    moved.height = present.height;
    log_.amend(moved);
  }
  const std::uint64_t by_record = ReportedPayments::kByRecord | present.replaced_at.value_or(0);
  if (is_replaced_by_record(*reported) && present.replaced_at && reported->height != by_record) {
    Payment moved = *reported;
    moved.height = by_record;
    log_.amend(moved);
  }
  for (; reported != nullptr; reported = log_.reported().find(id)) {
    if (!position) judge_absent(*reported, present);
    auto event = ReportedPayments::next_event(*reported, present);
    // After a reset, a spent nonce in a current ledger makes it a replacement like any other.
    const bool outlasts_reset = was_replaced_before_reset(*reported) && ever_current_ && is_spent(*reported);
    if (!event && (outlasts_reset || fork_below_replacement(*reported))) {
      Payment replaced_again = *reported;
      replaced_again.height = is_spent(*reported) ? ledger_->height() : by_record;
      mark_tip_from(replaced_again.height);
      log_.amend(replaced_again);
      continue;
    }
    if (!event) return note_if_lapsed(pool, *reported);
    if (event->type == EventType::kConfirmed) event->hash = ledger_->hash_at(event->height);
    if (event->type == EventType::kReplaced)
      event->height = is_spent(*reported) ? ledger_->height() : by_record;
    if (event->type == EventType::kExpired)
      event->height = is_spent(*reported) ? unspent_at : ledger_->height();
    if (event->type == EventType::kExpired || event->type == EventType::kReplaced)
      mark_tip_from(event->height);
    add(*event);
  }
}

}  // namespace larkspur::store
