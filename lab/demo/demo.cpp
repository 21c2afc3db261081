#include "lab/demo/demo.hpp"

#include <algorithm>
#include <ostream>

#include "lab/demo/commentary.hpp"
#include "lab/demo/page_server.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kStep = std::chrono::milliseconds(20);
// The judge's moments span 59 hours.
constexpr double kLongestSeconds = 48 * 3600;
// So that a page that keeps paying can't hold up the end.
constexpr Duration kLongestDrain = std::chrono::seconds(10);

}  // namespace

Scenario demo_scenario(std::size_t cores, std::chrono::seconds lasts) {
  Scenario scenario{.name = "demo"};
  scenario.network.public_nodes = 10;
  scenario.network.home_nodes = std::clamp<std::uint32_t>(5 * cores, 20, 30);
  scenario.adversaries = {{.behaviour = {.role = Role::kSpy}}, {.behaviour = {.role = Role::kSupernode}}};
  scenario.load = {{.seconds = static_cast<double>(lasts.count()), .rate = 1}};
  return scenario;
}

bool suits_a_demo(const Scenario& scenario) {
  if (scenario.load.empty()) return false;
  Scenario plain{.name = scenario.name, .seed = scenario.seed, .network = scenario.network};
  plain.network.clock_skew = 0;
  plain.protocol = scenario.protocol;
  plain.adversaries = demo_scenario(0, {}).adversaries;
  if (!scenario.adversaries.empty()) plain.adversaries[0].share = scenario.adversaries[0].share;
  plain.load = {{.seconds = std::min(scenario.load[0].seconds, kLongestSeconds),
                 .rate = std::min(scenario.load[0].rate, Payers::kMostRate)}};
  return scenario == plain;
}

tl::expected<Result, std::string> run_demo(const Scenario& scenario, const DemoOptions& options,
                                           std::ostream& out, const std::atomic<bool>& stop) try {
  Scenario unscripted = scenario;
  unscripted.load.clear();
  asio::io_context loop(1);
  LiveNetwork network(unscripted, options.network, loop);
  PageServer page(network, loop);
  const auto address = page.listen(options.page_port);
  if (!address) return tl::unexpected(address.error());
  if (!network.start(stop)) return tl::unexpected<std::string>("interrupted");

  Commentary commentary(network, *address, out);
  commentary.welcome();
  const auto step = [&] {
    network.step();
    page.step();
    commentary.step();
    loop.run_for(kStep);
  };
  network.payers().set_rate(scenario.load[0].rate);
  while (!stop && network.now() < from_seconds(scenario.load[0].seconds)) step();
  network.payers().set_rate(0);
  for (const Duration latest = network.now() + kLongestDrain; !network.at_rest() && network.now() < latest;)
    step();
  commentary.step();
  out << '\n' << commentary.spies_score() << '\n';
  return network.conclude();
} catch (const std::runtime_error& error) {
  return tl::unexpected<std::string>(error.what());
}

}  // namespace larkspur::lab
