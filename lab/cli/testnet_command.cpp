// `larkspur-lab testnet [FILE]`
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <iostream>

#include "lab/cli/commands.hpp"
#include "lab/cli/interrupt.hpp"
#include "lab/demo/demo.hpp"
#include "lab/report/result_json.hpp"
#include "lab/report/summary.hpp"
#include "lab/testnet/testnet.hpp"

namespace larkspur::lab {
namespace {

// The demo is as good as endless, unless a script is waiting for its result.
constexpr std::chrono::hours kWatchedDemoLasts{24};
constexpr std::chrono::seconds kUnwatchedDemoLasts{15};

struct TestnetCommand {
  RunOptions run;
  // Leaves each node's data and log. That gain was not measured. Off, so that a run leaves nothing on the
  // disk. Turn it on to trace a failure. No journal entry covers it; docs/research/testnet.md does.
  std::optional<std::filesystem::path> keep;
  std::optional<std::uint16_t> page_port;
};

// Of the lab and of the nodes, which have all ended by now. The memory is the lab's alone.
void add_cost(Cost& cost, Clock::time_point began) {
  for (const auto who : {RUSAGE_CHILDREN, RUSAGE_SELF}) {
    rusage usage{};
    ::getrusage(who, &usage);
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
      cost.cpu_seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) / 1e6;
    }
    cost.peak_mib = static_cast<double>(usage.ru_maxrss) / 1024;
  }
  cost.wall_seconds = std::chrono::duration<double>(Clock::now() - began).count();
}

LocalNetwork::Options network_options(const TestnetCommand& options) {
  return {.programs = std::filesystem::canonical("/proc/self/exe").parent_path(), .keep = options.keep};
}

void announce(const TestnetCommand& options, const Scenario& scenario) {
  print_text(options.run, fmt::format("Starting {} public and {} home nodes.\n",
                                      scenario.network.public_nodes, scenario.network.home_nodes));
}

// Nothing if a FILE is named, if --set has made a script of the demo, or if a report needs the judge's
// record.
std::optional<Scenario> demo_asked_for(const RunOptions& options) {
  if (!options.file.empty() || !options.html.empty()) return std::nullopt;
  const bool watched = ::isatty(STDOUT_FILENO) != 0 || options.json.empty();
  const Scenario demo = demo_scenario(usable_cores(), watched ? kWatchedDemoLasts : kUnwatchedDemoLasts);
  const auto scenario = load_real_scenario(options, to_toml(demo));
  return scenario && suits_a_demo(*scenario) ? std::optional(*scenario) : std::nullopt;
}

ExitStatus demonstrate(const TestnetCommand& options, const Scenario& scenario) {
  const auto began = Clock::now();
  for (const int signal : {SIGINT, SIGTERM}) catch_first(signal);
  announce(options, scenario);
  auto result = run_demo(scenario, {network_options(options), options.page_port},
                         options.run.json == "-" ? std::cerr : std::cout, interrupted);
  if (!result) return fail(kFailed, result.error());
  add_cost(result->cost, began);
  print_text(options.run, "\n");
  return report(options.run, *result);
}

ExitStatus run(const TestnetCommand& options) {
  if (const auto demo = demo_asked_for(options.run)) return demonstrate(options, *demo);
  const auto began = Clock::now();
  const auto scenario =
      load_real_scenario(options.run, to_toml(demo_scenario(usable_cores(), kUnwatchedDemoLasts)));
  if (!scenario) return fail(kBadUsage, scenario.error());
  const Plan plan = make_plan(*scenario);

  TestnetOptions testnet{.network = network_options(options), .details = !options.run.html.empty()};
  testnet.on_start = [&](const auto&) {
    print_text(options.run,
               fmt::format("Connected. Sending {} transactions over {:g} s, and then draining.\n",
                           plan.submissions.size(), to_seconds(plan.load_end)));
  };
  catch_first(SIGINT);
  announce(options, *scenario);
  auto outcome = run_testnet(plan, testnet, interrupted);
  if (!outcome) return fail(kFailed, outcome.error());

  auto& [result, conditions] = *outcome;
  add_cost(result.cost, began);
  result.replay = replay_command("testnet", options.run, scenario->seed);
  print_text(options.run, "\n" + summary(result) + "\n" + conditions.summary());
  boost::json::object json = to_json(result);
  json["testnet"] = conditions.to_json();
  HtmlReport html;
  if (result.details) html.add(plan, result, json);
  return finish(options.run, json, result.passed(), html);
}

}  // namespace

void add_testnet_command(CLI::App& app, ExitStatus& status) {
  CLI::App& command =
      *app.add_subcommand("testnet", "Run a scenario on real processes; with no FILE, a demo");
  const auto options = std::make_shared<TestnetCommand>();
  add_run_options(command, options->run);
  command.add_option("--keep", options->keep, "Leave each node's data and log in this folder")
      ->type_name("DIR");
  command.add_option("--page-port", options->page_port, "Serve the demo's page here (default 7480, or any)")
      ->type_name("PORT");
  command.footer(R"(Examples:
  larkspur-lab testnet
  larkspur-lab testnet scenarios/small.toml --seed 2 --json result.json
  larkspur-lab testnet scenarios/small.toml --set network.home=10 --keep nodes)");
  command.callback([options, &status] { status = run(*options); });
}

}  // namespace larkspur::lab
