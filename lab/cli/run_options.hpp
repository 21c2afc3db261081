// What the commands that run a scenario have in common: their flags, and how a result is handed over.
#pragma once

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <boost/json/value.hpp>

#include "lab/judge/record/result.hpp"
#include "lab/report/html_report.hpp"
#include "lab/scenario/format/scenario.hpp"

namespace larkspur::lab {

enum ExitStatus : int { kDone = 0, kFailed = 1, kBadUsage = 2 };

struct RunOptions {
  std::string file;  // empty if the command line names none
  std::optional<std::uint64_t> seed;
  Overrides overrides;
  // These write the result for programs, and a report for people. They are off, since they write files, and
  // the report took a full-size run from 232 CPU-seconds to 264. Turn them on to keep or study a run. The
  // gain was not measured. journal/report.md
  std::string json;
  std::string html;
};

// Adds FILE, --seed, --set, --json and --html to `command`, and returns the option for FILE.
CLI::Option* add_run_options(CLI::App& command, RunOptions& options);
// Its two halves.
CLI::Option* add_scenario_options(CLI::App& command, RunOptions& options);
void add_result_options(CLI::App& command, RunOptions& options);
void add_json_option(CLI::App& command, RunOptions& options);
// For the commands that simulate.
void add_threads_option(CLI::App& command, unsigned& threads);
CLI::Option* add_trace_option(CLI::App& command, std::optional<TxIndex>& trace);

// The scenario with its overrides and seed. Without a FILE it is `default_toml`.
tl::expected<Scenario, std::string> load_scenario(const RunOptions& options,
                                                  std::string_view default_toml = "");

// The same, for real processes. It refuses what only the simulator can do.
tl::expected<Scenario, std::string> load_real_scenario(const RunOptions& options,
                                                       std::string_view default_toml = "");

// A shell command that runs `subcommand` again with these options and this seed.
std::string replay_command(std::string_view subcommand, const RunOptions& options, std::uint64_t seed);

// Prints for a person: on standard output, unless `--json -` has taken that.
void print_text(const RunOptions& options, std::string_view text);
// Writes `json` if --json was given and `html` if --html was, and returns the exit status.
ExitStatus finish(const RunOptions& options, const boost::json::value& json, bool promises_kept,
                  const HtmlReport& html = {});
// Both, for a single run.
ExitStatus report(const RunOptions& options, const Result& result, const HtmlReport& html = {});

// Prints the problem on standard error, and returns `status`.
ExitStatus fail(ExitStatus status, std::string_view problem);

// "3" or "1..5", both ends included.
struct SeedRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;

  static tl::expected<SeedRange, std::string> parse(std::string_view text);
};

}  // namespace larkspur::lab
