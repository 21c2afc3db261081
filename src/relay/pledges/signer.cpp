#include "relay/pledges/signer.hpp"

#include "relay/containers/prefetch.hpp"

namespace larkspur {
namespace {

Slot slot_after(const Slot& slot) { return {slot.sender, slot.key + 1}; }

}  // namespace

bool expires_late_enough(Minute expiry, std::optional<std::chrono::sys_seconds> time) {
  return time && std::chrono::sys_seconds(std::chrono::minutes(expiry)) - *time >= tuning::kPledgeMargin;
}

void Signer::review(const ChainHead& head, bool current) {
  std::vector<std::pair<Marks::Entry*, PolicyData>> firsts;  // of each sender's run, with its account
  const auto hold_against_ledger = [&](Marks::Entry* entry) {
    const PolicyData account = spendable_.account(entry->payment.sender());
    entry->after.reset();
    if (entry->payment.conflict_key() < spendable_.next_key(account)) {
      entry->state = Marks::State::kSpent;
    } else if (has_expired(entry->payment.expiry(), head.time)) {
      entry->state = Marks::State::kExpired;
    } else if (entry->payment.conflict_key() == spendable_.next_key(account)) {
      firsts.emplace_back(entry, account);
    }
  };
  in_passes(
      marks_.unsettled(), [](const Marks::Entry* entry) { prefetch_one(*entry); },
      [](const Marks::Entry* entry) { prefetch_one(entry->payment.header()); },
      [&](const Marks::Entry* entry) { spendable_.ledger.prefetch(entry->payment.sender()); },
      hold_against_ledger);
  again_.clear();
  in_passes(
      firsts, [](const auto& each) { prefetch_one(*each.first); },
      [](const auto& each) { prefetch_one(each.first->payment.header()); },
      [&](const auto& each) { marks_.prefetch(slot_after(slot_of(each.first->payment.header()))); },
      [&](const auto& each) { follow_run(*each.first, each.second); });
  marks_.settle(head);
  const bool needs_room = current && marks_.pledged_bytes() > spendable_.settings.block_bytes / 2;
  for (Marks::Entry* entry : marks_.unsettled()) {
    if (entry->after) continue;
    entry->naming.reset();
    if (needs_room) marks_.set_pledged(*entry, false);
  }
  looks_back_ = true;
}

void Signer::follow_run(Marks::Entry& first, PolicyData account) {
  bool leader_stands = false;  // a signature that follows the one before may yet count
  for (Marks::Entry* entry = &first;
       entry != nullptr && entry->pledged && entry->state == Marks::State::kUnsettled;
       entry = marks_.find({first.payment.sender(), spendable_.next_key(account)})) {
    entry->after = spendable_.policy.account_after(entry->payment.header(), account);
    if (!entry->after) return;
    account = *entry->after;
    const bool is_stale =
        entry->naming && (marks_.last_sheet() - entry->naming->sheet >= wire::kSheetsKept / 2 ||
                          (entry->naming->place >= wire::Sheet::kFirstFollower && !leader_stands));
    if (is_stale && !book_.is_pledged(entry->payment.id().fingerprint())) entry->naming.reset();
    leader_stands = entry->naming.has_value();
    if (!entry->naming) again_.push_back(slot_of(entry->payment.header()));
  }
}

void Signer::roster_changed() {
  for (Marks::Entry* entry : marks_.unsettled()) entry->naming.reset();
}

void Signer::idle() {
  next_entry_ = spendable_.pool.end();
  heard_.clear();
  looks_back_ = true;
}

void Signer::fill(Time now, const ChainHead& head, MakerIndex own, wire::Sheet::Contents& sheet) {
  follow_going_rate(now);
  queue_heard(own);
  sign_all(of_others_, head, sheet);
  if (fresh_.empty()) queue_fresh();
  sign_all(fresh_, head, sheet);
  sign_all(again_, head, sheet);
  if (is_full(sheet) || !std::exchange(looks_back_, false)) return;
  queue_passed_over(own);
  sign_all(again_, head, sheet);
}

// A wallet chose its bid some seconds ago, at another node. While one block would take all that waits, no
// bid is too low, and nobody has reason to bump one.
void Signer::follow_going_rate(Time now) {
  const bool is_crowded = spendable_.pool.bytes() > spendable_.settings.block_bytes;
  const double rate = is_crowded ? spendable_.policy.going_rate() : 0;
  while (!rates_.empty() && rates_.back().second >= rate) rates_.pop_back();
  rates_.emplace_back(now, rate);
  while (rates_.front().first < now - tuning::kPromisedSpread) rates_.pop_front();
}

void Signer::queue_heard(MakerIndex own) {
  const auto prefetch = [&](Fingerprint id) {
    book_.prefetch(id);
    spendable_.pool.prefetch_match(id.short_id());
  };
  in_passes(std::exchange(heard_, {}), prefetch, [&](Fingerprint id) {
    const auto position = !book_.has_named(own, id) ? find_entry(spendable_.pool, id) : std::nullopt;
    const auto raw = position ? spendable_.pool.body(*position) : std::nullopt;
    if (raw && of_others_.size() < tuning::kMostAwaitedSlots) of_others_.push_back(slot_of(raw->header()));
  });
}

void Signer::queue_fresh() {
  std::vector<std::pair<double, Slot>> bids;
  const Pool& pool = spendable_.pool;
  next_entry_ = std::max(next_entry_, pool.begin());
  const Position end = std::min(pool.end(), next_entry_ + tuning::kMostAwaitedSlots);
  next_entry_ = scan(pool, next_entry_, end, [&](Position position, const PoolEntry& entry) {
    const auto raw = entry.fate == Fate::kOpen ? pool.body(position) : std::nullopt;
    if (raw) bids.emplace_back(spendable_.policy.bid(raw->header()), slot_of(raw->header()));
    return true;
  });
  std::ranges::stable_sort(bids, std::greater(), &std::pair<double, Slot>::first);
  for (const auto& [bid, slot] : bids) fresh_.push_back(slot);
}

// A block may have made room, or brought money, or lowered the going rate.
void Signer::queue_passed_over(MakerIndex own) {
  const Pool& pool = spendable_.pool;
  const std::size_t most = spendable_.settings.block_bytes;
  std::size_t bytes = marks_.pledged_bytes();
  const auto queue = [&](Position position) {
    if (bytes >= most) return;
    const Fingerprint id = entry_at(pool, position).id;
    const auto raw = book_.has_named(own, id) ? std::nullopt : pool.body(position);
    const Marks::Entry* mark = raw ? marks_.find(slot_of(raw->header())) : nullptr;
    if (!raw || (mark != nullptr && mark->pledged)) return;
    again_.push_back(slot_of(raw->header()));
    bytes += raw->size();
  };
  in_passes(
      spendable_.policy.best(most).value_or(std::vector<Position>{}),
      [&](Position each) { pool.prefetch(each); },
      [&](Position each) { book_.prefetch(entry_at(pool, each).id); }, queue);
}

// Later payments of the sender may have waited for the one that is signed.
void Signer::sign_all(std::deque<Slot>& slots, const ChainHead& head, wire::Sheet::Contents& sheet) {
  constexpr std::size_t kAhead = 3;
  while (!slots.empty() && !is_full(sheet)) {
    if (sign(slots.front(), head, sheet)) {
      ++slots.front().key;
    } else {
      slots.pop_front();
      if (slots.size() > kAhead) prefetch(slots[kAhead]);
    }
  }
}

void Signer::prefetch(const Slot& slot) const {
  spendable_.ledger.prefetch(slot.sender);
  for (const Slot& each : {slot, slot_after(slot)}) {
    marks_.prefetch(each);
    spendable_.pool.prefetch_conflicts({.sender = each.sender, .conflict_key = each.key});
  }
}

bool Signer::sign(const Slot& slot, const ChainHead& head, wire::Sheet::Contents& sheet) {
  Marks::Entry* mark = marks_.find(slot);
  if (mark != nullptr && (mark->naming || mark->state != Marks::State::kUnsettled)) return false;
  if (mark == nullptr && (!marks_.has_room() || spendable_.entries_in(slot).empty())) return false;

  PolicyData account = spendable_.account(slot.sender);
  const Marks::Naming* leader = nullptr;
  if (slot.key > spendable_.next_key(account)) {
    const Marks::Entry* earlier = marks_.find({slot.sender, slot.key - 1});
    if (earlier == nullptr || !earlier->after) return false;
    account = *earlier->after;
    if (!book_.is_pledged(earlier->payment.id().fingerprint())) {
      if (!earlier->naming || marks_.last_sheet() + 1 - earlier->naming->sheet >= wire::kSheetsKept)
        return false;
      leader = &*earlier->naming;
    }
  }
  const auto payment = mark != nullptr ? mark->payment : choose(slot, head, account);
  if (!payment || !expires_late_enough(payment->expiry(), head.time)) return false;
  const auto after = spendable_.policy.account_after(payment->header(), account);
  const std::size_t more = mark != nullptr && mark->pledged ? 0 : payment->size();
  if (!after || marks_.pledged_bytes() + more > spendable_.settings.block_bytes) return false;

  if (mark == nullptr) mark = &marks_.add(*payment);
  marks_.set_pledged(*mark, true);
  mark->after = after;
  const std::uint64_t number = marks_.last_sheet() + 1;
  const std::size_t place =
      leader != nullptr ? wire::Sheet::kFirstFollower + sheet.followers.size() : sheet.outright.size();
  mark->naming = {number, static_cast<std::uint16_t>(place)};
  if (leader == nullptr) {
    sheet.outright.push_back(payment->id().fingerprint());
  } else {
    sheet.followers.push_back(
        {payment->id().fingerprint(), static_cast<std::uint8_t>(number - leader->sheet), leader->place});
  }
  return true;
}

// Of rivals, the one that most makers have named, and then the one that bids most.
std::optional<Transaction> Signer::choose(const Slot& slot, const ChainHead& head,
                                          const PolicyData& account) const {
  return spendable_.best_in(slot, [&](const Header& header) {
    const std::pair rank{std::popcount(book_.named_by(header.id.fingerprint())),
                         spendable_.policy.bid(header)};
    const bool may_sign = (rank.first > 0 || rank.second >= rates_.front().second) &&
                          expires_late_enough(header.expiry, head.time) &&
                          spendable_.policy.account_after(header, account);
    return may_sign ? std::optional(rank) : std::nullopt;
  });
}

}  // namespace larkspur
