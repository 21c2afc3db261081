// `larkspur-lab testnet [FILE]`
#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

#include <csignal>
#include <iostream>

#include "lab/cli/commands.hpp"
#include "lab/report/result_json.hpp"
#include "lab/report/summary.hpp"
#include "lab/testnet/demo.hpp"

namespace larkspur::lab {
namespace {

// On a terminal, the demo is as good as endless.
constexpr std::chrono::hours kWatchedDemoLasts{24};
constexpr std::chrono::seconds kUnwatchedDemoLasts{15};

struct Options {
  RunOptions run;
  std::optional<std::filesystem::path> keep;
};

std::atomic<bool> interrupted = false;

// The first Ctrl-C ends the run in good order, and a second kills the lab. The nodes go with it either way.
void catch_first_interrupt() {
  struct sigaction action{};
  action.sa_handler = [](int) { interrupted = true; };
  action.sa_flags = SA_RESETHAND | SA_RESTART;
  ::sigaction(SIGINT, &action, nullptr);
}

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

ExitStatus run(const Options& options) {
  const auto began = Clock::now();
  const bool watched = ::isatty(STDOUT_FILENO) != 0;
  const Scenario demo = demo_scenario(usable_cores(), watched ? kWatchedDemoLasts : kUnwatchedDemoLasts);
  const auto scenario = load_scenario(options.run, to_toml(demo));
  if (!scenario) return fail(kBadUsage, scenario.error());
  const Plan plan = make_plan(*scenario);

  TestnetOptions testnet{.network = {.programs = std::filesystem::canonical("/proc/self/exe").parent_path(),
                                     .keep = options.keep}};
  DemoDisplay display(plan, options.run.json == "-" ? std::cerr : std::cout);
  if (options.run.file.empty()) {
    display.attach(testnet);
  } else {
    testnet.on_start = [&](const auto&) {
      print_text(options.run,
                 fmt::format("Connected. Sending {} transactions over {:g} s, and then draining.\n",
                             plan.submissions.size(), to_seconds(plan.load_end)));
    };
  }
  catch_first_interrupt();
  print_text(options.run, fmt::format("Starting {} public and {} home nodes.\n",
                                      scenario->network.public_nodes, scenario->network.home_nodes));
  auto outcome = run_testnet(plan, testnet, interrupted);
  if (!outcome) return fail(kFailed, outcome.error());

  auto& [result, conditions] = *outcome;
  add_cost(result.cost, began);
  result.replay = replay_command("testnet", options.run, scenario->seed);
  print_text(options.run, "\n" + summary(result) + "\n" + conditions.summary());
  boost::json::object json = to_json(result);
  json["testnet"] = conditions.to_json();
  return finish(options.run, json, result.violations.total() == 0);
}

}  // namespace

void add_testnet_command(CLI::App& app, ExitStatus& status) {
  CLI::App& command =
      *app.add_subcommand("testnet", "Run a scenario on real processes; with no FILE, a demo");
  const auto options = std::make_shared<Options>();
  add_run_options(command, options->run);
  command.add_option("--keep", options->keep, "Leave each node's data and log in this folder")
      ->type_name("DIR");
  command.footer(R"(Examples:
  larkspur-lab testnet
  larkspur-lab testnet scenarios/small.toml --seed 2 --json result.json
  larkspur-lab testnet scenarios/small.toml --set network.home=10 --keep nodes)");
  command.callback([options, &status] { status = run(*options); });
}

}  // namespace larkspur::lab
