#include "lab/sim/host/sim_tor.hpp"

#include <numbers>

#include "proxied/key_routes.hpp"

namespace larkspur::lab {
namespace {

// Log-normal, by median and the standard deviation of the logarithm.
constexpr double kMedianBuildSeconds = 0.9, kBuildSpread = 0.5;
constexpr double kMedianRoundTripSeconds = 0.52, kRoundTripSpread = 0.35;
constexpr double kStallingCircuits = 0.02;
constexpr Duration kBetweenProxyTests = 1s;
// A sender without patience waits about as long as a return usually takes.
constexpr Duration kEagerPatience = 1500ms;
// About half of the nodes have a payment this long after its fluff starts.
constexpr Duration kHalfwayThroughTheFluff = 500ms;
// `ProxiedPayments` knows no visit by this name.
constexpr VisitId kEagerVisit{UINT64_MAX};

Duration log_normal(Dice& dice, double median_seconds, double spread) {
  const double radius = std::sqrt(dice.exponential(2));
  return from_seconds(median_seconds *
                      std::exp(spread * radius * std::cos(2 * std::numbers::pi * dice.uniform())));
}

template <typename Value>
Value draw_bits(Dice& dice) {
  std::array<std::uint64_t, sizeof(Value) / sizeof(std::uint64_t)> words{};
  std::ranges::generate(words, [&] { return dice.bits(); });
  return std::bit_cast<Value>(words);
}

}  // namespace

Duration proxy_patience(const Scenario& scenario) {
  return scenario.tor.without == Protection::kPatience ? kEagerPatience : KeyRoutes::kPatience;
}

SimTor::SimTor(Stage& stage, NodeIndex node, const HostClock& clock, Line& line)
    : stage_(stage),
      node_(node),
      clock_(clock),
      line_(line),
      dice_(stage.plan.scenario.seed, "tor", node),
      down_{from_seconds(stage.plan.scenario.tor.down_at),
            from_seconds(stage.plan.scenario.tor.down_at + stage.plan.scenario.tor.down_for)},
      spy_guard_(stage.tor.has_spy_guard(node)) {}

void SimTor::start(const Relay& relay, const Pool& pool, const Chain& chain,
                   std::vector<Transaction> outbox) {
  payments_ = std::make_unique<ProxiedPayments>(
      clock_.now(), ProxiedPayments::Options{.seeds = stage_.tor.seeds().size()}, relay, pool, chain,
      draw_bits<RandomSeed>(dice_), ProxiedPayments::Saved{std::move(outbox), recipients_});
  payments_->advertise(TorAddress{.node = node_}.on_the_wire());
  test_at_ =
      down_.end > std::max(down_.begin, clock_.time()) ? std::max(down_.begin, clock_.time()) : kForever;
}

void SimTor::stop() {
  payments_.reset();
  circuits_.clear();
  endings_ = {};
  eager_retries_ = {};
}

Duration SimTor::next_due() const {
  return std::min(
      test_at_,
      HostClock::run_time(std::min({payments_->deadline(), endings_.deadline(), eager_retries_.deadline()})));
}

void SimTor::run() {
  const Now now = clock_.now();
  if (clock_.time() >= test_at_) {
    payments_->proxy_tested(now, !is_down(clock_.time()));
    test_at_ = is_down(clock_.time()) ? clock_.time() + kBetweenProxyTests : kForever;
  }
  while (const auto ending = endings_.poll(now.time))
    payments_->visit_ended(now, ending->first, ending->second);
  while (const auto raw = eager_retries_.poll(now.time)) retry_eagerly(*raw);
  if (payments_->deadline() <= now.time) payments_->tick(now);
  while (const auto visit = payments_->poll_visit()) begin(*visit);
  if (auto bytes = payments_->poll_save()) recipients_ = std::move(*bytes);
}

const SimTor::Circuit& SimTor::circuit_for(const CircuitTag& tag) {
  const auto [place, is_new] = circuits_.try_emplace(tag);
  if (is_new) {
    place->second = {clock_.time() + log_normal(dice_, kMedianBuildSeconds, kBuildSpread),
                     log_normal(dice_, kMedianRoundTripSeconds, kRoundTripSpread),
                     dice_.chance(stage_.plan.scenario.tor.spy_exits) && stage_.tor.has_spies(),
                     dice_.chance(kStallingCircuits)};
  }
  return place->second;
}

void SimTor::begin(const ProxyVisit& visit) {
  const Plan& plan = stage_.plan;
  const Duration began = clock_.time();
  const auto end = [&](Duration at, VisitResult result) {
    endings_.set(clock_.now().time + (at - began), {visit.id, std::move(result)});
  };
  if (is_down(began)) return end(began + 1ms, tl::unexpected(VisitFailure::kNoProxy));

  const auto* seed = std::get_if<SeedIndex>(&visit.to);
  const TorAddress to = seed != nullptr
                            ? TorAddress{.node = stage_.tor.seeds()[static_cast<std::size_t>(*seed)]}
                            : TorAddress::of(std::get<NetAddress>(visit.to));
  const Circuit& circuit = circuit_for(visit.circuit);
  // The exit is taken to be as far from the recipient as the sender is.
  const Duration last_mile = plan.latency(node_, to.node);
  // There and back to connect, with TCP's handshake and the recipient's greeting; and there with the
  // payments.
  const Duration connected = std::max(began, circuit.built_at) + circuit.round_trip + 4 * last_mile;
  const Duration arrives = connected + circuit.round_trip / 2 + last_mile;
  const Duration answered = arrives + circuit.round_trip / 2 + last_mile;
  const Duration timeout = began + ProxyVisit::kTimeout;
  const auto reaches = [&](Duration at) {
    return !plan.faults.cut(node_, to.node, at) && plan.faults.running(to.node, at);
  };
  if (began < down_.begin && down_.begin <= answered && down_.end > down_.begin)
    return end(down_.begin, tl::unexpected(VisitFailure::kNoAnswer));
  if (circuit.stalls || answered > timeout || !reaches(connected) || !reaches(arrives)) {
    const auto is_crash = [&](std::uint32_t index) {
      const Fault& fault = plan.faults.all()[index];
      return fault.kind == FaultKind::kCrash && fault.span.contains(connected);
    };
    const bool refused = !circuit.stalls && !plan.faults.cut(node_, to.node, connected) &&
                         std::ranges::any_of(plan.faults.of(to.node), is_crash);
    return end(refused ? std::min(connected, timeout) : timeout, tl::unexpected(VisitFailure::kNoAnswer));
  }

  wire::Addresses answer;
  if (std::get<wire::Introduce>(visit.messages.back()).wanted > 0 && seed != nullptr)
    answer.addresses = stage_.tor.answer(static_cast<std::size_t>(*seed), node_, circuit.spy_exit);
  end(answered, std::move(answer));
  // A process that dies before the handshake is over sends nothing.
  if (plan.faults.running(node_, connected)) deliver(visit, to, circuit.spy_exit, arrives);
}

void SimTor::deliver(const ProxyVisit& visit, const TorAddress& to, bool spy_exit, Duration at) {
  const auto* stem = std::get_if<wire::Stem>(&visit.messages.front());
  if (stem == nullptr) return;
  const Behaviour& recipient = stage_.plan.nodes[to.node].behaviour;
  for (const RawTx& raw : stem->transactions) {
    if (spy_exit || recipient.spies()) {
      stage_.spies.saw_visit(
          {stage_.catalogue.find(raw.id()), clock_.time(), to.node, to.tag_of, spy_guard_ ? node_ : kNoNode});
    }
    if (stage_.plan.scenario.tor.without == Protection::kPatience && sent_.insert(raw.id()).second) {
      const Duration submitted = stage_.plan.submission(stage_.catalogue.find(raw.id())).at;
      eager_retries_.set(clock_.now().time + (submitted + kEagerPatience - clock_.time()), raw);
    }
  }
  if (spy_exit || recipient.delays) return release_at_the_deadline(*stem, at);
  line_.visit(at, to.node, *stem);
}

// Spies swallow the payments of half of the keys, which is worst for speed. They hand on the others just so
// late that half of the nodes miss the sender's deadline, which is worst for privacy.
void SimTor::release_at_the_deadline(const wire::Stem& stem, Duration at) {
  const Plan& plan = stage_.plan;
  for (const RawTx& raw : stem.transactions) {
    if (raw.header().sender[0] % 2 == 0) continue;
    const Duration release = plan.submission(stage_.catalogue.find(raw.id())).at +
                             proxy_patience(plan.scenario) - kHalfwayThroughTheFluff;
    const std::vector<NodeIndex>& seeds = stage_.tor.seeds();
    if (release >= at) line_.visit(release, seeds.back(), wire::Stem{{raw}});
  }
}

void SimTor::retry_eagerly(const RawTx& raw) {
  if (!payments_->relaying(raw.id())) return;
  for (std::size_t route = 0; route < KeyRoutes::kUsualRoutes; ++route) {
    const TorAddress to{.node = dice_.below(stage_.plan.scenario.network.public_nodes)};
    begin({kEagerVisit,
           to.on_the_wire(),
           draw_bits<CircuitTag>(dice_),
           {wire::Stem{{raw}}, wire::Introduce{}}});
  }
}

}  // namespace larkspur::lab
