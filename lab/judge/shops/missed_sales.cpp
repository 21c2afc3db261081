#include "lab/judge/shops/missed_sales.hpp"

#include <fmt/format.h>

#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/record/limits.hpp"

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

// The deadline by which the shop had been told nothing of this sale, if there is one.
std::optional<Duration> missed_deadline(const Evidence& evidence, const ShopLog& shop, const Sale& sale,
                                        Duration heard) {
  const Duration ends = std::min(judged_until(evidence, sale.tx),
                                 evidence.record.settlements.made_at(sale.settling.dropped_by));
  for (const Duration start : clock_starts(evidence, heard)) {
    const Duration deadline = start + kReach99Limit;
    if (deadline > ends || shop.cohort.disk_at(deadline) != shop.cohort.disk_at(heard)) break;
    if (!shop.shows(sale.tx, kConfirmed, deadline) &&
        !any_touches(shop.cohort.stopped, start + Duration{1}, deadline))
      return deadline;
  }
  return std::nullopt;
}

void judge_shown(const Evidence& evidence, const ShopLog& shop, const std::vector<Sale>& sales,
                 ShopFigures& figures, Violations& violations) {
  const Settlements& settlements = evidence.record.settlements;
  for (std::size_t disk = 0; disk < shop.cohort.disks(); ++disk) {
    const Duration born = shop.cohort.born(disk);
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
      if (shop.cohort.disk_at(heard) != disk) continue;
      if (const auto deadline = missed_deadline(evidence, shop, sale, heard)) {
        violations.add({Broken::kMissedSale, sale.tx, shop.node,
                        fmt::format("it took block {} at {:.3f} s, and had not shown this sale by {:.3f} s",
                                    sale.settling.in, to_seconds(heard), to_seconds(*deadline))});
      }
    }
  }
}

}  // namespace

void judge_sales(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures,
                 Violations& violations) {
  const std::vector<Sale> sales = find_sales(evidence);
  for (const ShopLog& shop : logs) judge_shown(evidence, shop, sales, figures, violations);
}

}  // namespace larkspur::lab
