#include "store/safekeeping.hpp"

#include <sodium.h>

namespace larkspur::store {
namespace {

SaltedHasher fresh_hasher() {
  SaltedHasher hasher;
  randombytes_buf(&hasher.salt, sizeof hasher.salt);
  return hasher;
}

}  // namespace

Safekeeping::Safekeeping(const Chain& chain, Folder& folder, DurablePool& pool, Outbox& outbox, Alarm& alarm,
                         Options options)
    : pool_(pool),
      outbox_(outbox),
      alarm_(alarm),
      options_(std::move(options)),
      hasher_(fresh_hasher()),
      archive_(chain, folder, alarm, options_.wake, options_.monotonic,
               std::min(pool.expired_through(), latest_minute_),
               [this](const Archive::Copy& copy) { recover(copy); }) {
  const Recovery recovery = std::exchange(recovery_, {});
  for (const Position position : recovery.claimed) pool_.mark_own(position);
  // A crash may have come between the two syncs. A full disk must not keep the node from starting.
  std::size_t room = outbox_.space().available / 2;
  for (const Outbox::Saved& saved : outbox_.all()) {
    if (recovery.copied.contains(saved.transaction.id()) || saved.transaction.size() > room) continue;
    room -= saved.transaction.size();
    copy(saved);
  }
  archive_.flush();
  if (some_are_missing_) look_for_missing(latest_minute_);

  // A pool that has been removed starts again from position 0.
  const Position spared = outbox_.spared() <= pool_.end() ? outbox_.spared() : 0;
  const bool lost_claims = archive_.lost_copies() || outbox_.had_claims();
  outbox_.set_spared(options_.has_ledger && !lost_claims ? spared : pool_.end());
  pool_.drop_nothing_before(outbox_.spared());
  pool_.set_owner(this);
}

// Of several copies of a payment, the last one says whether it is proxied.
void Safekeeping::recover(const Archive::Copy& copy) {
  const Transaction& payment = copy.transaction;
  const bool in_outbox = outbox_.find(payment.id()) != nullptr;
  const auto position = pool_.find(payment.id().fingerprint());
  if (in_outbox) recovery_.copied.insert(payment.id());
  if (copy.proxied && (position || in_outbox)) claim_in_secret(payment.header());
  if (position && copy.proxied) recovery_.claimed.erase(*position);
  if (position && !copy.proxied && !pool_.is_own(*position)) recovery_.claimed.insert(*position);
  some_are_missing_ |= is_missing(payment, latest_minute_);
}

std::uint64_t Safekeeping::copy(const Archive::Copy& copy) {
  if (copy.proxied) claim_in_secret(copy.transaction.header());
  return archive_.add(copy);
}

void Safekeeping::claim_in_secret(const Header& header) {
  secret_claims_.try_emplace(header.expiry, 0, hasher_).first->second.insert(header.id.fingerprint());
}

bool Safekeeping::has_secret_claim(Fingerprint id, Minute expiry) const {
  const auto found = secret_claims_.find(expiry);
  return found != secret_claims_.end() && found->second.contains(id);
}

void Safekeeping::save(const Transaction& transaction) {
  saving_.try_emplace(transaction.id(), copy({transaction, outbox_.proxied()}));
  outbox_.save(transaction);
}

void Safekeeping::retire(const TxId& id) {
  const Outbox::Saved* saved = outbox_.saved(id);
  if (saved == nullptr) return;
  if (const auto position = pool_.find(id.fingerprint())) {
    if (!saved->proxied) pool_.mark_own(*position);
    // It was saved before the node had its proxy.
    if (saved->proxied && !has_secret_claim(id.fingerprint(), saved->transaction.expiry())) copy(*saved);
  }
  outbox_.retire(id);
}

tl::expected<Accepted, Refusal> Safekeeping::claim(const TxId& id) {
  const auto position = pool_.find(id.fingerprint());
  if (!position) return Accepted::kDurable;
  // What was kept for a send proxy would not be sent by a node that has none.
  const bool proxied = outbox_.proxied();
  const bool in_outbox = proxied ? outbox_.find(id) != nullptr : is_own(id);
  const bool claimed = pool_.is_own(*position) ||
                       (proxied && has_secret_claim(id.fingerprint(), entry_at(pool_, *position).expiry));
  if ((in_outbox || claimed) && !saving_.contains(id) && !claiming(id)) return Accepted::kDurable;
  if (alarm_.raised()) return tl::unexpected(Busy::kDiskFailed);
  if (claiming(id)) return Accepted::kAfterSync;
  if (pool_.short_of_disk()) return tl::unexpected(Busy::kPoolFull);
  if (claiming_.size() >= kMostClaiming) return tl::unexpected(Busy::kQueueFull);
  auto raw = pool_.body(*position);
  if (!raw) return tl::unexpected(Busy::kDiskFailed);
  if (!proxied) pool_.mark_own(*position);
  claiming_[id.fingerprint()] = {id, *position,
                                 copy({Transaction::checked_earlier(std::move(*raw)), proxied})};
  return Accepted::kAfterSync;
}

bool Safekeeping::is_own(const TxId& id) const {
  const Outbox::Saved* saved = outbox_.saved(id);
  return saved != nullptr && !saved->proxied;
}

void Safekeeping::dropping(const RawTx& raw) {
  if (outbox_.find(raw.id()) == nullptr && has_secret_claim(raw.id().fingerprint(), raw.header().expiry))
    give_back({.transaction = Transaction::checked_earlier(raw), .proxied = true});
}

void Safekeeping::give_back(Outbox::Saved saved) {
  saving_.try_emplace(saved.transaction.id(), 0);
  returning_.insert(saved.transaction.id());
  outbox_.save(std::move(saved));
}

void Safekeeping::expiring(Minute now) {
  archive_.expire(now);
  // One minute is no more than a clock that was put back a second.
  if (now + 1 < latest_minute_ || (some_are_missing_ && !archive_.reading())) look_for_missing(now);
  latest_minute_ = std::max(latest_minute_, now);

  if (outbox_.proxied() || options_.monotonic() < started_at_ + tuning::kLongestLifetime) return;
  for (const Outbox::Saved& saved : outbox_.all()) {
    if (saved.proxied && saved.transaction.expiry() <= now) outbox_.retire(saved.transaction.id());
  }
}

void Safekeeping::expired(Minute minute) {
  secret_claims_.erase(secret_claims_.begin(), secret_claims_.upper_bound(minute));
}

void Safekeeping::rolled_back() {
  if (some_are_missing_) look_for_missing(pool_.minute());
}

bool Safekeeping::is_missing(const Transaction& payment, Minute now) const {
  return payment.expiry() > now && !pool_.find(payment.id().fingerprint()) &&
         outbox_.find(payment.id()) == nullptr;
}

void Safekeeping::look_for_missing(Minute now) {
  latest_minute_ = now;
  some_are_missing_ = false;
  archive_.read_back(now);
}

void Safekeeping::return_missing(std::span<const Archive::Copy> copies) {
  if (copies.empty()) return;
  const Minute now = pool_.minute();
  std::size_t room = outbox_.space().available / 4;
  for (const auto& [payment, proxied] : copies) {
    if (!is_missing(payment, now)) continue;
    // A clock that is far behind would have the node show its peers which old payments were its own.
    if (payment.expiry() > ExpiryRange::from_peer(now).latest || outbox_.size() >= kMostReturned ||
        payment.size() > room || options_.settled(payment)) {
      some_are_missing_ = true;
    } else {
      room -= payment.size();
      give_back({payment, proxied});
    }
  }
}

Safekeeping::News Safekeeping::poll(Position pool_synced) {
  return_missing(archive_.take_read());
  News news;
  const std::uint64_t synced = archive_.synced();
  for (const TxId& id : outbox_.take_saved()) in_outbox_.push_back(id);
  for (; !in_outbox_.empty(); in_outbox_.pop_front()) {
    const TxId& id = in_outbox_.front();
    if (const auto found = saving_.find(id); found != saving_.end() && found->second > synced) break;
    saving_.erase(id);
    news.saved.push_back(id);
    const Outbox::Saved* saved = returning_.erase(id) > 0 ? outbox_.saved(id) : nullptr;
    if (saved != nullptr && saved->proxied == outbox_.proxied()) news.returned.push_back(saved->transaction);
  }
  std::erase_if(claiming_, [&](const auto& each) {
    const bool done = each.second.copy <= synced && each.second.position < pool_synced;
    if (done) news.claimed.push_back(each.second.id);
    return done;
  });
  if (!news.saved.empty() || !news.claimed.empty()) pool_.measure_disk_soon();
  return news;
}

}  // namespace larkspur::store
