// The subcommands of larkspur-lab, each in a file of its own. The one that is chosen sets `status`.
#pragma once

#include "lab/cli/run_options.hpp"

namespace larkspur::lab {

void add_capacity_command(CLI::App& app, ExitStatus& status);
void add_cluster_command(CLI::App& app, ExitStatus& status);
void add_dev_command(CLI::App& app, ExitStatus& status);
void add_merge_command(CLI::App& app, ExitStatus& status);
void add_sim_command(CLI::App& app, ExitStatus& status);
void add_places_command(CLI::App& app);
void add_score_command(CLI::App& app, ExitStatus& status);
void add_swarm_command(CLI::App& app, ExitStatus& status);
void add_testnet_command(CLI::App& app, ExitStatus& status);

}  // namespace larkspur::lab
