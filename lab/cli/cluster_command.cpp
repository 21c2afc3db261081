// `larkspur-lab cluster FILE --hosts LIST --index N --start TIME --records DIR`
#include <fmt/format.h>

#include "lab/cli/commands.hpp"
#include "lab/cli/interrupt.hpp"
#include "lab/cluster/host_list.hpp"
#include "lab/cluster/machine_run.hpp"
#include "lab/scenario/format/units.hpp"

namespace larkspur::lab {
namespace {

struct ClusterCommand {
  RunOptions run;
  std::string hosts;
  double start = 0;
  double settle = 20;
  MachineOptions machine;
};

ExitStatus run(ClusterCommand options) {
  auto hosts = parse_hosts(options.hosts);
  if (!hosts) return fail(kBadUsage, "--hosts: " + hosts.error());
  MachineOptions& machine = options.machine;
  if (machine.index >= hosts->size()) {
    return fail(kBadUsage, fmt::format("--index: the hosts are numbered from 0 to {}", hosts->size() - 1));
  }
  options.run.overrides.push_back(fmt::format("network.machines={}", hosts->size()));
  const auto scenario = load_real_scenario(options.run);
  if (!scenario) return fail(kBadUsage, scenario.error());
  if (const auto objection = objection_to_spanning(*scenario, machine.direct))
    return fail(kBadUsage, *objection);

  machine.hosts = std::move(*hosts);
  machine.start = from_seconds(options.start);
  machine.settle = from_seconds(options.settle);
  machine.programs = std::filesystem::canonical("/proc/self/exe").parent_path();
  catch_first(SIGINT);
  const auto record = run_machine(*scenario, machine, interrupted);
  if (!record) return fail(kFailed, fmt::format("machine {}: {}", machine.index, record.error()));
  print_text(options.run, fmt::format("Machine {} has finished {}\n", machine.index, record->string()));
  return kDone;
}

}  // namespace

void add_cluster_command(CLI::App& app, ExitStatus& status) {
  CLI::App& command =
      *app.add_subcommand("cluster", "Run this machine's share of a testnet that spans several");
  const auto options = std::make_shared<ClusterCommand>();
  add_scenario_options(command, options->run)->required();
  command.add_option("--hosts", options->hosts, "Every machine's HOST[:PORT], with commas; or @FILE")
      ->type_name("LIST")
      ->required();
  command.add_option("--index", options->machine.index, "This machine's place in that list, from 0")
      ->type_name("N")
      ->required();
  command.add_option("--start", options->start, "When the nodes start, in Unix seconds by machine 0's clock")
      ->type_name("TIME")
      ->check(CLI::Range(1e9, 1e10).description(""))
      ->required();
  command.add_option("--settle", options->settle, "From then until the load begins; 20 by default")
      ->type_name("SECONDS")
      ->check(CLI::Range(3, 3600).description(""));
  command.add_option("--records", options->machine.records, "Write this machine's record into this folder")
      ->type_name("DIR")
      ->required();
  command
      .add_option("--keep", options->machine.keep,
                  "Keep the nodes' data and logs here, so that the same command can rejoin")
      ->type_name("DIR");
  command.add_flag("--direct", options->machine.direct,
                   "Link the nodes by the real network alone; give it to every machine or to none");
  command.add_option("--live", options->machine.live, "How many of this machine's pools to watch live too")
      ->type_name("N");
  command.footer(R"(Examples:
  larkspur-lab cluster scenarios/small.toml --hosts one,two --index 0 --start "$START" --records records
  larkspur-lab cluster scenarios/small.toml --hosts one,two --index 1 --start "$START" --records records

Each runs on its own machine, with the same START. `larkspur-lab merge` then gives the result.)");
  command.callback([options, &status] { status = run(*options); });
}

}  // namespace larkspur::lab
