#include "lab/judge/record/details.hpp"

#include <oneapi/tbb/parallel_for.h>

#include <algorithm>
#include <mutex>

#include "lab/judge/record/limits.hpp"

namespace larkspur::lab {
namespace {

constexpr std::size_t kBacklogSteps = 600;
// A stem swallowed sooner shows no walk, and one swallowed later shows no wait for the embargo.
constexpr std::size_t kSwallowedFromHop = 2;
constexpr std::size_t kSwallowedByHop = 6;

// By transaction: when it was first acknowledged, or kForever.
std::vector<Duration> acknowledgements(const Plan& plan, const Record& record) {
  std::vector<Duration> times(record.answers.size(), kForever);
  for (std::size_t index = 0; index < times.size(); ++index) {
    Duration& time = times[plan.submissions[index].tx];
    if (record.answers[index].acknowledged()) time = std::min(time, record.answers[index].answered);
  }
  return times;
}

// The last deadline, if the run lasted that long.
Duration horizon(const Record& record, std::span<const Span> faults) {
  Duration last{};
  for (const Answer& answer : record.answers) {
    if (answer.acknowledged()) last = std::max(last, answer.answered);
  }
  for (const Span& fault : faults) last = std::max(last, std::min(fault.end, record.end));
  return std::min(record.end, last + kReachAllLimit);
}

Backlog find_backlog(const Plan& plan, const Record& record, Duration until) {
  Backlog backlog{.step = std::max(until / Duration::rep{kBacklogSteps}, Duration(1)),
                  .mean = std::vector<double>(kBacklogSteps),
                  .worst = std::vector<std::int64_t>(kBacklogSteps)};
  const auto step_of = [&](Duration at) {
    return std::min(static_cast<std::size_t>(std::max(at, Duration{}) / backlog.step), kBacklogSteps);
  };
  const std::vector<Duration> acknowledged = acknowledgements(plan, record);
  std::vector<std::int64_t> growth(kBacklogSteps + 1);  // the last gathers whatever is beyond the horizon
  for (const Duration at : acknowledged) ++growth[step_of(at)];

  std::mutex mutex;
  tbb::parallel_for(NodeIndex{0}, static_cast<NodeIndex>(plan.nodes.size()), [&](NodeIndex node) {
    if (!plan.nodes[node].honest()) return;
    std::vector<Delivery> stream;
    record.deliveries(node, stream);
    std::vector<std::int64_t> change = growth;
    std::vector<bool> had(acknowledged.size());
    for (const Delivery& delivery : stream) {
      if (delivery.tx >= had.size() || had[delivery.tx]) continue;
      had[delivery.tx] = true;
      --change[step_of(std::max(delivery.at, acknowledged[delivery.tx]))];
    }
    const std::lock_guard lock(mutex);
    std::int64_t waiting = 0;
    for (std::size_t step = 0; step < kBacklogSteps; ++step) {
      waiting += change[step];
      backlog.mean[step] += static_cast<double>(waiting);  // whole numbers, so the order doesn't matter
      backlog.worst[step] = std::max(backlog.worst[step], waiting);
    }
  });
  const auto honest = static_cast<double>(std::ranges::count_if(plan.nodes, &NodePlan::honest));
  for (double& sum : backlog.mean) sum /= std::max(honest, 1.0);
  return backlog;
}

std::vector<Journey> journeys_from_streams(const Plan& plan, const Record& record) {
  const auto last =
      std::find_if(record.answers.rbegin(), record.answers.rend(), std::mem_fn(&Answer::acknowledged));
  const std::vector<TxIndex> followed =
      transactions_to_follow(plan, static_cast<std::size_t>(record.answers.rend() - last));
  std::vector<Journey> journeys;
  journeys.reserve(followed.size());
  for (const TxIndex tx : followed)
    journeys.push_back({.tx = tx, .arrivals = std::vector<Journey::Arrival>(plan.nodes.size())});
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    std::vector<Delivery> stream;
    if (plan.nodes[node].honest()) record.deliveries(node, stream);
    for (const Delivery& delivery : stream) {
      const auto journey = std::ranges::lower_bound(journeys, delivery.tx, {}, &Journey::tx);
      if (journey == journeys.end() || journey->tx != delivery.tx) continue;
      journey->arrivals[node].at = std::min(journey->arrivals[node].at, delivery.at);
    }
  }
  return journeys;
}

// From the acknowledgement until 99% of all honest nodes have it, whatever faults held them.
Duration time_to_most(const Plan& plan, const Record& record, const Journey& journey) {
  std::vector<Duration> times;
  for (NodeIndex node = 0; node < plan.nodes.size(); ++node) {
    if (plan.nodes[node].honest()) times.push_back(journey.arrivals[node].at);
  }
  const auto last_needed = times.begin() + std::ssize(times) / 100;
  std::ranges::nth_element(times, last_needed, std::greater());
  return *last_needed == kForever ? kForever : *last_needed - record.answers[journey.tx].answered;
}

std::vector<const Journey*> fastest_first(const Plan& plan, const Record& record,
                                          std::span<const Journey> journeys) {
  std::multimap<Duration, const Journey*> by_time;
  for (const Journey& journey : journeys) {
    if (record.answers[journey.tx].acknowledged())
      by_time.emplace(time_to_most(plan, record, journey), &journey);
  }
  std::vector<const Journey*> ranked;
  for (const auto& [time, journey] : by_time) ranked.push_back(journey);
  return ranked;
}

// Each is the median of its kind, so that none flatters. The typical one fares with the spies as most do.
std::vector<Showpiece> choose_showpieces(const Plan& plan, const Record& record,
                                         std::vector<const Journey*> ranked,
                                         std::optional<TxIndex> asked_for) {
  const Journey* slowest = ranked.empty() ? nullptr : ranked.back();
  std::vector<Showpiece> chosen;
  const auto choose = [&](Showpiece::Why why, const auto& suits) {
    std::vector<const Journey*> suitable;
    std::ranges::copy_if(ranked, std::back_inserter(suitable),
                         [&](const Journey* one) { return suits(*one); });
    if (suitable.empty()) return;
    const Journey* median = suitable[suitable.size() / 2];
    chosen.push_back({why, record.answers[median->tx].answered, *median});
    std::erase(ranked, median);
  };
  const auto swallows = [&](const Journey::StemHop& hop) {
    return plan.nodes[hop.to].behaviour.swallows_stems();
  };
  const auto named = [&](const Journey& journey) {
    return record.privacy && record.privacy->accusations.contains(journey.tx) &&
           record.privacy->accusations.at(journey.tx).accused == plan.submissions[journey.tx].node;
  };
  using enum Showpiece::Why;
  choose(kAskedFor, [&](const Journey& journey) { return journey.tx == asked_for; });
  const auto were_named = std::ranges::count_if(ranked, [&](const Journey* one) { return named(*one); });
  const bool most_are_named = 2 * were_named > std::ssize(ranked);
  choose(kTypical, [&](const Journey& journey) { return named(journey) == most_are_named; });
  choose(kSwallowed, [&](const Journey& journey) {
    const auto hop =
        static_cast<std::size_t>(std::ranges::find_if(journey.stem, swallows) - journey.stem.begin()) + 1;
    return hop >= kSwallowedFromHop && hop <= std::min(kSwallowedByHop, journey.stem.size());
  });
  choose(kNamed, named);
  choose(kSlowest, [&](const Journey& journey) { return &journey == slowest; });
  std::ranges::sort(chosen, {}, &Showpiece::why);
  return chosen;
}

}  // namespace

Details find_details(const Plan& plan, const Record& record, std::optional<TxIndex> asked_for) {
  Details details{.fault_spans = record.fault_spans};
  if (details.fault_spans.empty()) {
    for (const Fault& fault : plan.faults.all()) details.fault_spans.push_back(fault.span);
  }
  details.backlog = find_backlog(plan, record, horizon(record, details.fault_spans));

  const auto from_streams =
      record.journeys.empty() ? journeys_from_streams(plan, record) : std::vector<Journey>();
  const auto ranked = fastest_first(plan, record, record.journeys.empty() ? from_streams : record.journeys);
  details.followed = ranked.size();
  details.showpieces = choose_showpieces(plan, record, ranked, asked_for);
  return details;
}

}  // namespace larkspur::lab
