#include "node/run_node.hpp"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "node/node.hpp"
#include "node/service/last_words.hpp"
#include "program/fatal_signals.hpp"
#include "program/standard_streams.hpp"
#include "program/typed_path.hpp"

namespace larkspur {
namespace {

constexpr int kDone = 0, kFailed = 1, kBadUsage = 2;

void add_flag(CLI::App& app, const NodeOption& option, NodeFlags& flags) {
  const auto keep = [&flags, key = option.key](const CLI::results_t& values) {
    flags.emplace(key, values);
    return true;
  };
  CLI::Option* flag = app.add_option(option.flag(), keep, option.help)->type_name(option.value_name);
  if (option.kind == NodeOption::Kind::kList) flag->take_all();
}

int report_valid(const NodeConfig& config) {
  fmt::print("The configuration is valid: a {} node on network {}, with its data in {}.\n",
             config.listen ? "public" : "home", config.network, config.data.string());
  if (!config.ban_list.empty()) fmt::print("Its ban list has {} ranges.\n", config.banned.count());
  if (config.send_proxy)
    fmt::print("Its own payments leave only through {}, which was not tested.\n",
               Address::of(*config.send_proxy).text());
  for (const std::string& warning : send_proxy_warnings(config))
    fmt::print(stderr, "Warning: {}.\n", warning);
  return kDone;
}

int serve_and_log(const NodeProgram& program, const NodeConfig& config, const ConfigSource& source) {
  start_logging(config.log);
  log_fatal_signals();
  const auto outcome = serve(program, config, source);
  if (outcome) {
    log_event(spdlog::level::info, "stopped", {}, "stopped");
  } else {
    log_event(spdlog::level::err, "failed", {}, outcome.error());
  }
  return outcome ? kDone : kFailed;
}

}  // namespace

int run_node(int argc, const char* const* argv, const Chain& chain) {
  return run_node(argc, argv, NodeProgram::of(chain));
}

int run_node(int argc, const char* const* argv, const NodeProgram& program) {
  return run_node_with(argc, argv, program, make_settings);
}

int run_node_with(int argc, const char* const* argv, const NodeProgram& program, SettingsMaker protocol) {
  hold_standard_streams();
  keep_stop_signals_fatal();
  const std::string command =
      program.command.empty() ? std::filesystem::path(argv[0]).filename().string() : program.command;
  const auto fail = [&](int status, std::string_view message) {
    fmt::print(stderr, "{}: {}\n", command.substr(0, command.find(' ')), message);
    return status;
  };
  if (program.networks.empty() || !program.set_up)
    return fail(kFailed, "its NodeProgram needs `networks` and `set_up`");

  CLI::App app("Run a node", command);
  app.get_formatter()->column_width(36);
  app.footer(program.help_footer);
  std::optional<std::string> file;
  // Finds a bad configuration before it stops a node. That gain was not measured. Off, since it starts
  // nothing. Use it before a restart. No journal entry covers it; docs/operators/node.md does.
  bool only_check = false;
  NodeFlags flags;
  app.add_option("--config", file, "TOML with these names, and [protocol]; flags win")->type_name("FILE");
  app.add_flag("--check", only_check, "Check the flags and the file, and start nothing");
  try {
    for (const NodeOption& option : node_options(program)) add_flag(app, option, flags);
    read_paths_as_typed(app);
    app.parse(argc, argv);
    const auto read = [&] { return read_config(program, file, flags, protocol); };
    const auto given = read();
    const auto config =
        given.and_then(with_ban_list).and_then(std::bind_front(with_chain, std::cref(program)));
    if (!config) return fail(kBadUsage, config.error());
    return only_check ? report_valid(*config) : serve_and_log(program, *config, {*given, file, read});
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kDone : kBadUsage;
  } catch (const std::exception& error) {
    return fail(kFailed, error.what());
  }
}

}  // namespace larkspur
