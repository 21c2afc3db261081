// `larkspur-lab merge RECORDS...`
#include "lab/cli/commands.hpp"
#include "lab/cluster/merge.hpp"
#include "lab/report/result_json.hpp"
#include "lab/report/summary.hpp"

namespace larkspur::lab {
namespace {

struct MergeCommand {
  RunOptions run;
  std::vector<std::filesystem::path> records;
  // Lets a run with so many outages pass. That gain was not measured. It is 0, so that no outage excuses a
  // run unnoticed. Set it to the number that you made. journal/cluster.md, docs/research/cluster.md
  std::size_t outages = 0;
};

ExitStatus run(const MergeCommand& options) {
  const auto records = read_records(options.records);
  if (!records) return fail(kBadUsage, records.error());
  const auto merged = merge(*records, !options.run.html.empty());
  if (!merged) return fail(kBadUsage, merged.error());

  const auto& [plan, result, cluster] = *merged;
  const Conditions overall = cluster.overall();
  print_text(options.run, summary(result) + "\n" + overall.summary() + cluster.summary());
  // An outage excuses nodes, so one that nobody asked for must not pass for a clean run.
  const bool as_intended = cluster.outages.size() == options.outages;
  if (!as_intended) {
    print_text(options.run, "The records show " + std::to_string(cluster.outages.size()) +
                                " outages, and --outages says that " + std::to_string(options.outages) +
                                " were made.\n");
  }
  boost::json::object json = to_json(result);
  json["testnet"] = overall.to_json();
  json["cluster"] = cluster.to_json();
  HtmlReport html;
  if (result.details) html.add(plan, result, json);
  return finish(options.run, json, result.passed() && cluster.whole() && as_intended, html);
}

}  // namespace

void add_merge_command(CLI::App& app, ExitStatus& status) {
  CLI::App& command = *app.add_subcommand("merge", "Judge a cluster's run from its machines' records");
  const auto options = std::make_shared<MergeCommand>();
  command.add_option("RECORDS", options->records, "Files, or folders that hold them")
      ->type_name("FILE")
      ->required();
  command.add_option("--outages", options->outages, "How many were made on purpose, from outside")
      ->type_name("N");
  add_result_options(command, options->run);
  command.footer(R"(Examples:
  larkspur-lab merge records
  larkspur-lab merge records --outages 1 --json result.json)");
  command.callback([options, &status] { status = run(*options); });
}

}  // namespace larkspur::lab
