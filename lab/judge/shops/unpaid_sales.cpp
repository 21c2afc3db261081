#include "lab/judge/shops/unpaid_sales.hpp"

#include <fmt/format.h>

#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

struct FirstPledge {
  Duration at = kForever;
  NodeIndex node = kNoNode;
};

std::vector<FirstPledge> find_first_pledges(const Plan& plan, std::span<const ShopLog> logs) {
  std::vector<FirstPledge> pledges(plan.transactions());
  for (const ShopLog& shop : logs) {
    for (const ShopLog::Shown& shown : shop.all()) {
      if (shown.what == ShopEvent::What::kPledged && shown.tx < pledges.size() &&
          shown.span.begin < pledges[shown.tx].at)
        pledges[shown.tx] = {shown.span.begin, shop.node};
    }
  }
  return pledges;
}

// A fork comes after a pledge if it does for any maker.
bool is_news_after(const Evidence& evidence, BlockNumber block, Duration at) {
  const Settlements& settlements = evidence.record.settlements;
  return settlements.made_at(block) > at || std::ranges::any_of(evidence.plan.makers, [&](NodeIndex maker) {
           return settlements.heard_of(maker, evidence.cohorts.of(maker).disk_at(at), block).end > at;
         });
}

bool has_expired_on_the_chain(const Evidence& evidence, TxIndex tx) {
  const std::vector<Duration>& made = evidence.record.settlements.made;
  return !made.empty() && expiry_of(evidence, tx) <= made.back();
}

std::optional<std::string> why_unpaid(const Evidence& evidence, TxIndex tx, Duration pledged_at) {
  const Settlements& settlements = evidence.record.settlements;
  if (settlements.confirmed[tx]) return std::nullopt;
  if (settlements.settled_in[tx] != 0) return fmt::format("block {} replaced it", settlements.settled_in[tx]);
  if (const auto found = settlements.turned_down.find(tx);
      found != settlements.turned_down.end() && found->second > pledged_at)
    return fmt::format("the block that was drafted at {:.3f} s could not take it", to_seconds(found->second));
  if (has_expired_on_the_chain(evidence, tx))
    return fmt::format("it expired at {:.3f} s", to_seconds(expiry_of(evidence, tx)));
  return std::nullopt;
}

// A later fork may have dropped that block too, just before the run's end.
bool was_replaced_when_turned_down(const Settlements& settlements, TxIndex earlier, TxIndex sale) {
  const auto draft = settlements.turned_down.find(sale);
  return draft != settlements.turned_down.end() &&
         std::ranges::any_of(settlements.history(earlier), [&](const Settling& each) {
           const auto next = std::ranges::lower_bound(settlements.made, draft->second);
           return !each.confirmed &&
                  each.holds_at(static_cast<BlockNumber>(next - settlements.made.begin()) + 1);
         });
}

bool lost_an_earlier_nonce(const Evidence& evidence, TxIndex sold, const Spend& sale, Duration pledged_at) {
  const Settlements& settlements = evidence.record.settlements;
  return std::ranges::any_of(settlements.undone, [&](const auto& each) {
    const auto& [tx, settling] = each;
    const Spend earlier = spend_of(evidence.plan, tx);
    return settling.confirmed && earlier.payer == sale.payer && earlier.nonce < sale.nonce &&
           (why_unpaid(evidence, tx, pledged_at) || was_replaced_when_turned_down(settlements, tx, sold)) &&
           is_news_after(evidence, settling.dropped_by, pledged_at);
  });
}

bool lost_every_maker(const Evidence& evidence, TxIndex tx, const Spend& sale) {
  const Plan& plan = evidence.plan;
  const auto is_wiped = [&](NodeIndex maker) {
    const std::vector<Duration>& wipes = evidence.cohorts.of(maker).wipes;
    return !wipes.empty() && wipes.back() > plan.submission(tx).at;
  };
  if (plan.makers.empty() || !std::ranges::all_of(plan.makers, is_wiped)) return false;
  for (TxIndex other = 0; other < plan.transactions(); ++other) {
    if (!evidence.record.settlements.confirmed[other]) continue;
    if (const Spend rival = spend_of(plan, other); rival.payer == sale.payer && rival.nonce == sale.nonce)
      return false;
  }
  return true;
}

}  // namespace

void judge_pledges(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures,
                   Violations& violations) {
  const std::vector<FirstPledge> pledges = find_first_pledges(evidence.plan, logs);
  for (TxIndex tx = 0; tx < pledges.size(); ++tx) {
    const auto [at, node] = pledges[tx];
    if (at == kForever) continue;
    const Spend spend = spend_of(evidence.plan, tx);
    if (!spend.payer.honest() && !spend.payer.cheats_shops()) continue;
    ++figures.pledged;
    figures.pledged_to_cheats += spend.payer.cheats_shops() ? 1 : 0;
    const auto why = why_unpaid(evidence, tx, at);
    if (!why) continue;
    if (lost_an_earlier_nonce(evidence, tx, spend, at)) {
      ++figures.unpaid_after_fork;
    } else if (lost_every_maker(evidence, tx, spend)) {
      ++figures.unpaid_after_wipe;
    } else {
      violations.add(
          {Broken::kUnpaidSale, tx, node, fmt::format("pledged at {:.3f} s, but {}", to_seconds(at), *why)});
    }
  }
}

}  // namespace larkspur::lab
