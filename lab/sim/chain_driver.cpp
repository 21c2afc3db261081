#include "lab/sim/chain_driver.hpp"

namespace larkspur::lab {

void ChainDriver::advance(Duration now, Duration until) {
  if (!stage_.chain) return;
  read_streams(now);
  hear_makers(now);
  StandInChain& chain = *stage_.chain;
  if (now < Duration{} && !chain.knows_all_makers()) return;
  while (chain.next_block_at() < until)
    stage_.blocks.add(
        chain.make_block(std::max(now, chain.next_block_at()), stage_.record.unix_time_at_start));
}

void ChainDriver::read_streams(Duration now) {
  for (const auto [since, node] : stage_.chain->followed(now)) {
    Stream& stream = streams_[node];
    if (stream.since != since) stream = {since};
    const SimPool& pool = hosts_[node]->pool();
    const Position synced = pool.synced_by(now);
    for (const TxIndex tx : pool.logged(std::exchange(stream.read, synced), synced))
      stage_.chain->saw(tx, now);
  }
}

void ChainDriver::hear_makers(Duration now) {
  for (const NodeIndex node : stage_.plan.makers) {
    SimMaker& maker = *hosts_[node]->maker();
    if (const auto key = maker.poll_key()) stage_.chain->maker_has_key(node, *key, now);
    const auto answer = maker.poll_draft();
    if (!answer || answer->parent != stage_.chain->blocks()) continue;
    std::vector<TxIndex> payments;
    for (const RawTx& payment : answer->draft.payments)
      payments.push_back(stage_.catalogue.find(payment.id()));
    stage_.chain->drafted(node, payments, answer->draft.complete, answer->asked_at);
  }
}

void ChainDriver::finish() {
  if (!stage_.chain) return;
  Settlements& settlements = stage_.record.settlements = stage_.chain->settlements();
  for (NodeIndex node = 0; node < stage_.nodes(); ++node) {
    Host& host = *hosts_[node];
    host.audit_pool();
    settlements.heard.push_back(host.heard());
    if (host.shop() != nullptr) host.shop()->add_to(stage_.record.shops, node);
  }
  for (const Submission& spam : stage_.plan.spam)
    stage_.record.spam_expiries.push_back(stage_.catalogue.expiry(spam.tx));
}

}  // namespace larkspur::lab
