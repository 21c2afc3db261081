#include "lab/judge/named_wallets.hpp"

#include <set>

#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

struct LightPayment {
  Payer key;
  std::uint32_t id = 0;
  std::size_t posts = 0;
  bool given_to_a_spy = false;
  bool came_late = false;
  const GatewayCall* check_at_a_spy = nullptr;
};
using LightPayments = std::map<TxIndex, LightPayment>;

LightPayments gather_light_payments(const Plan& plan, const Record& record) {
  LightPayments payments;
  for (const GatewayCall& call : record.gateway_calls) {
    LightPayment& payment =
        payments.try_emplace(call.tx, LightPayment{spend_of(plan, call.tx).payer, call.id}).first->second;
    const bool spy = plan.nodes[call.gateway].behaviour.spies();
    payment.came_late |= call.posted && payment.posts > 0 && !call.needless;
    payment.posts += call.posted ? 1 : 0;
    payment.given_to_a_spy |= spy && call.posted;
    if (spy && !call.posted) payment.check_at_a_spy = &call;
  }
  return payments;
}

std::set<Payer> keys_that_fit(const Plan& plan, const LightPayments& payments, const GatewayCall& check) {
  const auto first = std::ranges::lower_bound(plan.submissions, check.paid_within.begin, {}, &Submission::at);
  const std::uint32_t mask = (std::uint32_t{1} << check.prefix_bits) - 1;
  std::set<Payer> keys;
  for (auto each = payments.lower_bound(static_cast<TxIndex>(first - plan.submissions.begin()));
       each != payments.end() && plan.submissions[each->first].at <= check.paid_within.end; ++each) {
    const LightPayment& payment = each->second;
    if (((payment.id ^ check.id) & mask) == 0 && !payment.given_to_a_spy && !payment.came_late)
      keys.insert(payment.key);
  }
  return keys;
}

// For each key that spies know anything of: the keys that they can't tell from it.
std::map<Payer, std::set<Payer>> narrow_down_keys(const Plan& plan, const LightPayments& payments) {
  std::map<Payer, std::set<Payer>> suspects;
  for (const auto& [tx, payment] : payments) {
    if (!payment.given_to_a_spy && payment.check_at_a_spy == nullptr) continue;
    const std::set<Payer> fitting = payment.given_to_a_spy || payment.came_late
                                        ? std::set{payment.key}
                                        : keys_that_fit(plan, payments, *payment.check_at_a_spy);
    std::erase_if(suspects.try_emplace(payment.key, fitting).first->second,
                  [&](const Payer& key) { return !fitting.contains(key); });
  }
  return suspects;
}

}  // namespace

std::optional<LightWalletFigures> name_light_wallets(const Plan& plan, const Record& record) {
  const LightPayments payments = gather_light_payments(plan, record);
  if (payments.empty()) return std::nullopt;
  const auto suspects = narrow_down_keys(plan, payments);
  const double share = 1 / static_cast<double>(payments.size());
  LightWalletFigures figures{.payments = payments.size()};
  std::set<NodeIndex> wallets;
  for (const auto& [tx, payment] : payments) {
    wallets.insert(plan.submissions[tx].node);
    figures.sent_again += payment.posts > 1 ? share : 0;
    figures.given_to_spies += payment.given_to_a_spy ? share : 0;
    if (const auto found = suspects.find(payment.key); found != suspects.end())
      figures.hit_rate += share / static_cast<double>(found->second.size());
  }
  figures.wallets = wallets.size();
  return figures;
}

}  // namespace larkspur::lab
