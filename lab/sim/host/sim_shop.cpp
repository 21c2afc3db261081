#include "lab/sim/host/sim_shop.hpp"

#include "chain/account_policy.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

using enum ShopEvent::What;

SimShop::SimShop(const Plan& plan, const Catalogue& catalogue, SimPool& pool, const Ledger& ledger)
    : plan_(plan), catalogue_(catalogue), pool_(pool), ledger_(ledger) {
  pool.note_fate_changes();
}

void SimShop::restarted(Duration now, Relay& relay) {
  relay.want_pledges(true);
  // A real stream would not have shown what a power loss could take from the pool. And it ends the cover of
  // what a fast clock has expired at this start.
  for (const auto& [tx, told] : told_) {
    if (!pool_.holds(tx) && told.state != kConfirmed &&
        (told.state == kCovered || catalogue_.expiry(tx) > pool_.expired_through()))
      show(now, tx, kOpen);
  }
  next_ = pool_.begin();
  update(now, relay);
}

void SimShop::update(Duration now, Relay& relay) {
  for (; next_ < pool_.end(); ++next_) look_at(now, relay, next_);
  for (const Position position : pool_.take_fate_changes()) look_at(now, relay, position);
  while (const auto position = AccountPolicy::of(relay.policy()).poll_coverage_change())
    look_at(now, relay, *position);
  while (const auto id = relay.poll_pledged()) {
    for (const Position position : pool_.find_all(id->short_id())) look_at(now, relay, position);
  }
}

void SimShop::block_taken(Duration now, const BlockHistory::Entry& block) {
  if (block.rollback) {
    for (const TxId& id : block.rollback->unconfirmed) {
      if (!ledger_.confirmed(id)) show(now, catalogue_.find(id), kOpen);
    }
  }
  for (const RawTx& payment : block.block.transactions) show(now, catalogue_.find(payment.id()), kConfirmed);
}

void SimShop::wiped() {
  told_.clear();
  ++disk_;
}

void SimShop::look_at(Duration now, const Relay& relay, Position position) {
  const TxIndex tx = pool_.tx_at(position);
  const PoolEntry entry = entry_at(pool_, position);
  if (!entry.present || (plan_.is_spam(tx) && spend_of(plan_, tx).payer.kind == Payer::Kind::kPoolFiller))
    return;
  Told& told = told_[tx];
  if (told.state == kConfirmed || entry.fate == Fate::kConfirmed) return;
  if (entry.fate == Fate::kReplaced) return show(now, tx, kReplaced);
  const TxId& id = catalogue_.raw(tx).id();
  if (!told.pledged && relay.pledged_since(id) != kNever) {
    told.pledged = true;
    events_.push_back({now, tx, disk_, kPledged});
  }
  show(now, tx, AccountPolicy::of(relay.policy()).covered(id) ? kCovered : kOpen);
}

void SimShop::show(Duration now, TxIndex tx, ShopEvent::What state) {
  if (std::exchange(told_[tx].state, state) != state) events_.push_back({now, tx, disk_, state});
}

}  // namespace larkspur::lab
