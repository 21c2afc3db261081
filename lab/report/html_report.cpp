#include "lab/report/html_report.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>
#include <boost/json.hpp>
#include <fstream>

#include "lab/judge/record/limits.hpp"
#include "lab/report/replay_json.hpp"
#include "lab/report/result_json.hpp"

namespace larkspur::lab {
namespace {

namespace json = boost::json;

constexpr const char* kPage =
#include "report_html.inc"
    ;

json::object describe(const Plan& plan, const Details& details) {
  std::map<std::string, std::size_t> adversaries;
  for (const NodePlan& node : plan.nodes) {
    if (!node.honest()) ++adversaries[role_of(node)];
  }
  json::array faults;
  for (std::size_t index = 0; const Span& span : details.fault_spans) {
    const Fault& fault = plan.faults.all()[index++];
    if (fault.nodes.empty() || span.begin == kForever) continue;
    faults.push_back({{"kind", name(fault.kind)},
                      {"nodes", fault.nodes.size()},
                      {"from", to_seconds(span.begin)},
                      {"until", to_seconds(std::min(span.end, plan.end))}});
  }
  return {{"public", plan.scenario.network.public_nodes},
          {"home", plan.scenario.network.home_nodes},
          {"adversaries", json::value_from(adversaries)},
          {"faults", faults},
          {"toml", to_toml(plan.scenario)}};
}

json::object distributions(const Result& result) {
  json::object out;
  const auto add = [&](std::string_view name, const std::optional<Percentiles>& times) {
    if (!times) return;
    json::array& ladder = out[name].emplace_array();
    for (const double time : times->ladder) ladder.push_back(json_seconds(time));
  };
  add("reach99", result.reach99_seconds);
  add("reach100", result.reach100_seconds);
  return out;
}

json::object to_json(const Backlog& backlog) {
  json::array mean;
  for (const double waiting : backlog.mean) mean.push_back(std::round(waiting * 100) / 100);
  return {{"step", to_seconds(backlog.step)}, {"mean", mean}, {"worst", json::value_from(backlog.worst)}};
}

}  // namespace

void HtmlReport::add(const Plan& plan, const Result& result, json::object figures) {
  const Details& details = result.details.value();
  const std::string setting = figures.contains("sweep") ? figures["sweep"].as_string().c_str() : "";
  json::object run{{"figures", std::move(figures)},
                   {"scenario", describe(plan, details)},
                   {"privacy_judged", result.privacy_judged},
                   {"distributions", distributions(result)},
                   {"backlog", to_json(details.backlog)}};
  if (!details.showpieces.empty() && replayed_.size() < kMostReplays &&
      replayed_.emplace(setting, result.violations.total() > 0).second) {
    run["replay"] = replay_json(plan, result);
  }
  runs_.push_back(std::move(run));
}

std::string HtmlReport::page() const {
  const json::object limits{{"reach99", to_seconds(kReach99Limit)},
                            {"reach100", to_seconds(kReachAllLimit)},
                            {"answer", to_seconds(kAnswerLimit)},
                            {"privacy", kPrivacyLimit},
                            {"by_block_only", kMostByBlockOnly},
                            {"spies", kPromisedSpyShare},
                            {"senders", kLeastSenders}};
  const std::string data = pretty(json::object{{"limits", limits}, {"runs", runs_}});
  // With no < in it, no name in a scenario can end the element that holds it.
  return boost::replace_first_copy(std::string(kPage), "THE_DATA",
                                   boost::replace_all_copy(data, "<", "\\u003c"));
}

tl::expected<void, std::string> HtmlReport::write(const std::filesystem::path& file) const {
  if (std::ofstream(file) << page() << std::flush) return {};
  return tl::unexpected(fmt::format("cannot write {}: {}", file.string(), std::strerror(errno)));
}

}  // namespace larkspur::lab
