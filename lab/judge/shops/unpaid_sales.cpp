#include "lab/judge/shops/unpaid_sales.hpp"

#include <fmt/format.h>

#include <set>

#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/record/limits.hpp"
#include "lab/judge/shops/hostile_majority.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kBetweenLooks = std::chrono::milliseconds(500);

// One moment at which a shop could have shipped.
class Shipment {
 public:
  Shipment(const Evidence& evidence, const SpendBook& book, NodeIndex shop, TxIndex payment, Duration at)
      : evidence_(evidence),
        book_(book),
        shop_(shop),
        payment_(payment),
        at_(at),
        then_(at - kShopsWait),
        shops_block_(book.last_sent(shop, at)) {}

  std::optional<Violation> judge() const;

 private:
  std::optional<Settling> fate(TxIndex tx, BlockNumber block) const {
    return evidence_.record.settlements.as_of(tx, block);
  }
  bool is_rival(TxIndex spend) const;
  bool holds(NodeIndex node, TxIndex rival) const;
  bool is_on_its_side(NodeIndex node) const;

  const Evidence& evidence_;
  const SpendBook& book_;
  NodeIndex shop_;
  TxIndex payment_;
  Duration at_, then_;
  BlockNumber shops_block_;
};

bool Shipment::is_rival(TxIndex spend) const {
  if (spend == payment_ || fate(spend, shops_block_)) return false;
  const auto is_its_own = [&](TxIndex other) {
    return other == payment_ ||
           (other != spend && book_.arrival(shop_, other, at_) <= at_ && at_ < expiry_of(evidence_, other));
  };
  return std::ranges::any_of(book_.alike(spend), is_its_own);
}

bool Shipment::holds(NodeIndex node, TxIndex rival) const {
  const BlockNumber block = book_.last_taken(node, then_);
  const auto settling = fate(rival, block);
  // Nothing is promised of a block if the chain's software beside the shop may lag by more than it should.
  const bool blocks_count = from_seconds(evidence_.plan.scenario.chain.spread) <= kChainsLag;
  if (settling && !settling->confirmed) return false;
  if (settling && blocks_count && block > shops_block_) return true;
  return book_.arrival(node, rival, then_) <= then_ && then_ < expiry_of(evidence_, rival);
}

bool Shipment::is_on_its_side(NodeIndex node) const {
  const auto parts_them = [&](const Fault& partition) {
    return partition.span.touches(then_ - kReachAllLimit, then_) &&
           std::ranges::binary_search(partition.nodes, node) !=
               std::ranges::binary_search(partition.nodes, shop_);
  };
  return evidence_.plan.nodes[node].honest() && evidence_.cohorts.faults().running(node, then_) &&
         std::ranges::none_of(evidence_.cohorts.partitions(), parts_them);
}

std::optional<Violation> Shipment::judge() const {
  std::vector<TxIndex> rivals;
  std::ranges::copy_if(book_.up_to(payment_), std::back_inserter(rivals),
                       std::bind_front(&Shipment::is_rival, this));
  std::size_t side = 0, holders = 0;
  TxIndex example = kUnknownTx;
  for (NodeIndex node = 0; node < evidence_.plan.nodes.size() && !rivals.empty(); ++node) {
    if (!is_on_its_side(node)) continue;
    ++side;
    const auto held = std::ranges::find_if(rivals, std::bind_front(&Shipment::holds, this, node));
    if (held == rivals.end()) continue;
    ++holders;
    example = *held;
  }
  if (holders == 0 || 2 * holders < side || any_touches(hostile_majorities(evidence_, shop_), then_, at_))
    return std::nullopt;
  return Violation{Broken::kUnpaidSale, payment_, shop_,
                   fmt::format("covered for 10 s or more at {:.3f} s, though 10 s earlier {} of {} honest "
                               "nodes held a rival, such as {}",
                               to_seconds(at_), holders, side, example)};
}

}  // namespace

void judge_waits(const Evidence& evidence, const SpendBook& book, ShopFigures& figures,
                 Violations& violations) {
  const Plan& plan = evidence.plan;
  for (const auto& [node, vigil] : evidence.record.shops.vigils) {
    if (std::chrono::abs(plan.nodes[node].clock_skew) > kShopsClockError) continue;
    std::set<TxIndex> counted, reported;
    for (const auto& [tx, since, shown] : vigil.readings) {
      const Duration first = std::max(shown.begin, since + kShopsWait),
                     last = std::min(shown.end, evidence.record.end) - Duration{1};
      if (first > last || plan.is_unrelayed(tx)) continue;
      const bool contested = std::ranges::any_of(
          book.up_to(tx), [&](TxIndex spend) { return spend_of(plan, spend).contest != kUnknownTx; });
      if (counted.insert(tx).second) {
        ++figures.waited_out;
        figures.waited_out_beside_rival += contested ? 1 : 0;
      }
      for (Duration at = first; contested && at < last + kBetweenLooks && !reported.contains(tx);
           at += kBetweenLooks) {
        auto violation = Shipment(evidence, book, node, tx, std::min(at, last)).judge();
        if (!violation) continue;
        violations.add(std::move(*violation));
        reported.insert(tx);
      }
    }
  }
}

}  // namespace larkspur::lab
