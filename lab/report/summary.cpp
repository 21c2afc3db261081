#include "lab/report/summary.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>

#include "lab/report/privacy_table.hpp"
#include "program/version.hpp"

namespace larkspur::lab {
namespace {

std::string seconds(double value) { return std::isfinite(value) ? fmt::format("{:.3f} s", value) : "never"; }
std::string percent(double share) { return fmt::format("{:.1f}%", 100 * share); }
std::string count(double value) { return fmt::format("{:.7g}", std::round(value * 10) / 10); }
std::string line(std::string_view label, std::string_view text) {
  return fmt::format("  {:<18}{}\n", label, text);
}

std::string graph_line(std::string_view label, const GraphFigures& graph) {
  return line(
      label,
      fmt::format("{:.2f} outbound links a node, {} of them to adversaries; {} eclipsed; most inbound {}",
                  graph.outbound, percent(graph.hostile_share), graph.eclipsed, graph.most_inbound));
}

std::string times_line(std::string_view label, const std::optional<Percentiles>& times) {
  if (!times) return "";
  return line(label, fmt::format("p50 {}   p99 {}   max {}", seconds(times->p50), seconds(times->p99),
                                 seconds(times->max)));
}

std::string by_message_line(std::string_view label, const std::map<std::string, double>& shares) {
  std::vector<std::string> parts;
  for (const auto& [message, share] : shares) {
    if (share >= 0.0005) parts.push_back(fmt::format("{} {}", message, percent(share)));
  }
  return parts.empty() ? "" : line(label, fmt::to_string(fmt::join(parts, ", ")));
}

std::string chain_lines(const Result& result) {
  std::string text;
  if (const auto& chain = result.chain) {
    text += line(
        "stand-in chain",
        fmt::format("{} blocks confirmed {} and passed over {}; {} spent fresh funds; {} turns skipped",
                    chain->blocks, chain->confirmed, chain->passed_over, chain->fresh_funds, chain->skipped));
    if (chain->reorganisations > 0) text += line("  reorganisations", fmt::to_string(chain->reorganisations));
    if (chain->roster_changes > 0) text += line("  changes of roster", fmt::to_string(chain->roster_changes));
  }
  if (const auto& shops = result.shops) {
    text += line("shops", summary(*shops)) + times_line("  covered in", shops->covered_seconds);
    if (shops->pledged > 0) text += line("  pledges", pledges(*shops));
    text += times_line("  pledged in", shops->pledged_seconds);
    if (shops->pledged_seconds)
      text += line("  pledged", fmt::format("{:.2f}% of honest sales", 100 * shops->pledged_share));
  }
  if (const auto& pairs = result.double_spends) {
    text += line("double spends",
                 fmt::format("{} sent, {} acknowledged twice", pairs->sent, pairs->both_acknowledged)) +
            times_line("  a node knew in", pairs->alert_seconds) +
            times_line("  a shop knew in", pairs->shop_alert_seconds);
  }
  if (const auto& spam = result.spam) {
    std::string answers = fmt::format("{} acknowledged", spam->acknowledged);
    for (const auto& [code, times] : spam->refused) answers += fmt::format(", {} {}", times, code);
    text += line("spam", fmt::format("{:.0f} a second through wallets, and {:.0f} from its own nodes",
                                     spam->wallets_per_second, spam->nodes_per_second)) +
            line("  its answers", answers) +
            line("  in one pool",
                 fmt::format("at most {} delivered, and {} KiB at once; {} confirmed", spam->most_delivered,
                             spam->most_bytes_held >> 10, spam->confirmed));
  }
  return text;
}

struct Figure {
  std::string name;
  std::string (*format)(double);
  std::vector<double> values;
};

void gather(const Result& result, std::vector<Figure>& figures) {
  const auto add = [&](std::string_view name, std::string (*format)(double), std::optional<double> value) {
    if (!value) return;
    const auto found = std::ranges::find(figures, name, &Figure::name);
    (found == figures.end() ? figures.emplace_back(Figure{std::string(name), format}) : *found)
        .values.push_back(*value);
  };
  if (result.ack_seconds) add("acknowledged, p99", seconds, result.ack_seconds->p99);
  if (result.reach99_seconds) {
    add("to 99%, p50", seconds, result.reach99_seconds->p50);
    add("to 99%, p99", seconds, result.reach99_seconds->p99);
    add("to 99%, max", seconds, result.reach99_seconds->max);
  }
  add("first try, max", seconds, result.reach99_from_first_try.max);
  add("over 10 s", count, static_cast<double>(result.unexcused.over_10s));
  add("catch-up", seconds, result.catch_up_seconds);
  if (result.double_spends && result.double_spends->alert_seconds)
    add("alert, p99", seconds, result.double_spends->alert_seconds->p99);
  if (result.shops && result.shops->covered_seconds)
    add("covered, p99", seconds, result.shops->covered_seconds->p99);
  if (result.overhead) {
    add("home overhead", percent, result.overhead->home);
    add("  on the wire", percent, result.overhead->home_wire);
    add("network overhead", percent, result.overhead->network);
    add("  as received", percent, result.overhead->network_received);
  }
  if (result.privacy) {
    for (const NamedFigure& named : kPrivacyFigures)
      add(named.name, percent, result.privacy->best.*named.figure);
    if (const auto& split = result.privacy->by_uptime) {
      add("hits, stayed up", percent, split->stayed_up.hit_rate);
      add("hits, went down", percent, split->went_down.hit_rate);
    }
    add("first hop a spy", percent, result.privacy->floor.hit_rate);
    if (const auto first_spy = result.privacy->estimators.find("first-spy");
        first_spy != result.privacy->estimators.end()) {
      add("first-spy hits", percent, first_spy->second.hit_rate);
      add("  its precision", percent, first_spy->second.precision);
    }
  }
  if (result.light_wallets) add("light wallets named", percent, result.light_wallets->hit_rate);
  std::size_t refused = 0;
  for (const auto& [code, times] : result.refused) refused += times;
  add("refused", count, static_cast<double>(refused));
  add("violations", count, static_cast<double>(result.violations.total()));
}

std::string home_overhead(const Overhead& overhead) {
  if (!overhead.home || !overhead.home_wire) return "-";
  return fmt::format("{} ({} on the wire)", percent(*overhead.home), percent(*overhead.home_wire));
}

std::string network_overhead(const Overhead& overhead) {
  if (!overhead.network_received) return percent(overhead.network);
  return fmt::format("{} received from anyone, {} sent by honest nodes alone",
                     percent(*overhead.network_received), percent(overhead.network));
}

}  // namespace

std::string excuses(const Result& result) {
  std::string text = fmt::format("{} of {} payments", result.excused, result.payments);
  if (result.excused == 0) return text;
  std::vector<std::string> reasons;
  for (const auto& [reason, times] : result.excused_by_reason)
    reasons.push_back(fmt::format("{} {}", times, reason));
  return fmt::format("{}, or {} ({})", text,
                     percent(static_cast<double>(result.excused) / static_cast<double>(result.payments)),
                     fmt::join(reasons, ", "));
}

std::string summary(const ShopFigures& shops) {
  return fmt::format("{} covered beside a rival; {} sales, {} shown after their block; {} unsettled again",
                     shops.rivals_covered, shops.sales, shops.sales_after_block, shops.unsettled_again);
}

std::string pledges(const ShopFigures& shops) {
  return fmt::format(
      "{} payments, {} of them cheats'; {} unpaid since a fork took back an earlier nonce, "
      "and {} since every maker was wiped",
      shops.pledged, shops.pledged_to_cheats, shops.unpaid_after_fork, shops.unpaid_after_wipe);
}

std::string made_by() { return fmt::format("larkspur-lab {}\n", release_and_commit()); }

std::string summary(const Result& result) {
  std::string text =
      made_by() + fmt::format("{}, seed {}: {} nodes, {} submitted, {} acknowledged", result.scenario,
                              result.seed, result.nodes, result.submitted, result.acknowledged);
  for (const auto& [code, times] : result.refused) text += fmt::format(", {} {}", times, code);
  for (const auto& [code, times] : result.retried_after) {
    const double share = static_cast<double>(times) / static_cast<double>(result.submitted);
    text += fmt::format(", {} ({:.1f}%) tried again after {}", times, 100 * share, code);
  }
  text += "\n" + times_line("acknowledged in", result.ack_seconds) +
          times_line("at 99% of nodes", result.reach99_seconds) +
          times_line("  from first try", result.reach99_from_first_try) +
          times_line("  if its node ran", result.reach99_where_node_ran) +
          times_line("at every node", result.reach100_seconds) +
          line("held back", fmt::format("{:.2f}% refused at least once; {:.2f}% of turns skipped",
                                        100 * result.refused_share(), 100 * result.skipped_share()));
  if (result.catch_up_seconds) text += line("caught up in", seconds(*result.catch_up_seconds));
  if (result.excused > 0) text += line("had no deadline", excuses(result));
  if (const auto& overhead = result.overhead) {
    text += line("overhead",
                 fmt::format("home {}   network {}", home_overhead(*overhead), network_overhead(*overhead)));
    text += by_message_line("  bytes at home", overhead->home_by_message);
  }
  if (const auto& discovery = result.discovery) {
    text += line("formed in", seconds(to_seconds(discovery->formed_after))) +
            graph_line("  at the start", discovery->at_start) + graph_line("  at the end", discovery->at_end);
  }
  text += chain_lines(result);
  if (const auto& light = result.light_wallets) {
    text += line("light wallets", fmt::format("{} payments: {} sent again, {} given to a spy, {} named",
                                              light->payments, percent(light->sent_again),
                                              percent(light->given_to_spies), percent(light->hit_rate)));
  }
  if (result.privacy) text += privacy_table(*result.privacy);
  const Cost& cost = result.cost;
  text += line("cost", fmt::format("{} deliveries in {:.1f} s, with {:.1f} CPU s and {:.0f} MiB",
                                   cost.deliveries, cost.wall_seconds, cost.cpu_seconds, cost.peak_mib));
  return text + verdict(result);
}

std::string plain_counts(const Unexcused& unexcused, const ByBlockOnly& by_block) {
  std::string text =
      fmt::format("With no excuses, {} payments took over 10 s to some running node, and {} over 30 s.\n",
                  unexcused.over_10s, unexcused.over_30s);
  if (unexcused.short_of_99 < unexcused.over_10s) {
    text += fmt::format("{} of them were in time at 99% of the nodes, as promised.\n",
                        unexcused.over_10s - unexcused.short_of_99);
  }
  if (by_block.deliveries > 0) {
    text += fmt::format(
        "Only a block made {} deliveries, and {:.2f}% of those to nodes with no fault or shortage.\n",
        by_block.deliveries, 100 * by_block.share());
  }
  if (by_block.too_many())
    text += "BROKEN: blocks stood in for the relay. If that was healthy, make the chain wait longer.\n";
  return text;
}

std::string verdict(const Result& result) {
  constexpr std::size_t kShownOfEach = 3;
  std::string text;
  for (const std::string& note : result.privacy_notes) text += note + "\n";
  text += plain_counts(result.unexcused, result.by_block_only);
  if (result.passed()) return text + "No promise was broken.\n";
  for (std::size_t kind = 0; kind < kBrokenNames.size(); ++kind) {
    const auto promise = static_cast<Broken>(kind);
    if (result.violations.count(promise) == 0) continue;
    text += fmt::format("BROKEN: {} {}\n", result.violations.count(promise), kBrokenNames[kind]);
    for (std::size_t shown = 0; const Violation& violation : result.violations.examples()) {
      if (violation.promise != promise || ++shown > kShownOfEach) continue;
      text += fmt::format(
          "  {}{}{}\n", violation.tx == kUnknownTx ? "" : fmt::format("transaction {}, ", violation.tx),
          violation.node == kNoNode ? "" : fmt::format("node {}: ", violation.node), violation.detail);
    }
  }
  for (const auto& [rule, times] : result.violations.by_rule())
    text += fmt::format("Of these, {} {}\n", times, rule);
  return result.replay.empty() ? text : text + fmt::format("Replay with: {}\n", result.replay);
}

std::string summary_of_runs(std::span<const Result> results) {
  constexpr std::string_view kRow = "{:>10}{:>12}{:>12}";
  std::vector<Figure> figures;
  for (const Result& result : results) gather(result, figures);
  std::string text = line(fmt::format("{} run{}", results.size(), results.size() == 1 ? "" : "s"),
                          fmt::format(kRow, "mean", "least", "greatest"));
  for (const auto& [name, format, values] : figures) {
    const auto [least, greatest] = std::ranges::minmax(values);
    const double mean = std::reduce(values.begin(), values.end()) / static_cast<double>(values.size());
    text += line(name, fmt::format(kRow, format(mean), format(least), format(greatest)));
  }
  return text;
}

}  // namespace larkspur::lab
