#include "lab/cli/run_options.hpp"

#include <fmt/format.h>

#include "lab/report/result_json.hpp"
#include "lab/report/shell_word.hpp"
#include "lab/report/summary.hpp"
#include "tx/decimal.hpp"

namespace larkspur::lab {
namespace {

// Found out before the run, which may take minutes.
std::string check_writable(const std::string& file) {
  const std::filesystem::path folder = std::filesystem::absolute(file).parent_path();
  std::error_code ignored;
  return std::filesystem::is_directory(folder, ignored)
             ? ""
             : fmt::format("there is no folder {}", folder.string());
}

}  // namespace

CLI::Option* add_run_options(CLI::App& command, RunOptions& options) {
  CLI::Option* file = add_scenario_options(command, options);
  add_result_options(command, options);
  return file;
}

CLI::Option* add_scenario_options(CLI::App& command, RunOptions& options) {
  command.add_option("--seed", options.seed, "Use this seed, and not the file's")
      ->check(CLI::NonNegativeNumber.description(""));
  command
      .add_option("--set", options.overrides,
                  "Override a key, as in network.home=0, load.rate=3000 or adversary.0.share=0.2")
      ->type_name("KEY=VALUE")
      ->allow_extra_args(false);
  return command.add_option("FILE", options.file, "A scenario; docs/scenario-format.md has the keys")
      ->type_name("FILE");
}

void add_json_option(CLI::App& command, RunOptions& options) {
  command.add_option("--json", options.json, "Write the result here; - is standard output")
      ->type_name("FILE")
      ->check(check_writable);
}

void add_result_options(CLI::App& command, RunOptions& options) {
  add_json_option(command, options);
  command.add_option("--html", options.html, "Write a self-contained report, with charts and replays")
      ->type_name("FILE")
      ->check(check_writable);
}

void add_threads_option(CLI::App& command, unsigned& threads) {
  command.add_option("--threads", threads, "All cores by default; the result is the same")
      ->check(CLI::Range(1, 1024));
}

CLI::Option* add_trace_option(CLI::App& command, std::optional<TxIndex>& trace) {
  return command.add_option("--trace", trace, "Print the journey of the transaction with this number")
      ->type_name("N");
}

tl::expected<Scenario, std::string> load_scenario(const RunOptions& options, std::string_view default_toml) {
  Overrides overrides = options.overrides;
  if (options.seed) overrides.push_back(fmt::format("seed={}", *options.seed));
  return options.file.empty() ? parse_scenario(default_toml, "the default scenario", overrides)
                              : read_scenario(options.file, overrides);
}

tl::expected<Scenario, std::string> load_real_scenario(const RunOptions& options,
                                                       std::string_view default_toml) {
  auto scenario = load_scenario(options, default_toml);
  if (scenario && scenario->network.transport != Transport::kIdeal)
    return tl::unexpected(
        fmt::format("{}: network.transport: only `sim` has a model of lossy lines", options.file));
  if (scenario && scenario->network.send_proxy > 0)
    return tl::unexpected(fmt::format("{}: network.send_proxy: only `sim` has a model of Tor", options.file));
  if (scenario && scenario->network.light_wallets > 0)
    return tl::unexpected(fmt::format("{}: network.light_wallets: only `sim` has those", options.file));
  if (!scenario || scenario->size_limit() == layout::kMaxSize) return scenario;
  return tl::unexpected(fmt::format("{}: load.size: real nodes take {} bytes at most; only `sim` takes more",
                                    options.file, layout::kMaxSize));
}

std::string replay_command(std::string_view subcommand, const RunOptions& options, std::uint64_t seed) {
  std::string command = fmt::format("larkspur-lab {}", subcommand);
  if (!options.file.empty()) command += " " + shell_word(options.file);
  command += fmt::format(" --seed {}", seed);
  for (const std::string& assignment : options.overrides) command += " --set " + shell_word(assignment);
  return command;
}

void print_text(const RunOptions& options, std::string_view text) {
  std::FILE* out = options.json == "-" ? stderr : stdout;
  fmt::print(out, "{}", text);
  std::fflush(out);
}

ExitStatus finish(const RunOptions& options, const boost::json::value& json, bool promises_kept,
                  const HtmlReport& html) {
  if (!options.json.empty()) {
    if (const auto written = write_json(json, options.json); !written) return fail(kFailed, written.error());
  }
  if (!options.html.empty()) {
    if (const auto written = html.write(options.html); !written) return fail(kFailed, written.error());
  }
  return promises_kept ? kDone : kFailed;
}

ExitStatus report(const RunOptions& options, const Result& result, const HtmlReport& html) {
  print_text(options, summary(result));
  return finish(options, to_json(result), result.passed(), html);
}

ExitStatus fail(ExitStatus status, std::string_view problem) {
  fmt::print(stderr, "larkspur-lab: {}\n", problem);
  return status;
}

tl::expected<SeedRange, std::string> SeedRange::parse(std::string_view text) {
  const auto read = [](std::string_view digits) {
    return parse_decimal<std::uint64_t>(digits, 0, INT64_MAX);
  };
  const std::size_t dots = text.find("..");
  const auto first = read(text.substr(0, dots));
  const auto last = read(dots == std::string_view::npos ? text : text.substr(dots + 2));
  if (first && last && *first <= *last) return SeedRange{*first, *last};
  return tl::unexpected(fmt::format("--seeds {}: must be a range such as 1..5", text));
}

}  // namespace larkspur::lab
