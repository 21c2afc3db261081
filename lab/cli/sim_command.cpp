// `larkspur-lab sim FILE`: one run, or a sweep over keys and over seeds.
#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <fstream>

#include "lab/cli/commands.hpp"
#include "lab/report/progress_bar.hpp"
#include "lab/report/result_csv.hpp"
#include "lab/report/result_json.hpp"
#include "lab/report/summary.hpp"
#include "lab/report/timesheet.hpp"
#include "lab/sim/simulator.hpp"

namespace larkspur::lab {
namespace {

struct SimCommand {
  RunOptions run;
  SimOptions sim;
  // These show how a result moves with a key, or by chance. That gain was not measured. They are off, since
  // each value is another run. Turn them on to judge a change. No journal entry covers them;
  // docs/research/simulator.md does.
  std::vector<std::string> sweeps;
  std::string seeds;
  std::string csv;
  // Says where each payment's time went. It is off, since it takes 4 GB at full size. Turn it on before you
  // choose what to speed up. journal/where-the-time-goes.md
  std::string timesheets;
};

tl::expected<Result, std::string> run_once(const RunOptions& run, const Plan& plan, SimOptions sim) {
  const Scenario& scenario = plan.scenario;
  sim.details = !run.html.empty();
  ProgressBar bar(fmt::format("{}, seed {}", scenario.name, scenario.seed));
  sim.progress = [&](double done) { bar.show(done); };
  sim.print = [&](const std::string& line) {
    bar.clear();
    print_text(run, line + "\n");
  };
  auto result = simulate(plan, sim);
  if (result) result->replay = replay_command("sim", run, scenario.seed);
  return result;
}

// KEY=a,b as KEY=a and KEY=b. A comma inside brackets belongs to its value.
std::vector<std::string> assignments_of(const std::string& sweep) {
  const std::string key = sweep.substr(0, sweep.find('=') + 1);
  std::vector<std::string> assignments{key};
  int depth = 0;
  for (const char letter : sweep.substr(key.size())) {
    depth += (letter == '[') - (letter == ']');
    letter == ',' && depth == 0 ? assignments.push_back(key) : assignments.back().push_back(letter);
  }
  return assignments;
}

struct Setting {
  std::string assignment;  // one for each --sweep, with "; " between them
  RunOptions run;
  Scenario scenario;
};

// Every combination of the sweeps' values. All are read before any is run, so that a slip in the last costs
// no time.
tl::expected<std::vector<Setting>, std::string> settings_of(const SimCommand& options) {
  std::vector<Setting> settings{{.run = options.run}};
  for (const std::string& sweep : options.sweeps) {
    for (const Setting& so_far : std::exchange(settings, {})) {
      for (const std::string& assignment : assignments_of(sweep)) {
        Setting& setting = settings.emplace_back(so_far);
        setting.assignment += (so_far.assignment.empty() ? "" : "; ") + assignment;
        setting.run.overrides.push_back(assignment);
      }
    }
  }
  for (Setting& setting : settings) {
    const auto scenario = load_scenario(setting.run);
    if (!scenario) return tl::unexpected(scenario.error());
    setting.scenario = *scenario;
  }
  return settings;
}

ExitStatus sweep(const SimCommand& options, const std::vector<Setting>& settings,
                 std::optional<SeedRange> seeds) {
  // Tried before the first run, and written after each, since a sweep may take hours.
  const auto write_csv = [&](const boost::json::array& runs) {
    return options.csv.empty() || (std::ofstream(options.csv) << to_csv(runs) << std::flush).good();
  };
  if (!write_csv({})) return fail(kFailed, "can't write " + options.csv);
  print_text(options.run, made_by());
  boost::json::array runs;
  HtmlReport html;
  bool promises_kept = true;
  for (auto [assignment, run, scenario] : settings) {
    std::vector<Result> results;
    const SeedRange range = seeds.value_or(SeedRange{scenario.seed, scenario.seed});
    for (scenario.seed = range.first; scenario.seed <= range.last; ++scenario.seed) {
      const Plan plan = make_plan(scenario);
      const auto result = run_once(run, plan, options.sim);
      if (!result) return fail(kFailed, result.error());
      boost::json::object json = to_json(results.emplace_back(*result));
      if (!assignment.empty()) json["sweep"] = assignment;
      runs.push_back(json);
      if (!write_csv(runs)) return fail(kFailed, "can't write " + options.csv);
      if (result->details) html.add(plan, *result, json);
    }
    print_text(run, fmt::format("{} {}\n{}", scenario.name, assignment, summary_of_runs(results)));
    const Result& worst = *std::ranges::max_element(results, {}, [](const Result& result) {
      return std::pair(result.violations.total(), !result.passed());
    });
    print_text(run, verdict(worst) + "\n");
    promises_kept &= worst.passed();
  }
  return finish(options.run, runs, promises_kept, html);
}

ExitStatus run(const SimCommand& options) {
  const auto settings = settings_of(options);
  if (!settings) return fail(kBadUsage, settings.error());
  if (!options.seeds.empty()) {
    const auto seeds = SeedRange::parse(options.seeds);
    return seeds ? sweep(options, *settings, *seeds) : fail(kBadUsage, seeds.error());
  }
  if (!options.sweeps.empty()) return sweep(options, *settings, std::nullopt);
  if (!options.csv.empty()) return fail(kBadUsage, "--csv needs --sweep or --seeds");
  const Plan plan = make_plan(settings->front().scenario);
  SimOptions sim = options.sim;
  std::ofstream sheets;
  if (!options.timesheets.empty()) {
    sheets.open(options.timesheets);
    sim.each_journey = [&](const Journey& journey, const Answer& answer) {
      if (answer.acknowledged()) sheets << boost::json::serialize(timesheet(plan, journey, answer)) << '\n';
    };
  }
  const auto unwritten = [&] { return fail(kFailed, "can't write " + options.timesheets); };
  if (!sheets) return unwritten();
  const auto result = run_once(options.run, plan, sim);
  if (!result) return fail(kFailed, result.error());
  if (!sheets.flush()) return unwritten();
  HtmlReport html;
  if (result->details) html.add(plan, *result, to_json(*result));
  return report(options.run, *result, html);
}

}  // namespace

void add_sim_command(CLI::App& app, ExitStatus& status) {
  CLI::App& command = *app.add_subcommand("sim", "Simulate a scenario, with the node's own protocol code");
  const auto options = std::make_shared<SimCommand>();
  add_run_options(command, options->run)->required();
  add_threads_option(command, options->sim.threads);
  CLI::Option* trace = add_trace_option(command, options->sim.trace);
  CLI::Option* sightings =
      command.add_option("--sightings", options->sim.sightings, "Export what the spies saw, as CSV")
          ->type_name("DIR");
  CLI::Option* timesheets = command
                                .add_option("--timesheets", options->timesheets,
                                            "Write where each payment's time went, as JSON lines")
                                ->type_name("FILE");
  command
      .add_option(
          "--sweep", options->sweeps,
          "Run once for each value, and if given again, for each combination; --json then writes a list")
      ->allow_extra_args(false)
      ->type_name("KEY=A,B,C")
      ->excludes(trace, sightings, timesheets);
  command.add_option("--seeds", options->seeds, "Run once for each seed, and print means and ranges")
      ->type_name("A..B")
      ->excludes(trace, sightings, timesheets, command.get_option("--seed"));
  command.add_option("--csv", options->csv, "With --sweep or --seeds: write a row of figures for each run")
      ->type_name("FILE");
  command.footer(R"(Examples:
  larkspur-lab sim scenarios/small.toml --trace 100
  larkspur-lab sim scenarios/spies.toml --set protocol.design=textbook --json result.json
  larkspur-lab sim scenarios/small.toml --sweep protocol.design=default,textbook --html report.html
  larkspur-lab sim scenarios/paper.toml --sweep adversary.0.share=0.05,0.1,0.2 --seeds 1..10)");
  command.callback([options, &status] { status = run(*options); });
}

}  // namespace larkspur::lab
