// `larkspur-lab score DIR GUESSES...`: an outsider's estimator, scored as the lab's own are.
#include "lab/cli/commands.hpp"
#include "lab/estimators/sightings_folder.hpp"
#include "lab/report/privacy_table.hpp"
#include "lab/report/result_json.hpp"
#include "lab/report/summary.hpp"

namespace larkspur::lab {
namespace {

struct ScoreCommand {
  RunOptions run;
  std::filesystem::path folder;
  std::vector<std::filesystem::path> guesses;
};

ExitStatus run(const ScoreCommand& options) {
  const auto privacy = score_guesses(options.folder, options.guesses);
  if (!privacy) return fail(kBadUsage, privacy.error());
  print_text(options.run, made_by() + privacy_table(*privacy));
  boost::json::object json{{"privacy", to_json(*privacy)}};
  add_version(json);
  return finish(options.run, json, true);
}

}  // namespace

void add_score_command(CLI::App& app, ExitStatus& status) {
  CLI::App& command = *app.add_subcommand("score", "Score your own guesses at who sent each transaction");
  const auto options = std::make_shared<ScoreCommand>();
  command.add_option("DIR", options->folder, "A folder that `sim --sightings` wrote")
      ->type_name("DIR")
      ->required();
  command
      .add_option("GUESSES", options->guesses,
                  "CSV files with the columns tx, source and optionally confidence")
      ->type_name("FILE")
      ->required();
  add_json_option(command, options->run);
  command.footer(R"(Examples:
  larkspur-lab sim scenarios/spies.toml --sightings seen
  larkspur-lab score seen my-guesses.csv --json score.json)");
  command.callback([options, &status] { status = run(*options); });
}

}  // namespace larkspur::lab
