#include "lab/sim/light_wallets.hpp"

#include "node/gateway/publishing.hpp"

namespace larkspur::lab {
namespace {

constexpr Span kFirstCheck{1500ms, 3s};
constexpr std::size_t kPatientChecks = 3;  // after which two more carriers get it at once

// The second opinion comes a second after the first check, and then there is one every two.
Duration after_first_check(std::size_t check) {
  return check == 0 ? 0s : std::chrono::seconds(2 * check - 1);
}

// The second and the fourth of a wallet's gateways only check.
std::size_t place_of_carrier(std::size_t carrier) { return carrier + std::min<std::size_t>(carrier, 2); }

}  // namespace

LightWallets::LightWallets(Stage& stage, std::span<const std::unique_ptr<Host>> hosts)
    : stage_(stage), hosts_(hosts), dice_(stage.plan.scenario.seed, "checks at gateways") {
  for (TxIndex tx = 0; tx < stage.plan.submissions.size(); ++tx) {
    if (!stage.plan.is_light(tx)) continue;
    const Duration at = stage.plan.submissions[tx].at;
    const double wait = dice_.uniform(to_seconds(kFirstCheck.begin), to_seconds(kFirstCheck.end));
    errands_.set(Time(at), {.tx = tx, .first_check = at + from_seconds(wait)});
  }
}

void LightWallets::advance(Duration now, Mailbag& mailbag) {
  while (const auto errand = errands_.poll(Time(now)))
    errand->step == Errand::Step::kPost ? post(now, *errand, mailbag) : look(*errand);
}

bool LightWallets::reaches(NodeIndex wallet, NodeIndex gateway, Duration at) const {
  return stage_.plan.faults.running(gateway, at) && !stage_.plan.faults.cut(wallet, gateway, at);
}

void LightWallets::post(Duration now, Errand errand, Mailbag& mailbag) {
  const NodeIndex wallet = stage_.plan.submissions[errand.tx].node;
  const std::vector<NodeIndex>& gateways = stage_.plan.nodes[wallet].gateways;
  bool is_given = false;
  while (place_of_carrier(errand.posts) < gateways.size()) {
    const NodeIndex gateway = gateways[place_of_carrier(errand.posts++)];
    const bool is_asked_first = errand.checks > 0 && !is_given;
    // After TCP's handshake, and any question or earlier post.
    const Duration arrives = now + (is_given ? 9 : is_asked_first ? 5 : 3) * stage_.latency(wallet, gateway);
    if (!reaches(wallet, gateway, arrives)) continue;
    if (is_asked_first && errand.listed_by.test(errand.posts - 1)) return;
    Answer& answer = stage_.record.answer(errand.tx);
    if (!answer.acknowledged()) answer.send(now);
    stage_.record.gateway_calls.push_back(
        {.tx = errand.tx,
         .gateway = gateway,
         .posted = true,
         .needless = hosts_[gateway]->pool().holds(errand.tx),
         .id = static_cast<std::uint32_t>(stage_.catalogue.id(errand.tx).short_id())});
    if (stage_.plan.nodes[gateway].behaviour.swallows_stems()) {
      answer.hear(arrives);
    } else {
      mailbag.post({.at = arrives,
                    .to = gateway,
                    .from = stage_.hosts(),
                    .sequence = sequence_++,
                    .kind = Packet::Kind::kGuest,
                    .message = wire::Stem{{stage_.catalogue.raw(errand.tx)}}});
    }
    if (std::exchange(is_given, true) || errand.checks < kPatientChecks) break;
  }
  if (is_given) plan_check(errand);
}

void LightWallets::plan_check(Errand errand) {
  errand.step = Errand::Step::kLook;
  const Duration delay = from_seconds(to_seconds(publishing::kPeriod) * dice_.uniform(1, 2));
  errands_.set(Time(errand.first_check + after_first_check(errand.checks) - delay), errand);
}

NodeIndex LightWallets::checker(const Errand& errand) const {
  const auto& gateways = stage_.plan.nodes[stage_.plan.submissions[errand.tx].node].gateways;
  return gateways[errand.checks > 0 && gateways.size() > 3 ? 3
                                                           : std::min<std::size_t>(1, gateways.size() - 1)];
}

unsigned LightWallets::prefix_bits(Duration at) const {
  const auto made_by = [&](Duration time) {
    return std::ranges::lower_bound(stage_.plan.submissions, time, {}, &Submission::at);
  };
  return publishing::prefix_bits_among(
      static_cast<std::size_t>(made_by(at) - made_by(at - publishing::kRecent)));
}

void LightWallets::look(Errand errand) {
  const Submission& payment = stage_.plan.submissions[errand.tx];
  const NodeIndex gateway = checker(errand);
  const Duration asked_at = errand.first_check + after_first_check(errand.checks++);
  const bool answers = reaches(payment.node, gateway, asked_at);
  if (answers) {
    stage_.record.gateway_calls.push_back(
        {.tx = errand.tx,
         .gateway = gateway,
         .id = static_cast<std::uint32_t>(stage_.catalogue.id(errand.tx).short_id()),
         .prefix_bits = prefix_bits(payment.at),
         .paid_within = {errand.first_check - kFirstCheck.end, errand.first_check - kFirstCheck.begin}});
  }
  const auto lists_it = [&](NodeIndex asked) {
    return stage_.plan.nodes[asked].honest() && hosts_[asked]->pool().holds(errand.tx);
  };
  if (answers && lists_it(gateway)) return;
  if (errand.checks == 1) return plan_check(errand);  // for a second opinion
  const std::vector<NodeIndex>& gateways = stage_.plan.nodes[payment.node].gateways;
  for (std::size_t next = errand.posts; place_of_carrier(next) < gateways.size(); ++next)
    errand.listed_by.set(next, lists_it(gateways[place_of_carrier(next)]));
  errand.step = Errand::Step::kPost;
  errands_.set(Time(asked_at + 4 * stage_.latency(payment.node, gateway)), errand);
}

}  // namespace larkspur::lab
