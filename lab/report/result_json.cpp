#include "lab/report/result_json.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <fstream>
#include <iostream>

#include "program/version.hpp"

namespace larkspur::lab {
namespace {

namespace json = boost::json;

json::object to_json(const Percentiles& times) {
  return {
      {"p50", json_seconds(times.p50)}, {"p99", json_seconds(times.p99)}, {"max", json_seconds(times.max)}};
}

json::object to_json(const Overhead& overhead) {
  json::object out;
  if (overhead.home) out["home"] = *overhead.home;
  if (overhead.home_wire) out["home_wire"] = *overhead.home_wire;
  out["network"] = overhead.network;
  if (overhead.network_received) out["network_received"] = *overhead.network_received;
  if (!overhead.home_by_message.empty()) out["home_by_message"] = json::value_from(overhead.home_by_message);
  if (!overhead.network_by_message.empty())
    out["network_by_message"] = json::value_from(overhead.network_by_message);
  return out;
}

json::object to_json(const NodeWork& work) {
  return {{"messages", work.messages},
          {"signature_checks", work.signature_checks},
          {"bytes_sent", work.bytes_sent}};
}

json::object to_json(const Work& work) {
  json::object out{{"public", to_json(work.public_mean)}, {"busiest_public", to_json(work.public_most)}};
  if (work.home) out["home"] = to_json(*work.home);
  return out;
}

json::object to_json(const PrivacyFigures& figures) {
  json::object out;
  for (const NamedFigure& named : kPrivacyFigures) {
    if (const auto figure = figures.*named.figure) out[named.name] = *figure;
  }
  return out;
}

json::object to_json(const LightWalletFigures& light) {
  return {{"wallets", light.wallets},
          {"payments", light.payments},
          {"sent_again", light.sent_again},
          {"given_to_spies", light.given_to_spies},
          {"hit_rate", light.hit_rate}};
}

json::object intervals_of(const PrivacyFigures& figures) {
  json::object out;
  for (const auto& [name, interval] : figures.intervals) out[name] = json::array{interval.low, interval.high};
  return out;
}

json::object group_of_senders(std::size_t senders, const PrivacyFigures& best) {
  return {{"senders", senders}, {"best", to_json(best)}, {"intervals", intervals_of(best)}};
}

json::object to_json(const GraphFigures& graph) {
  return {{"outbound", graph.outbound},
          {"most_inbound", graph.most_inbound},
          {"hostile_share", graph.hostile_share},
          {"hostile_share_home", graph.hostile_share_home},
          {"eclipsed", graph.eclipsed}};
}

json::object to_json(const DiscoveryFigures& discovery) {
  json::object figures{{"formed_seconds", json_seconds(to_seconds(discovery.formed_after))},
                       {"at_start", to_json(discovery.at_start)},
                       {"at_end", to_json(discovery.at_end)}};
  if (discovery.by_minute.empty()) return figures;
  json::array& by_minute = figures["by_minute"].emplace_array();
  for (const GraphFigures& graph : discovery.by_minute) by_minute.push_back(to_json(graph));
  return figures;
}

json::object to_json(const ChainFigures& chain) {
  return {{"blocks", chain.blocks},
          {"reorganisations", chain.reorganisations},
          {"roster_changes", chain.roster_changes},
          {"confirmed", chain.confirmed},
          {"passed_over", chain.passed_over},
          {"fresh_funds", chain.fresh_funds},
          {"skipped", chain.skipped}};
}

json::object to_json(const DoubleSpendFigures& pairs) {
  json::object out{{"sent", pairs.sent}, {"both_acknowledged", pairs.both_acknowledged}};
  if (pairs.alert_seconds) out["alert_seconds"] = to_json(*pairs.alert_seconds);
  if (pairs.shop_alert_seconds) out["shop_alert_seconds"] = to_json(*pairs.shop_alert_seconds);
  return out;
}

json::object to_json(const SpamFigures& spam) {
  return {{"wallets_per_second", spam.wallets_per_second},
          {"nodes_per_second", spam.nodes_per_second},
          {"acknowledged", spam.acknowledged},
          {"refused", json::value_from(spam.refused)},
          {"confirmed", spam.confirmed},
          {"most_delivered", spam.most_delivered},
          {"most_bytes_held", spam.most_bytes_held}};
}

void add_violations(const Violations& violations, json::object& out) {
  json::object counts;
  for (std::size_t kind = 0; kind < kBrokenNames.size(); ++kind) {
    counts[kBrokenNames[kind]] = violations.count(static_cast<Broken>(kind));
  }
  out["violations"] = counts;
  if (!violations.by_rule().empty()) out["violations_by_rule"] = json::value_from(violations.by_rule());
  json::array examples;
  for (const Violation& violation : violations.examples()) {
    json::object example{{"kind", kBrokenNames[static_cast<std::size_t>(violation.promise)]}};
    if (violation.tx != kUnknownTx) example["tx"] = violation.tx;
    if (violation.node != kNoNode) example["node"] = violation.node;
    example["detail"] = violation.detail;
    examples.push_back(example);
  }
  if (!examples.empty()) out["violation_examples"] = examples;
}

std::string indented(const json::value& value, const std::string& margin) {
  if (value.is_double()) return fmt::to_string(std::round(value.get_double() * 1e6) / 1e6);
  if (value.is_primitive()) return json::serialize(value);
  const std::string inner = margin + "  ";
  std::vector<std::string> items;
  bool flat = true;
  const auto add = [&](const std::string& label, const json::value& item) {
    items.push_back(label + indented(item, inner));
    flat &= item.is_primitive();
  };
  if (value.is_array()) {
    for (const json::value& item : value.get_array()) add("", item);
  } else {
    for (const auto& member : value.get_object()) add(json::serialize(member.key()) + ": ", member.value());
  }
  const auto [open, close] = value.is_array() ? std::pair('[', ']') : std::pair('{', '}');
  if (flat) return fmt::format("{}{}{}", open, fmt::join(items, ", "), close);
  return fmt::format("{}\n{}{}\n{}{}", open, inner, fmt::join(items, ",\n" + inner), margin, close);
}

}  // namespace

json::value json_seconds(double time) { return std::isfinite(time) ? json::value(time) : json::value(); }

void add_version(json::object& out) {
  out["version"] = release();
  out["commit"] = commit();
}

void add_plain_counts(const Unexcused& unexcused, const ByBlockOnly& by_block, json::object& out) {
  out["unexcused"] = {{"over_10s", unexcused.over_10s},
                      {"over_30s", unexcused.over_30s},
                      {"short_of_99", unexcused.short_of_99}};
  out["by_block_only"] = by_block.deliveries;
  out["by_block_only_share"] = by_block.share();
}

void add_excuses(const Result& result, json::object& out) {
  out["payments"] = result.payments;
  out["excused"] = result.excused;
  if (result.excused == 0) return;
  out["excused_share"] = static_cast<double>(result.excused) / static_cast<double>(result.payments);
  out["excused_by_reason"] = json::value_from(result.excused_by_reason);
}

json::object to_json(const ShopFigures& shops) {
  json::object out{{"nodes", shops.nodes},
                   {"rivals_covered", shops.rivals_covered},
                   {"sales", shops.sales},
                   {"sales_after_block", shops.sales_after_block},
                   {"longest_after_block_seconds", to_seconds(shops.longest_after_block)},
                   {"pledged", shops.pledged},
                   {"pledged_to_cheats", shops.pledged_to_cheats},
                   {"unpaid_after_fork", shops.unpaid_after_fork},
                   {"unpaid_after_wipe", shops.unpaid_after_wipe},
                   {"unsettled_again", shops.unsettled_again}};
  if (shops.covered_seconds) out["covered_seconds"] = to_json(*shops.covered_seconds);
  if (!shops.pledged_seconds) return out;
  out["pledged_seconds"] = to_json(*shops.pledged_seconds);
  out["pledged_share"] = shops.pledged_share;
  return out;
}

json::object to_json(const Privacy& privacy) {
  json::object estimators, curves;
  const auto add_curve = [&](std::string_view name, const PrivacyFigures& figures) {
    json::array shares, right;
    for (const PrivacyFigures::Point& point : figures.curve) {
      shares.push_back(point.share_guessed);
      right.push_back(point.right);
    }
    curves[name] = {{"share_guessed", shares}, {"right", right}};
  };
  add_curve("best", privacy.best);
  for (const auto& [name, figures] : privacy.estimators) {
    estimators[name] = to_json(figures);
    add_curve(name, figures);
  }
  json::object out = group_of_senders(privacy.senders, privacy.best);
  if (privacy.floor.hit_rate) out["floor"] = to_json(privacy.floor);
  if (const auto& split = privacy.by_uptime) {
    out["stayed_up"] = group_of_senders(privacy.senders - split->senders_down, split->stayed_up);
    out["went_down"] = group_of_senders(split->senders_down, split->went_down);
  }
  if (const auto [thinned, given_up] = privacy.over_budget; thinned + given_up > 0)
    out["over_budget"] = {{"thinned", thinned}, {"given_up", given_up}};
  out["estimators"] = estimators;
  out["curves"] = curves;
  return out;
}

json::object to_json(const Result& result) {
  json::object out{{"scenario", result.scenario},
                   {"seed", result.seed},
                   {"nodes", result.nodes},
                   {"submitted", result.submitted},
                   {"acknowledged", result.acknowledged},
                   {"refused", json::value_from(result.refused)}};
  if (result.ack_seconds) out["ack_seconds"] = to_json(*result.ack_seconds);
  if (result.reach99_seconds) out["reach99_seconds"] = to_json(*result.reach99_seconds);
  if (result.reach100_seconds) out["reach100_seconds"] = to_json(*result.reach100_seconds);
  out["reach99_from_first_try"] = to_json(result.reach99_from_first_try);
  if (result.reach99_where_node_ran) out["reach99_where_node_ran"] = to_json(*result.reach99_where_node_ran);
  out["refused_share"] = result.refused_share();
  out["skipped_share"] = result.skipped_share();
  add_plain_counts(result.unexcused, result.by_block_only, out);
  if (result.retried > 0) out["retried"] = result.retried;
  if (result.retried > 0)
    out["retried_after"] = json::object(result.retried_after.begin(), result.retried_after.end());
  json::array by_second;
  for (std::size_t second = 0; second < result.reach99_p99_by_second.size(); ++second) {
    if (const auto p99 = result.reach99_p99_by_second[second])
      by_second.push_back({{"second", second}, {"p99", json_seconds(*p99)}});
  }
  if (result.catch_up_seconds) out["catch_up_seconds"] = json_seconds(*result.catch_up_seconds);
  add_excuses(result, out);
  add_violations(result.violations, out);
  if (result.overhead) out["overhead"] = to_json(*result.overhead);
  if (result.work) out["work_per_transaction"] = to_json(*result.work);
  if (result.privacy) {
    json::object& privacy = out["privacy"].emplace_object() = to_json(*result.privacy);
    privacy["judged"] = result.privacy_judged;
    privacy["notes"] = json::value_from(result.privacy_notes);
  }
  if (const auto& light = result.light_wallets) out["light_wallets"] = to_json(*light);
  if (result.discovery) out["discovery"] = to_json(*result.discovery);
  if (result.chain) out["chain"] = to_json(*result.chain);
  if (result.shops) out["shops"] = to_json(*result.shops);
  if (result.double_spends) out["double_spends"] = to_json(*result.double_spends);
  if (result.spam) out["spam"] = to_json(*result.spam);
  out["cost"] = {{"deliveries", result.cost.deliveries},
                 {"cpu_seconds", result.cost.cpu_seconds},
                 {"wall_seconds", result.cost.wall_seconds},
                 {"peak_mib", result.cost.peak_mib}};
  add_version(out);
  if (!result.replay.empty()) out["replay"] = result.replay;
  if (!by_second.empty()) out["reach99_by_second"] = by_second;
  return out;
}

std::string pretty(const json::value& value) { return indented(value, "") + "\n"; }

tl::expected<void, std::string> write_json(const json::value& value, const std::filesystem::path& file) {
  std::ofstream on_disk;
  if (file != "-") on_disk.open(file);
  std::ostream& out = file == "-" ? std::cout : on_disk;
  if (out << pretty(value) << std::flush) return {};
  return tl::unexpected(fmt::format("cannot write {}: {}", file.string(), std::strerror(errno)));
}

}  // namespace larkspur::lab
