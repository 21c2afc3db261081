#include <fmt/format.h>

#include <boost/json.hpp>

#include "lab/capacity/capacity_run.hpp"
#include "lab/cli/commands.hpp"
#include "lab/report/result_json.hpp"
#include "lab/report/summary.hpp"

namespace larkspur::lab {
namespace {

std::string describe_spread(const std::optional<Percentiles>& seconds) {
  if (!seconds) return "-";
  return fmt::format("{:.2f} / {:.2f} / {:.2f}", seconds->p50, seconds->p99, seconds->max);
}

void print_capacity(const CapacityOptions& options, const CapacityResult& result) {
  fmt::print("{} sent, {} acknowledged, {} confirmed. Times are p50 / p99 / max, in seconds.\n", result.sent,
             result.acknowledged, result.confirmed);
  for (const auto& [code, count] : result.refused) fmt::print("  refused with {}: {}\n", code, count);
  if (!result.refused.empty()) fmt::print("  payers who were refused: {}\n", result.refused_payers.size());
  if (result.answer_seconds) fmt::print("  wallets answered in {}\n", describe_spread(result.answer_seconds));
  if (const auto& asked = result.questions) {
    fmt::print("  {} questions answered in {}: {} refused, {} not yet listed, {} wrong\n", asked->asked,
               describe_spread(asked->seconds), asked->refused, asked->unlisted, asked->wrong);
  }
  fmt::print("  from the first try to every node in {}\n", describe_spread(result.from_first_try));
  fmt::print("  {} accounts loaded in {:.1f}\n", options.load.accounts, result.snapshot_seconds);
  fmt::print("  blocks taken in {}\n", describe_spread(result.block_seconds));
  fmt::print("  the lab itself kept {:.1f} cores busy\n", result.lab_cores);
  if (const auto& peers = result.stand_ins) {
    fmt::print("  stand-ins were pushed {} of {} and {} wrong ones, were offered {}, and lost {} links\n",
               peers->pushed, peers->pushes_wanted, peers->wrong, peers->offered, peers->links_lost);
  }
  if (options.cold) {
    fmt::print("  the kernel cached up to {:.0f} MiB of a node's files\n",
               std::ranges::max(result.nodes, {}, &CapacityResult::Node::most_cached_mib).most_cached_mib);
  }
  if (result.restart_seconds)
    fmt::print("  the first node answered {:.1f} s after a kill\n", *result.restart_seconds);
  if (const auto& back = result.returned) {
    fmt::print("  the node that was away had every block after {:.1f} s, and every payment after {:.1f} s\n",
               back->ledger_seconds, back->caught_up_seconds);
    fmt::print("  later payments took up to {:.1f} s to it, and {} entries were wrong\n", back->slowest_later,
               back->wrong);
  }

  constexpr const char* kRow = "{:8}{:>22}{:>9}{:>9}{:>7}{:>10}{:>9}{:>10}{:>11}{:>12}{:>10}\n";
  fmt::print(kRow, "node", "to its pool", "late", "missing", "wrong", "by block", "main us", "other us",
             "written B", "memory MiB", "disk MiB");
  for (const CapacityResult::Node& node : result.nodes) {
    fmt::print(kRow, node.role, describe_spread(node.pool.seconds), node.pool.late, node.pool.missing,
               node.pool.wrong, node.pool.by_block_only, fmt::format("{:.1f}", node.main_thread_us),
               fmt::format("{:.1f}", node.other_threads_us), std::lround(node.written_bytes),
               std::lround(node.most_private_mib), std::lround(node.disk_mib));
  }
  fmt::print("{}", plain_counts(result.unexcused, result.by_block_only));
  fmt::print("{}{:.0f} payments a second were in time at every node.\n",
             result.kept_promises() ? "" : "BROKEN: only ",
             static_cast<double>(result.in_time_everywhere) / options.load.seconds);
}

boost::json::value spread_to_json(const std::optional<Percentiles>& seconds) {
  if (!seconds) return nullptr;
  const auto finite = [](double value) { return std::isfinite(value) ? boost::json::value(value) : nullptr; };
  return {{"p50", finite(seconds->p50)}, {"p99", finite(seconds->p99)}, {"max", finite(seconds->max)}};
}

boost::json::object capacity_to_json(const CapacityResult& result) {
  boost::json::array nodes;
  for (const CapacityResult::Node& node : result.nodes) {
    nodes.push_back({{"role", node.role},
                     {"pool_seconds", spread_to_json(node.pool.seconds)},
                     {"late", node.pool.late},
                     {"missing", node.pool.missing},
                     {"wrong", node.pool.wrong},
                     {"by_block_only", node.pool.by_block_only},
                     {"main_thread_us", node.main_thread_us},
                     {"other_threads_us", node.other_threads_us},
                     {"written_bytes", node.written_bytes},
                     {"peak_mib", node.most_private_mib},
                     {"cached_mib", node.most_cached_mib},
                     {"disk_mib", node.disk_mib}});
  }
  boost::json::object json{{"sent", result.sent},
                           {"acknowledged", result.acknowledged},
                           {"confirmed", result.confirmed},
                           {"in_time_everywhere", result.in_time_everywhere},
                           {"refused", boost::json::value_from(result.refused)},
                           {"answer_seconds", spread_to_json(result.answer_seconds)},
                           {"snapshot_seconds", result.snapshot_seconds},
                           {"block_seconds", spread_to_json(result.block_seconds)},
                           {"nodes", std::move(nodes)}};
  json["reach99_from_first_try"] = spread_to_json(result.from_first_try);
  json["refused_share"] = share_of(result.sent - result.acknowledged, result.sent);
  json["refused_payers"] = result.refused_payers.size();
  json["skipped_share"] = 0;  // these wallets wait for a turn, and never skip one
  add_plain_counts(result.unexcused, result.by_block_only, json);
  json["lab_cores"] = result.lab_cores;
  if (const auto& asked = result.questions) {
    json["questions"] = {{"asked", asked->asked},
                         {"seconds", spread_to_json(asked->seconds)},
                         {"refused", asked->refused},
                         {"unlisted", asked->unlisted},
                         {"wrong", asked->wrong}};
  }
  if (result.restart_seconds) json["restart_seconds"] = *result.restart_seconds;
  if (const auto& back = result.returned) {
    json["returned"] = {{"ledger_seconds", back->ledger_seconds},
                        {"caught_up_seconds", back->caught_up_seconds},
                        {"slowest_later_seconds", back->slowest_later},
                        {"wrong", back->wrong}};
  }
  if (const auto& peers = result.stand_ins) {
    json["stand_ins"] = {{"pushes_wanted", peers->pushes_wanted},
                         {"pushed", peers->pushed},
                         {"offered", peers->offered},
                         {"wrong", peers->wrong},
                         {"links_lost", peers->links_lost}};
  }
  return json;
}

}  // namespace

void add_capacity_command(CLI::App& app, ExitStatus& status) {
  using Shape = CapacityOptions::Shape;
  CLI::App& command = *app.add_subcommand("capacity", "Measure how many payments a second real nodes carry");
  const auto options = std::make_shared<CapacityOptions>();
  const auto shape = std::make_shared<std::string>();
  const std::map<std::string, Shape> shapes{{"network", Shape::kNetwork},
                                            {"relay", Shape::kRelay},
                                            {"wallets", Shape::kWallets},
                                            {"gateway", Shape::kGateway},
                                            {"alone", Shape::kAlone}};
  command
      .add_option(
          "SHAPE", *shape,
          "Five nodes with wallets; one that relays to many peers; one with wallets; a gateway; or one alone")
      ->required()
      ->check(CLI::IsMember(shapes));
  const auto number = [&](const std::string& name, auto& value, double least, double most,
                          const std::string& help) {
    command.add_option(name, value, help)
        ->check(CLI::Range(least, most).description(""))
        ->capture_default_str();
  };
  number("--rate", options->load.rate, 1, 500'000, "Payments a second");
  number("--seconds", options->load.seconds, 1, 7200,
         "How long they come. Each takes 400 bytes of memory here");
  number("--accounts", options->load.accounts, 1, 2e9, "Funded accounts");
  number("--skew", options->load.skew, 0, 10, "Zipf exponent of the payers");
  number("--size", options->load.size, layout::kMinSize, layout::kMaxSize,
         "Bytes of a payment, give or take 50");
  number("--seed", options->load.seed, 0, 0x1p63, "Of the keys and the payments");
  number("--life", options->load.life, 6, 59, "Minutes until a payment expires, less the time to sign all");
  number("--questions", options->questions, 0, 500'000,
         "Times a second that wallets ask the first node for a state");
  number("--homes", options->homes, 0, 100, "Home nodes in the network, beside three public ones");
  number("--peers", options->peers, 2, 1000, "Of the node that relays");
  number("--block-every", options->block_seconds, 0.1, 50, "Seconds");
  number("--confirm-after", options->confirm_after_seconds, 0, 50,
         "Seconds that a payment waits for a block, at least");
  number("--drain", options->drain_seconds, 0, 3600, "Seconds to wait for missing payments");
  number("--away", options->away_seconds, 0, 3600,
         "Add a home node that is down this long, and time its return");
  number("--cores", options->cores, 0, 1024, "Give each node under test this many of its own");
  command.add_flag("--one-at-a-time", options->one_at_a_time, "Wallets post no batches");
  command.add_flag("--restart", options->restart,
                   "Kill the first node at the end, time its start, and check it again");
  command.add_flag("--cold", options->cold, "Drop the nodes' files from the kernel's cache every 5 s");
  command.add_option("--program", options->program, "The node to run, such as an older release")
      ->type_name("FILE")
      ->check(CLI::ExistingFile.description(""));
  CLI::Option* json = command.add_flag("--json")->description("Print the result as one line of JSON");
  command.add_option("FLAGS", options->node_flags, "After --: more options for every node");
  command.footer(R"(Examples:
  larkspur-lab capacity network --rate 10000
  larkspur-lab capacity relay --rate 15000 --peers 120 --cores 8
  larkspur-lab capacity wallets --rate 10000 --one-at-a-time --restart)");
  command.callback([options, shape, shapes, json, &status] {
    options->shape = shapes.at(*shape);
    if (options->program.empty())
      options->program = std::filesystem::canonical("/proc/self/exe").parent_path() / "larkspur";
    const CapacityResult result = measure_capacity(*options);
    *json ? fmt::print("{}\n", serialize(capacity_to_json(result))) : print_capacity(*options, result);
    status = result.kept_promises() ? kDone : kFailed;
  });
}

}  // namespace larkspur::lab
