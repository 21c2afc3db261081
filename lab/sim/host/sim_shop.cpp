#include "lab/sim/host/sim_shop.hpp"

#include "chain/account_policy.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

using enum ShopEvent::What;

SimShop::SimShop(const Plan& plan, const Catalogue& catalogue, SimPool& pool, const HostClock& clock)
    : plan_(plan), catalogue_(catalogue), pool_(pool), clock_(clock), vigil_(plan, catalogue, clock) {
  pool.note_fate_changes();
}

void SimShop::restarted(Duration now, Relay& relay) {
  vigil_.started(relay);
  // A real stream would not have shown what a power loss could take from the pool. And it ends the cover of
  // what a fast clock has expired at this start.
  for (const auto& [tx, what] : shown_) {
    if (!pool_.holds(tx) && (what == kCovered || catalogue_.expiry(tx) > pool_.expired_through()))
      show(now, tx, kOpen);
  }
  next_ = pool_.begin();
  update(now, relay);
}

void SimShop::update(Duration now, Relay& relay) {
  vigil_.update();
  if (first_peers_.back() == kForever && !relay.status(clock_.now()).peers.empty()) first_peers_.back() = now;
  for (; next_ < pool_.end(); ++next_) look_at(now, relay, next_);
  for (const Position position : pool_.take_fate_changes()) look_at(now, relay, position);
  while (const auto position = AccountPolicy::of(relay.policy()).poll_coverage_change())
    look_at(now, relay, *position);
}

void SimShop::gap(Duration now, const TxId& id) {
  events_.push_back({now, catalogue_.find(id), disk_, kGap});
}

void SimShop::wiped() {
  shown_.clear();
  ++disk_;
  first_peers_.push_back(kForever);
}

void SimShop::add_to(Shops& shops, NodeIndex node) {
  shops.events[node] = std::move(events_);
  shops.first_peers[node] = first_peers_;
  if (plan_.settings.chain_ledger) shops.vigils[node] = vigil_.take();
}

void SimShop::look_at(Duration now, const Relay& relay, Position position) {
  const TxIndex tx = pool_.tx_at(position);
  const PoolEntry entry = entry_at(pool_, position);
  if (!entry.present || (plan_.is_spam(tx) && spend_of(plan_, tx).payer.kind == Payer::Kind::kPoolFiller))
    return;
  if (entry.fate == Fate::kConfirmed) return show(now, tx, kConfirmed);
  if (entry.fate == Fate::kReplaced) return show(now, tx, kReplaced);
  show(now, tx, AccountPolicy::of(relay.policy()).covered(catalogue_.raw(tx).id()) ? kCovered : kOpen);
}

void SimShop::show(Duration now, TxIndex tx, ShopEvent::What what) {
  vigil_.look_at(tx, what == kCovered);
  if (std::exchange(shown_[tx], what) != what) events_.push_back({now, tx, disk_, what});
}

}  // namespace larkspur::lab
