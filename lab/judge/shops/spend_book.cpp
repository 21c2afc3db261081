#include "lab/judge/shops/spend_book.hpp"

#include <oneapi/tbb/parallel_for.h>

namespace larkspur::lab {

SpendBook::SpendBook(const Evidence& evidence) : evidence_(evidence), arrivals_(evidence.plan.nodes.size()) {
  const Plan& plan = evidence.plan;
  std::vector<bool> listed(plan.transactions());
  for (TxIndex tx = 0; tx < listed.size(); ++tx) {
    const Spend spend = spend_of(plan, tx);
    listed[tx] = plan.submission(tx).tx == tx &&
                 (spend.contest != kUnknownTx || spend.lives != plan.scenario.chain.lifetime);
    if (listed[tx]) spends_[spend.payer].push_back(tx);
  }
  if (spends_.empty()) return;
  for (auto& [payer, spends] : spends_)
    std::ranges::stable_sort(spends, {}, std::bind_front(&SpendBook::nonce_of, this));
  tbb::parallel_for(NodeIndex{0}, static_cast<NodeIndex>(plan.nodes.size()), [&](NodeIndex node) {
    std::vector<Delivery> stream;
    if (plan.nodes[node].honest()) evidence.record.deliveries(node, stream);
    std::ranges::copy_if(stream, std::back_inserter(arrivals_[node]),
                         [&](const Delivery& each) { return each.tx < listed.size() && listed[each.tx]; });
    std::ranges::stable_sort(arrivals_[node], {}, &Delivery::tx);
  });
}

std::span<const TxIndex> SpendBook::up_to(TxIndex payment) const {
  const auto found = spends_.find(spend_of(evidence_.plan, payment).payer);
  if (found == spends_.end()) return {};
  return {found->second.begin(), std::ranges::upper_bound(found->second, nonce_of(payment), {},
                                                          std::bind_front(&SpendBook::nonce_of, this))};
}

Duration SpendBook::arrival(NodeIndex node, TxIndex spend, Duration at) const {
  const std::size_t disk = evidence_.cohorts.of(node).disk_at(at);
  for (const Delivery& delivery : std::ranges::equal_range(arrivals_[node], spend, {}, &Delivery::tx)) {
    if (delivery.disk == disk) return delivery.at;
  }
  return kForever;
}

BlockNumber SpendBook::last_block(NodeIndex node, Duration at, Duration Span::* moment) const {
  const Settlements::Hearings& disks = evidence_.record.settlements.heard[node];
  const std::size_t disk = evidence_.cohorts.of(node).disk_at(at);
  if (disk >= disks.size()) return 0;
  return static_cast<BlockNumber>(std::ranges::upper_bound(disks[disk], at, {}, moment) -
                                  disks[disk].begin());
}

}  // namespace larkspur::lab
