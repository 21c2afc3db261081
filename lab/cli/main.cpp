#include "lab/cli/commands.hpp"
#include "program/typed_path.hpp"
#include "program/version.hpp"

int main(int argc, char** argv) {
  using namespace larkspur::lab;
  CLI::App app("Runs Larkspur networks, simulated or real, and holds them to their promises.",
               "larkspur-lab");
  app.set_version_flag("--version", "larkspur-lab " + larkspur::release_and_commit());
  app.require_subcommand(1);

  ExitStatus status = kDone;
#ifndef LARKSPUR_STATIC
  add_dev_command(app, status);
  add_sim_command(app, status);
  add_places_command(app);
  add_score_command(app, status);
  add_swarm_command(app, status);
  add_testnet_command(app, status);
  add_capacity_command(app, status);
  app.footer(R"(Examples:
  larkspur-lab dev
  larkspur-lab testnet
  larkspur-lab sim scenarios/small.toml --json result.json
  larkspur-lab swarm --seeds 1..100

Exit status: 0 done, 1 failed or a promise was broken, 2 bad usage.)");
  add_merge_command(app, status);
#endif
  add_cluster_command(app, status);
  larkspur::read_paths_as_typed(app);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? kDone : kBadUsage;
  } catch (const std::exception& error) {
    return fail(kFailed, error.what());
  }
  return status;
}
