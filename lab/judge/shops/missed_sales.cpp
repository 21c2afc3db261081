#include "lab/judge/shops/missed_sales.hpp"

#include <fmt/format.h>

#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/record/limits.hpp"
#include "lab/judge/shops/hostile_majority.hpp"

namespace larkspur::lab {
namespace {

using enum ShopEvent::What;

struct Sale {
  TxIndex tx = 0;
  Settling settling;
};

std::vector<Sale> find_sales(const Evidence& evidence) {
  const Settlements& settlements = evidence.record.settlements;
  const auto transactions = static_cast<TxIndex>(evidence.plan.transactions());
  std::vector<Sale> sales;
  for (TxIndex tx = 0; tx < transactions; ++tx) {
    for (const Settling& settling : settlements.history(tx)) {
      if (settling.confirmed && is_watched(evidence, tx)) sales.push_back({tx, settling});
    }
  }
  for (const auto& [block, dropped_by] : settlements.unrelayed)
    sales.push_back({transactions + block, {block, dropped_by, true}});
  return sales;
}

Duration first_peer_at(const Shops& shops, NodeIndex node, std::size_t disk) {
  const auto known = shops.first_peers.find(node);
  return known != shops.first_peers.end() && disk < known->second.size() ? known->second[disk]
                                                                         : Duration::min();
}

// The deadline by which the shop had been told nothing of this sale, if there is one.
std::optional<Duration> missed_deadline(const Evidence& evidence, const ShopLog& shop, const Sale& sale,
                                        Duration heard, const std::vector<Span>& hostile) {
  const Duration ends = std::min(judged_until(evidence, sale.tx),
                                 evidence.record.settlements.made_at(sale.settling.dropped_by));
  std::vector<Duration> starts = clock_starts(evidence, heard);
  for (const Span& span : hostile) {
    if (span.end > heard && span.end != kForever) starts.push_back(span.end);
  }
  std::ranges::sort(starts);
  for (const Duration start : starts) {
    const Duration deadline = start + kReachAllLimit;
    if (deadline > ends || shop.cohort.disk_at(deadline) != shop.cohort.disk_at(heard)) break;
    const auto cuts_off = [&](const Fault& partition) {
      return partition.span.touches(start, deadline) &&
             std::ranges::binary_search(partition.nodes, shop.node);
    };
    if (shop.shows(sale.tx, kConfirmed, deadline) || shop.shows(sale.tx, kGap, deadline)) continue;
    if (shop.cohort.away_from(start) > deadline && !any_touches(shop.cohort.too_slow, start, deadline) &&
        !any_touches(shop.cohort.too_slow_for_confirmed, start, deadline) &&
        !any_touches(hostile, start, deadline) &&
        std::ranges::none_of(evidence.cohorts.partitions(), cuts_off)) {
      return deadline;
    }
  }
  return std::nullopt;
}

void judge_shown(const Evidence& evidence, const ShopLog& shop, const std::vector<Sale>& sales,
                 ShopFigures& figures, Violations& violations) {
  const Settlements& settlements = evidence.record.settlements;
  const std::vector<Span> hostile = hostile_majorities(evidence, shop.node);
  for (std::size_t disk = 0; disk < shop.cohort.disks(); ++disk) {
    const Duration born = shop.cohort.born(disk);
    const Duration first_peer = first_peer_at(evidence.record.shops, shop.node, disk);
    for (const Sale& sale : sales) {
      const Duration heard = settlements.heard_of(shop.node, disk, sale.settling.in).end;
      if (heard == kForever || settlements.made_at(sale.settling.in) < born) continue;
      ++figures.sales;
      const auto came_later = [&](const ShopLog::Shown& shown) {
        return shown.what == kConfirmed && shown.disk == disk && shown.span.begin > heard + kAnswerLimit &&
               shown.span.begin < settlements.made_at(sale.settling.dropped_by);
      };
      const auto shown = shop.of(sale.tx);
      if (const auto later = std::ranges::find_if(shown, came_later); later != shown.end()) {
        ++figures.sales_after_block;
        figures.longest_after_block = std::max(figures.longest_after_block, later->span.begin - heard);
      }
      if (first_peer == kForever || shop.cohort.disk_at(std::max(heard, first_peer)) != disk) continue;
      if (const auto deadline = missed_deadline(evidence, shop, sale, std::max(heard, first_peer), hostile)) {
        violations.add(
            {Broken::kMissedSale, sale.tx, shop.node,
             fmt::format(
                 "it took block {} at {:.3f} s, and had shown neither this sale nor a gap by {:.3f} s",
                 sale.settling.in, to_seconds(heard), to_seconds(*deadline))});
      }
    }
  }
}

struct Holding {
  NodeIndex node = 0;
  Delivery delivery;
};

// For each transaction that some shop was told is a gap.
std::map<TxIndex, std::vector<Holding>> find_holdings(const Evidence& evidence,
                                                      std::span<const ShopLog> logs) {
  std::map<TxIndex, std::vector<Holding>> holdings;
  for (const ShopLog& shop : logs) {
    for (const ShopLog::Shown& shown : shop.all()) {
      if (shown.what == kGap && shown.tx < evidence.plan.transactions()) holdings[shown.tx];
    }
  }
  for (NodeIndex node = 0; node < evidence.plan.nodes.size() && !holdings.empty(); ++node) {
    std::vector<Delivery> stream;
    if (evidence.plan.nodes[node].honest()) evidence.record.deliveries(node, stream);
    for (const Delivery& delivery : stream) {
      if (const auto found = holdings.find(delivery.tx); found != holdings.end())
        found->second.push_back({node, delivery});
    }
  }
  return holdings;
}

void judge_gap(const Evidence& evidence, const ShopLog& shop, const ShopLog::Shown& gap,
               const std::vector<Holding>& holdings, Violations& violations) {
  const Settlements& settlements = evidence.record.settlements;
  const Duration at = gap.span.begin;
  if (at > judged_until(evidence, gap.tx)) return;
  const auto is_too_far_ahead = [&](Duration skew) {
    return at < expiry_of(evidence, gap.tx) - skew - kFurthestExpiry + kReach99Limit;
  };
  const Duration skew = evidence.plan.nodes[shop.node].clock_skew;
  const bool goes_by_blocks =
      skew > tuning::kClocksAgree &&
      settlements.heard_of(shop.node, gap.disk, (tuning::kDatingBlocks / 2) + 1).begin <= at;
  if (is_too_far_ahead(goes_by_blocks ? Duration{} : skew)) return;
  const bool travels = std::ranges::none_of(evidence.plan.nodes, [&](const NodePlan& node) {
    return node.honest() && is_too_far_ahead(node.clock_skew);
  });
  Duration since = at - kReach99Limit;
  for (const Settling& settling : settlements.history(gap.tx)) {
    const Duration heard = settlements.heard_of(shop.node, gap.disk, settling.in).begin;
    if (settling.confirmed && heard <= at) since = std::max(since, heard);
  }
  // A node that has only just returned has no excuse, since it could have waited.
  for (const Span& span : shop.cohort.stopped) {
    if (span.end <= at) since = std::max(since, span.end);
  }
  const auto dials = [&](NodeIndex from, NodeIndex to) {
    return std::ranges::any_of(evidence.record.links_of(evidence.plan, from), [&](const OutboundLink& link) {
      return link.peer == to && link.span.contains(at);
    });
  };
  for (const auto& [node, delivery] : holdings) {
    if (!travels && !dials(shop.node, node) && !dials(node, shop.node)) continue;
    const Cohort& holder = evidence.cohorts.of(node);
    if (delivery.at > since || holder.disk_at(at) != delivery.disk ||
        !evidence.cohorts.connected(holder, shop.cohort, since, at)) {
      continue;
    }
    return violations.add(
        {Broken::kMissedSale, gap.tx, shop.node,
         fmt::format("it reported a gap at {:.3f} s, while node {} held the payment", to_seconds(at), node),
         "needless_gap"});
  }
}

}  // namespace

void judge_sales(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures,
                 Violations& violations) {
  const std::vector<Sale> sales = find_sales(evidence);
  const auto holdings = find_holdings(evidence, logs);
  for (const ShopLog& shop : logs) {
    judge_shown(evidence, shop, sales, figures, violations);
    for (const ShopLog::Shown& shown : shop.all()) {
      if (shown.what != kGap) continue;
      ++figures.gaps;
      if (const auto held = holdings.find(shown.tx); held != holdings.end())
        judge_gap(evidence, shop, shown, held->second, violations);
    }
  }
}

}  // namespace larkspur::lab
