#include "lab/judge/shops/silent_rivals.hpp"

#include <fmt/format.h>

#include <set>

#include "lab/judge/deadlines/overload.hpp"
#include "lab/judge/record/limits.hpp"
#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

struct Cover {
  const ShopLog* shop = nullptr;
  const ShopLog::Shown* shown = nullptr;
};

// One payer who may have signed rivals.
class Cheat {
 public:
  Cheat(const Evidence& evidence, Payer payer) : evidence_(evidence), payer_(payer) {}

  void signed_for(TxIndex tx);
  void covered(const Cover& cover) { covers_[cover.shown->tx].push_back(cover); }
  void judge(std::size_t shops, ShopFigures& figures, Violations& violations);

 private:
  bool are_rivals(TxIndex one, TxIndex other) const;
  bool binds(const Cover& mine, const Cover& theirs, Duration start, Duration deadline) const;
  // Whether the node of `mine` may have missed either payment, and has promise 2's longer time to catch up.
  bool is_backlog(const Cover& mine, const Cover& theirs, Duration start) const;
  // The start of a clock of this length that `mine` outlasted, if there is one.
  std::optional<Duration> outlasted(const Cover& mine, const Cover& theirs, Duration allowed) const;

  const Evidence& evidence_;
  Payer payer_;
  std::map<std::uint64_t, std::uint64_t> cheapest_;     // by nonce
  std::map<std::uint64_t, std::uint64_t> cheapest_to_;  // the sum of those, up to and with each nonce
  std::set<BlockNumber> turns_;                         // the blocks that end its clocks
  std::map<TxIndex, std::vector<Cover>> covers_;
};

void Cheat::signed_for(TxIndex tx) {
  for (const Settling& settling : evidence_.record.settlements.history(tx)) {
    if (!settling.confirmed) turns_.insert(settling.in);
    if (settling.dropped_by != 0) turns_.insert(settling.dropped_by);
  }
  const Spend spend = spend_of(evidence_.plan, tx);
  if (payer_.kind != Payer::Kind::kOverspender ||
      spend.nonce < evidence_.plan.overspenders[payer_.number].next_nonce)
    return;
  std::uint64_t& least = cheapest_.try_emplace(spend.nonce, spend.cost()).first->second;
  least = std::min(least, spend.cost());
}

bool Cheat::are_rivals(TxIndex one, TxIndex other) const {
  const Spend a = spend_of(evidence_.plan, one), b = spend_of(evidence_.plan, other);
  if (a.nonce == b.nonce) return one != other;
  if (!cheapest_.contains(a.nonce) || !cheapest_.contains(b.nonce)) return false;
  const std::uint64_t rest =
      cheapest_to_.at(std::max(a.nonce, b.nonce)) - cheapest_.at(a.nonce) - cheapest_.at(b.nonce);
  return rest + a.cost() + b.cost() > evidence_.plan.overspenders[payer_.number].balance;
}

bool Cheat::binds(const Cover& mine, const Cover& theirs, Duration start, Duration deadline) const {
  const Cohorts& cohorts = evidence_.cohorts;
  const Settlements& settlements = evidence_.record.settlements;
  const auto is_bound = [&](const Cover& cover, const Cover& other) {
    const auto [tx, what, disk, span] = *cover.shown;
    const auto is_settled = [&](const Settling& settling) {
      return settlements.made_at(settling.in) <= deadline && settlements.made_at(settling.dropped_by) > start;
    };
    const auto is_news = [&](BlockNumber turn) {
      return settlements.made_at(turn) <= deadline &&
             settlements.heard_of(cover.shop->node, disk, turn).end > start;
    };
    const auto suspends = [&](const Fault& partition) {
      return std::chrono::abs(evidence_.plan.submission(tx).at - partition.span.begin) <= kNearPartition &&
             partition.span.touches(start, deadline);
    };
    return deadline <= judged_until(evidence_, tx) &&
           cohorts.connected(cover.shop->cohort, other.shop->cohort, start, deadline) &&
           !any_touches(cover.shop->cohort.too_slow, start, deadline) &&
           std::ranges::none_of(turns_, is_news) &&
           std::ranges::none_of(settlements.history(tx), is_settled) &&
           std::ranges::none_of(cohorts.partitions(), suspends);
  };
  return is_bound(mine, theirs) && is_bound(theirs, mine);
}

bool Cheat::is_backlog(const Cover& mine, const Cover& theirs, Duration start) const {
  const Cohorts& cohorts = evidence_.cohorts;
  const Cohort& cohort = mine.shop->cohort;
  return std::ranges::any_of(std::array{mine.shown->tx, theirs.shown->tx}, [&](TxIndex tx) {
    const Submission& submission = evidence_.plan.submission(tx);
    const Duration since = std::clamp(submission.at, start - kReachAllLimit, start);
    const auto parts_it_from_the_sender = [&](const Fault& partition) {
      return partition.span.touches(since, start) &&
             cohorts.faults().cut(mine.shop->node, submission.node, std::max(since, partition.span.begin));
    };
    return !cohorts.connected(cohort, theirs.shop->cohort, since, start) ||
           any_touches(cohort.too_slow, since, start) ||
           std::ranges::any_of(cohorts.partitions(), parts_it_from_the_sender);
  });
}

std::optional<Duration> Cheat::outlasted(const Cover& mine, const Cover& theirs, Duration allowed) const {
  const Span span = mine.shown->span, other = theirs.shown->span;
  const Duration first = std::max(span.begin, other.begin);
  if (!other.contains(first) || !span.contains(first + allowed)) return std::nullopt;
  std::vector<Duration> starts = clock_starts(evidence_, first);
  const Settlements& settlements = evidence_.record.settlements;
  for (const BlockNumber turn : turns_) {
    starts.push_back(std::max({first, settlements.heard_of(mine.shop->node, mine.shown->disk, turn).end,
                               settlements.heard_of(theirs.shop->node, theirs.shown->disk, turn).end}));
  }
  for (const Duration start : starts) {
    if (!other.contains(start) || start == kForever || !span.contains(start + allowed)) continue;
    if (allowed < kReachAllLimit && (is_backlog(mine, theirs, start) || is_backlog(theirs, mine, start)))
      continue;
    if (binds(mine, theirs, start, start + allowed)) return start;
  }
  return std::nullopt;
}

void Cheat::judge(std::size_t shops, ShopFigures& figures, Violations& violations) {
  for (std::uint64_t sum = 0; const auto& [nonce, cost] : cheapest_) cheapest_to_[nonce] = sum += cost;
  for (const auto& [tx, covers] : covers_) {
    std::vector<Cover> rivals;
    for (const auto& [other, its] : covers_) {
      if (are_rivals(tx, other)) rivals.insert(rivals.end(), its.begin(), its.end());
    }
    bool raced = false;
    std::map<Duration, std::map<NodeIndex, std::string>> slow;  // by the time allowed
    for (const Cover& mine : covers) {
      for (const Cover& theirs : rivals) {
        raced |= mine.shown->span.begin < theirs.shown->span.end &&
                 theirs.shown->span.begin < mine.shown->span.end;
        for (const Duration allowed : {kReach99Limit, kReachAllLimit}) {
          if (slow[allowed].contains(mine.shop->node)) continue;
          const auto start = outlasted(mine, theirs, allowed);
          if (!start) continue;
          slow[allowed][mine.shop->node] =
              fmt::format("covered at {:.3f} s, as its rival {} was at node {}, and still {:.0f} s later",
                          to_seconds(*start), theirs.shown->tx, theirs.shop->node, to_seconds(allowed));
        }
      }
    }
    figures.rivals_covered += raced ? 1 : 0;
    if (slow[kReachAllLimit].empty() && slow[kReach99Limit].size() <= shops / 100) continue;
    const auto& [node, detail] = *slow[slow[kReachAllLimit].empty() ? kReach99Limit : kReachAllLimit].begin();
    violations.add({Broken::kSilentRival, tx, node, detail});
  }
}

}  // namespace

void judge_rivals(const Evidence& evidence, std::span<const ShopLog> logs, ShopFigures& figures,
                  Violations& violations) {
  const Plan& plan = evidence.plan;
  std::map<Payer, Cheat> cheats;
  for (const ShopLog& shop : logs) {
    for (const ShopLog::Shown& shown : shop.all()) {
      if (shown.what != ShopEvent::What::kCovered || plan.is_unrelayed(shown.tx)) continue;
      const Spend spend = spend_of(plan, shown.tx);
      if (spend.contest != kUnknownTx || spend.payer.kind == Payer::Kind::kOverspender)
        cheats.try_emplace(spend.payer, evidence, spend.payer).first->second.covered({&shop, &shown});
    }
  }
  for (TxIndex tx = 0; tx < plan.transactions() && !cheats.empty(); ++tx) {
    if (const auto cheat = cheats.find(spend_of(plan, tx).payer); cheat != cheats.end())
      cheat->second.signed_for(tx);
  }
  for (auto& [payer, cheat] : cheats) cheat.judge(logs.size(), figures, violations);
}

}  // namespace larkspur::lab
