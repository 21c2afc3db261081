#include "store/safekeeping.hpp"

namespace larkspur::store {

Safekeeping::Safekeeping(DurablePool& pool, Outbox& outbox, const Alarm& alarm, bool has_ledger,
                         std::function<Time()> monotonic)
    : pool_(pool), outbox_(outbox), alarm_(alarm), monotonic_(std::move(monotonic)) {
  outbox_.filter_claims([&](const Outbox::Claim& claim) {
    const auto position = pool_.find(claim.id);
    if (position && !claim.secret) pool_.mark_own(*position);
    return position.has_value();
  });
  // A pool that has been removed starts again from position 0.
  const Position spared = outbox_.spared() <= pool_.end() ? outbox_.spared() : 0;
  outbox_.set_spared(has_ledger && !outbox_.lost_records() ? spared : pool_.end());
  pool_.drop_nothing_before(outbox_.spared());
  pool_.set_owner(this);
}

void Safekeeping::save(const Transaction& transaction) {
  saving_.insert(transaction.id());
  outbox_.save(transaction);
}

void Safekeeping::retire(const TxId& id) {
  const Outbox::Saved* saved = outbox_.saved(id);
  if (saved == nullptr) return;
  const auto position = pool_.find(id.fingerprint());
  // No hurry: until the claim is on disk, neither is the retirement.
  if (position && !is_claimed(*position, saved->proxied))
    outbox_.claim(mark(*position, saved->proxied), /*urgent=*/false);
  outbox_.retire(id);
}

tl::expected<Accepted, Refusal> Safekeeping::claim(const TxId& id) {
  const auto position = pool_.find(id.fingerprint());
  if (!position) return Accepted::kDurable;
  // What was kept for a send proxy would not be sent by a node that has none.
  const bool in_outbox = outbox_.proxied() ? outbox_.find(id) != nullptr : is_own(id);
  const bool claimed = is_claimed(*position, outbox_.proxied());
  if ((in_outbox && !saving_.contains(id)) || (claimed && !claiming(id))) return Accepted::kDurable;
  if (alarm_.raised()) return tl::unexpected(Busy::kDiskFailed);
  if (!claiming(id)) {
    outbox_.claim(mark(*position, outbox_.proxied()), /*urgent=*/true);
    claiming_[id.fingerprint()] = {id, *position, outbox_.changes_begun()};
  }
  return Accepted::kAfterSync;
}

bool Safekeeping::is_claimed(Position position, bool secret_will_do) const {
  const PoolEntry entry = entry_at(pool_, position);
  return pool_.is_own(position) || (secret_will_do && outbox_.has_claim(entry.id, entry.expiry));
}

Outbox::Claim Safekeeping::mark(Position position, bool secret) {
  if (!secret) pool_.mark_own(position);
  const PoolEntry entry = entry_at(pool_, position);
  return {entry.id, entry.expiry, secret};
}

bool Safekeeping::is_own(const TxId& id) const {
  const Outbox::Saved* saved = outbox_.saved(id);
  return saved != nullptr && !saved->proxied;
}

void Safekeeping::dropping(const RawTx& raw) {
  const TxId& id = raw.id();
  const bool on_disk = outbox_.find(id) != nullptr && !saving_.contains(id);
  if (on_disk || !outbox_.has_claim(id.fingerprint(), raw.header().expiry)) return;
  saving_.insert(id);
  returning_.insert(id);
  outbox_.save({.transaction = Transaction::checked_earlier(raw), .proxied = true});
}

void Safekeeping::expiring(Minute minute) {
  outbox_.forget_claims(pool_.final_minute());
  if (outbox_.proxied() || monotonic_() < started_at_ + tuning::kLongestLifetime) return;
  for (const Outbox::Saved& saved : outbox_.all()) {
    if (saved.proxied && saved.transaction.expiry() <= minute) outbox_.retire(saved.transaction.id());
  }
}

Safekeeping::News Safekeeping::poll(Position pool_synced) {
  News news{.saved = outbox_.take_saved()};
  for (const TxId& id : news.saved) {
    saving_.erase(id);
    const Transaction* returned = returning_.erase(id) > 0 ? outbox_.find(id) : nullptr;
    if (returned != nullptr && outbox_.proxied()) news.returned.push_back(*returned);
  }
  const std::uint64_t synced = outbox_.changes_synced();
  std::erase_if(claiming_, [&](const auto& each) {
    const bool done = each.second.change <= synced && each.second.position < pool_synced;
    if (done) news.claimed.push_back(each.second.id);
    return done;
  });
  return news;
}

}  // namespace larkspur::store
