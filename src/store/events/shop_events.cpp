#include "store/events/shop_events.hpp"

namespace larkspur::store {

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
  scans_.push_back({payee});
  wake_();
  return payee;
}

void ShopEvents::appended(const Transaction& transaction) {
  const auto key = chain_.recipient(transaction.raw());
  const auto payee = key ? log_.find(*key) : std::nullopt;
  if (!payee) return;
  const TxId& id = transaction.id();
  if (log_.reported().find(id.fingerprint()) == nullptr)
    add({.type = EventType::kSeen, .payee = *payee, .id = id, .payment = transaction.raw()});
  queued(id.fingerprint()).fate = Fate::kOpen;
}

void ShopEvents::changed(Fingerprint id, Fate fate) {
  if (log_.reported().find(id) != nullptr) queued(id).fate = fate;
}

void ShopEvents::confirmed(Fingerprint id, std::uint64_t height) {
  if (log_.reported().find(id) != nullptr) queued(id) = {.fate = Fate::kConfirmed, .height = height};
}

void ShopEvents::ledger_recovered(const DurableLedger& ledger) {
  ledger_ = &ledger;
  const auto oldest = ledger.oldest_kept();
  // A reorganisation may have moved a payment to a lower block, with no event. The margin keeps that block
  // among those that the ledger has.
  constexpr std::uint64_t kNewest = DurableLedger::kLeastDepth / 2;
  bool was_reset = false;
  for (const auto& [id, payment] : log_.reported().all()) {
    if (payment.stage != ReportedPayments::Stage::kConfirmed) continue;
    was_reset = !oldest;
    const bool in_doubt =
        was_reset || (payment.height >= *oldest && payment.height + kNewest > ledger.height());
    if (in_doubt && !latest_.contains(id)) queued(id).fate = Fate::kOpen;
  }
  if (was_reset) add({.type = EventType::kGap});
}

void ShopEvents::missed(std::uint64_t height, const TxId& id) {
  if (follows_any() && log_.reported().find(id.fingerprint()) == nullptr) missed_.push_back({height, id});
}

void ShopEvents::report_gaps(const DurablePool& pool) {
  pool.remove_delivered(missed_);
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
  follow_clock(pool);
  const bool more_to_scan = !scans_.empty() && scan(pool);
  for (std::size_t done = 0; done < kPaymentsPerUpdate && !queue_.empty(); ++done) {
    const Fingerprint id = queue_.front();
    compare(pool, covered, id, latest_.at(id));
    latest_.erase(id);
    queue_.pop_front();
  }
  if (!missed_.empty()) report_gaps(pool);

  if (log_.seal()) {
    pool_end_ = pool.end();
    pool.hurry();
  }
  if (pool.synced() >= pool_end_) log_.write();
  if (more_to_scan || !queue_.empty()) wake_();
}

void ShopEvents::follow_clock(const DurablePool& pool) {
  final_minute_ = pool.final_minute();
  const Minute now = std::max(pool.expiry_minute(), pool.expired_through());
  const Minute before = std::exchange(expired_through_, now);
  if (now == before) return;
  for (const auto& [id, payment] : log_.reported().all()) {
    if (payment.unsettled() && payment.expiry <= now) queued(id);
  }
  if (now > before) return;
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

void ShopEvents::compare(const DurablePool& pool, const IsCovered& covered, Fingerprint id,
                         PaymentState present) {
  const ReportedPayments::Payment* reported = log_.reported().find(id);
  if (reported == nullptr) return;
  present.expired = reported->expiry <= expired_through_;
  if (const auto position = pool.find(id)) {
    present.fate = entry_at(pool, *position).fate;
    if (present.fate == Fate::kConfirmed) present.height = pool.height_at(*position);
    present.covered = covered(reported->id);
    if (pool.contested(*position)) {
      if (const auto raw = pool.body(*position)) present.rivals = pool.conflicting_ids(*raw);
    }
  }
  for (; reported != nullptr; reported = log_.reported().find(id)) {
    auto event = ReportedPayments::next_event(*reported, present);
    if (!event) return;
    if (event->type == EventType::kConfirmed) event->hash = ledger_->hash_at(event->height);
    add(*event);
  }
}

}  // namespace larkspur::store
