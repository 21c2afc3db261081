// `larkspur-lab swarm`: many small random scenarios, each replayable from its seed.
#include <fmt/format.h>
#include <oneapi/tbb/info.h>

#include <atomic>
#include <thread>

#include "lab/cli/commands.hpp"
#include "lab/report/progress_bar.hpp"
#include "lab/report/result_json.hpp"
#include "lab/report/summary.hpp"
#include "lab/scenario/bridged_scenario.hpp"
#include "lab/scenario/random_lines.hpp"
#include "lab/scenario/random_scenario.hpp"
#include "lab/sim/simulator.hpp"

namespace larkspur::lab {
namespace {

struct SwarmCommand {
  RunOptions run;
  std::string seeds = "1..1000";
  unsigned threads = 0;
  // These two explain one seed. That gain was not measured. They are off, since a search needs only verdicts.
  // Turn them on for a seed that fails. journal/report.md has `--trace`. No entry covers `--print`;
  // docs/scenario-format.md does.
  std::optional<TxIndex> trace;
  bool print = false;
  // These three aim the search at cheats, at clocks and blocks that differ, and at thin uploads. The last
  // found 22 failing seeds in 300; the others' gain over the plain swarm was not measured. They are off,
  // since they change what a seed draws. Turn them on after a change to shops or to uploads.
  // journal/judging-shops.md, journal/bugs/rivals-that-stop-at-the-peers.md, journal/bugs/own-upload.md
  bool shops = false;
  bool edges = false;
  bool uploads = false;
  // Finds the late payments that loss and queues cause. Off, since a seed takes
  // several times as long. Turn it on after a change to how a line is shared. journal/simulated-tcp.md
  bool lines = false;
};

Scenario draw_scenario(const SwarmCommand& options, std::uint64_t seed) {
  if (options.uploads) return scenario_with_thin_uploads(seed);
  if (options.edges && draws_a_bridge(seed)) return scenario_with_a_bridge(seed);
  if (options.edges) return scenario_at_the_edges(seed);
  return random_scenario(seed, options.shops ? Cheats::kAlways : Cheats::kSometimes);
}

tl::expected<Scenario, std::string> scenario_of(const SwarmCommand& options, std::uint64_t seed) {
  const Scenario drawn = draw_scenario(options, seed);
  return load_scenario(options.run, to_toml(options.lines ? on_random_lines(drawn) : drawn));
}

tl::expected<Result, std::string> run_seed(const SwarmCommand& options, std::uint64_t seed) {
  // Privacy is promised only for far more senders than these networks have.
  const SimOptions sim{.threads = 1,
                       .trace = options.trace,
                       .print = [&](const std::string& line) { print_text(options.run, line + "\n"); },
                       .estimators = false};
  auto result = scenario_of(options, seed).and_then([&](const Scenario& scenario) {
    try {
      return simulate(make_plan(scenario), sim);
    } catch (const std::logic_error& impossible) {
      // A node did what the simulator can't model, such as accept junk. The seed is what its reader needs.
      Result cut_short{.scenario = scenario.name, .seed = seed};
      cut_short.violations.add({.promise = Broken::kInvalid, .detail = impossible.what()});
      return tl::expected<Result, std::string>(std::move(cut_short));
    }
  });
  const std::string command = std::string("swarm") + (options.shops ? " --shops" : "") +
                              (options.edges ? " --edges" : "") + (options.uploads ? " --uploads" : "") +
                              (options.lines ? " --lines" : "");
  if (result) result->replay = replay_command(command, options.run, seed);
  return result;
}

ExitStatus run_one(const SwarmCommand& options, std::uint64_t seed) {
  if (options.print) {
    const auto scenario = scenario_of(options, seed);
    if (scenario) fmt::print("{}", to_toml(*scenario));
    return scenario ? kDone : fail(kBadUsage, scenario.error());
  }
  const auto result = run_seed(options, seed);
  return result ? report(options.run, *result) : fail(kBadUsage, result.error());
}

// What the threads have found so far.
struct Findings {
  std::mutex mutex;
  std::uint64_t seeds = 0;
  Result total;  // only the counts of acknowledgements and excuses
  ShopFigures shops;
  std::map<std::uint64_t, Result> failures;
  std::optional<std::string> error;
};

void add_counts(const Result& run, Result& total) {
  for (const auto count : {&Result::acknowledged, &Result::payments, &Result::excused})
    total.*count += run.*count;
  for (const auto& [reason, times] : run.excused_by_reason) total.excused_by_reason[reason] += times;
}

void add_counts(const ShopFigures& run, ShopFigures& total) {
  for (const auto count :
       {&ShopFigures::nodes, &ShopFigures::rivals_covered, &ShopFigures::sales,
        &ShopFigures::sales_after_block, &ShopFigures::unsettled_again, &ShopFigures::pledged,
        &ShopFigures::pledged_to_cheats, &ShopFigures::unpaid_after_fork, &ShopFigures::unpaid_after_wipe})
    total.*count += run.*count;
}

ExitStatus run_many(const SwarmCommand& options, SeedRange range) {
  print_text(options.run, made_by());
  Findings found;
  ProgressBar bar("swarm");
  std::atomic<std::uint64_t> next = range.first;
  const auto work = [&] {
    for (std::uint64_t seed = next++; seed <= range.last; seed = next++) {
      const auto result = run_seed(options, seed);
      const std::scoped_lock lock(found.mutex);
      if (!result) found.error = fmt::format("seed {}: {}", seed, result.error());
      if (found.error) return;
      add_counts(*result, found.total);
      if (result->shops) add_counts(*result->shops, found.shops);
      if (result->violations.total() > 0) {
        bar.clear();
        print_text(options.run, verdict(found.failures[seed] = *result) + "\n");
      }
      bar.show(static_cast<double>(++found.seeds) / static_cast<double>(range.last - range.first + 1));
    }
  };
  std::vector<std::jthread> threads(options.threads > 0 ? options.threads : tbb::info::default_concurrency());
  for (std::jthread& thread : threads) thread = std::jthread(work);
  threads.clear();
  bar.clear();
  if (found.error) return fail(kBadUsage, *found.error);

  print_text(options.run, fmt::format("{} of {} seeds broke a promise.\nNo deadline applied to {}.\n",
                                      found.failures.size(), found.seeds, excuses(found.total)));
  print_text(options.run, fmt::format("Shops saw: {}.\n", summary(found.shops)));
  if (found.shops.pledged > 0)
    print_text(options.run, fmt::format("Makers pledged {}.\n", pledges(found.shops)));
  boost::json::array failures;
  for (const auto& [seed, result] : found.failures) failures.push_back(to_json(result));
  boost::json::object json{{"seeds", found.seeds}, {"acknowledged", found.total.acknowledged}};
  add_excuses(found.total, json);
  json["shops"] = to_json(found.shops);
  json["failures"] = failures;
  add_version(json);
  return finish(options.run, json, failures.empty());
}

ExitStatus run(const SwarmCommand& options) {
  if (options.run.seed) return run_one(options, *options.run.seed);
  const auto range = SeedRange::parse(options.seeds);
  return range ? run_many(options, *range) : fail(kBadUsage, range.error());
}

}  // namespace

void add_swarm_command(CLI::App& app, ExitStatus& status) {
  CLI::App& command =
      *app.add_subcommand("swarm", "Simulate many small random scenarios with overlapping faults");
  const auto options = std::make_shared<SwarmCommand>();
  command.remove_option(add_run_options(command, options->run));
  command.remove_option(command.get_option("--html"));
  CLI::Option* seed = command.get_option("--seed")->description("Run this seed alone, and report in full");
  command.add_option("--seeds", options->seeds, "The seeds to run")
      ->type_name("A..B")
      ->capture_default_str()
      ->excludes(seed);
  command.add_flag("--print", options->print, "Print the seed's scenario file, and run nothing")->needs(seed);
  command.add_flag("--shops", options->shops,
                   "Draw only scenarios with a chain and overspenders, most with reorganisations");
  command
      .add_flag("--edges", options->edges,
                "Also make clocks and blocks differ by seconds, and aim rivals at that")
      ->needs("--shops");
  command.add_flag("--uploads", options->uploads, "Draw busy wallets and public nodes on thin uploads")
      ->excludes("--shops");
  command.add_flag("--lines", options->lines, "Run on TCP, and draw spells of loss, delay and lower rates");
  add_threads_option(command, options->threads);
  add_trace_option(command, options->trace)->needs(seed);
  command.footer(R"(Examples:
  larkspur-lab swarm --seeds 1..10000
  larkspur-lab swarm --seed 42 --print > failure.toml)");
  command.callback([options, &status] { status = run(*options); });
}

}  // namespace larkspur::lab
