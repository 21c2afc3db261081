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

// Of each payer, the lowest nonce that a dropped block had confirmed.
std::map<Payer, std::uint64_t> find_dropped_nonces(const Evidence& evidence) {
  std::map<Payer, std::uint64_t> lowest;
  for (const auto& [tx, settling] : evidence.record.settlements.undone) {
    if (!settling.confirmed) continue;
    const Spend spend = spend_of(evidence.plan, tx);
    std::uint64_t& nonce = lowest.try_emplace(spend.payer, spend.nonce).first->second;
    nonce = std::min(nonce, spend.nonce);
  }
  return lowest;
}

std::optional<std::string> why_unpaid(const Evidence& evidence, TxIndex tx, Duration pledged_at) {
  const Settlements& settlements = evidence.record.settlements;
  if (settlements.confirmed[tx]) return std::nullopt;
  if (settlements.settled_in[tx] != 0) return fmt::format("block {} replaced it", settlements.settled_in[tx]);
  if (const auto found = settlements.turned_down.find(tx);
      found != settlements.turned_down.end() && found->second > pledged_at)
    return fmt::format("the block that was drafted at {:.3f} s could not take it", to_seconds(found->second));
  if (const Duration expiry = expiry_of(evidence, tx);
      !settlements.made.empty() && expiry <= settlements.made.back())
    return fmt::format("it expired at {:.3f} s", to_seconds(expiry));
  return std::nullopt;
}

}  // namespace

void judge_pledges(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures,
                   Violations& violations) {
  const std::vector<FirstPledge> pledges = find_first_pledges(evidence.plan, logs);
  const std::map<Payer, std::uint64_t> dropped = find_dropped_nonces(evidence);
  for (TxIndex tx = 0; tx < pledges.size(); ++tx) {
    const auto [at, node] = pledges[tx];
    if (at == kForever) continue;
    const Spend spend = spend_of(evidence.plan, tx);
    if (!spend.payer.honest() && !spend.payer.cheats_shops()) continue;
    ++figures.pledged;
    figures.pledged_to_cheats += spend.payer.cheats_shops() ? 1 : 0;
    const auto why = why_unpaid(evidence, tx, at);
    if (!why) continue;
    if (const auto found = dropped.find(spend.payer); found != dropped.end() && found->second < spend.nonce) {
      ++figures.unpaid_after_fork;
      continue;
    }
    violations.add(
        {Broken::kUnpaidSale, tx, node, fmt::format("pledged at {:.3f} s, but {}", to_seconds(at), *why)});
  }
}

}  // namespace larkspur::lab
