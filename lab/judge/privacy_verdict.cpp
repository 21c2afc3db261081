#include "lab/judge/privacy_verdict.hpp"

#include <fmt/format.h>

#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

std::string_view adjective(NodeKind kind) { return kind == NodeKind::kHome ? "home" : "public"; }

// Why the promise does not apply to this run, if it does not.
std::optional<std::string> outside_the_promise(const Plan& plan, const std::optional<Privacy>& privacy) {
  if (std::ranges::none_of(plan.nodes, [](const NodePlan& node) { return node.behaviour.spies(); }))
    return "no spies were listening";
  if (!privacy) return "the estimators were not run";
  for (const NodeKind kind : kNodeKinds) {
    const auto network = std::span(plan.nodes).first(plan.network_size());
    const auto nodes = static_cast<double>(std::ranges::count(network, kind, &NodePlan::kind));
    const auto spies = std::ranges::count_if(
        network, [&](const NodePlan& node) { return node.kind == kind && node.behaviour.spies(); });
    if (spies > std::lround(kPromisedSpyShare * nodes)) {
      return fmt::format("{:.0f}% of the {} nodes spied, and the promise is for {:.0f}%",
                         100 * static_cast<double>(spies) / nodes, adjective(kind), 100 * kPromisedSpyShare);
    }
  }
  if (std::max(privacy->senders, privacy->senders_proxied) < kLeastSenders)
    return fmt::format("{} nodes sent, and it takes {}", std::max(privacy->senders, privacy->senders_proxied),
                       kLeastSenders);
  if (std::ranges::any_of(plan.scenario.load,
                          [](const auto& load) { return load.skew > 0 && !load.once_each; }))
    return "with skew, a few busy senders make one run a lottery; take the mean over seeds";
  return std::nullopt;
}

}  // namespace

void judge_privacy(const Plan& plan, Result& result) {
  if (const auto [thinned, given_up] = result.privacy ? result.privacy->over_budget : OverBudget{};
      thinned + given_up > 0) {
    result.privacy_notes.push_back(
        fmt::format("The restarts estimator reached its budget, so spies may do better than this. It "
                    "followed fewer routes of {} keys, and gave up on {} more.",
                    thinned, given_up));
  }
  if (const auto reason = outside_the_promise(plan, result.privacy)) {
    result.privacy_notes.push_back(fmt::format("Privacy was not judged: {}.", *reason));
    return;
  }
  result.privacy_judged = true;
  const Privacy& privacy = *result.privacy;
  const auto note_if_few = [&](std::string_view kind, std::size_t senders) {
    if (senders == 0 || senders >= kLeastSenders) return;
    result.privacy_notes.push_back(
        fmt::format("The privacy of {} senders was not judged by itself: {} sent, and it takes {}.", kind,
                    senders, kLeastSenders));
  };
  for (const NodeKind kind : kNodeKinds) note_if_few(adjective(kind), privacy.senders_of[kind]);
  note_if_few("proxied", privacy.senders_proxied);
  const auto hold = [&](std::string_view name, std::size_t senders, std::optional<double> share) {
    if (senders < kLeastSenders || share < kPrivacyLimit) return;
    result.violations.add(
        {.promise = Broken::kPrivate,
         .detail = fmt::format("the best estimator's {} is {:.1f}%", name, 100 * share.value_or(0))});
  };
  // Senders whose nodes went down count like any other, but must not hide a leak among the rest.
  const PrivacyFigures& stayed_up = privacy.by_uptime ? privacy.by_uptime->stayed_up : privacy.best;
  for (const auto& [name, figure, promised, only] : kPrivacyFigures) {
    if (promised)
      hold(name, only ? privacy.senders_of[*only] : privacy.senders,
           std::max(privacy.best.*figure, stayed_up.*figure));
  }
  if (const auto& light = result.light_wallets)
    hold("hit_rate for light wallets", light->wallets, light->hit_rate);
  hold("hit_rate_proxied", privacy.senders_proxied, privacy.best.hit_rate_proxied);
}

}  // namespace larkspur::lab
