#include "lab/testnet/clients/pool_history.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

PoolHistory::PoolHistory(const Plan& plan, NodeIndex node)
    : plan_(plan), node_(node), held_(plan.transactions()) {}

void PoolHistory::tell(const Step& step) const {
  if (listener_) listener_(step);
}

void PoolHistory::repeat(const Step& step) {
  using enum Step::Kind;
  if (step.kind == kPage || step.kind == kCompletePage)
    read(step.entries, step.at, step.kind == kCompletePage);
  if (step.kind == kShown && !step.entries.empty()) shown(step.entries[0], step.at);
  if (step.kind == kResumed) resumed(step.at);
  if (step.kind == kRestarted) restarted();
  if (step.kind == kWiped) wiped();
}

void PoolHistory::read(std::span<const Entry> page, Duration asked, bool complete) {
  tell({complete ? Step::Kind::kCompletePage : Step::Kind::kPage, asked, page});
  for (const Entry& entry : page) {
    for (; compared_ < known_.size() && known_[compared_].entry.seq < entry.seq; ++compared_) {
      vanished(known_[compared_].entry, asked);
    }
    if (entry.seq > last_seq()) {
      add(entry);
      if (complete_at_ > entry.at) hidden_until(known_.back(), complete_at_);
      ++compared_;
    } else if (compared_ == known_.size() || known_[compared_].entry.seq != entry.seq) {
      witness(Witnessed::What::kStreamChanged, entry, asked, "showed out of order");
    } else if (const Entry& before = known_[compared_++].entry;
               before.tx != entry.tx || before.at != entry.at) {
      witness(Witnessed::What::kStreamChanged, before, asked, "later had another id or time");
      if (entry.tx < held_.size()) held_[entry.tx] = true;
    }
    cursor_ = std::max(cursor_, entry.seq);
  }
  if (!complete) return;
  complete_at_ = asked;
  // A live stream may be ahead of the page, but only with entries that it showed since the restart.
  for (; compared_ < known_.size() && known_[compared_].entry.seq <= seq_before_restart_; ++compared_) {
    vanished(known_[compared_].entry, asked);
  }
}

std::optional<Duration> PoolHistory::shown(const Entry& entry, Duration now) {
  if (entry.seq <= forgotten_through_) return std::nullopt;
  tell({Step::Kind::kShown, now, {&entry, 1}});
  if (entry.seq > last_seq()) add(entry);
  const auto known =
      std::ranges::lower_bound(known_, entry.seq, {}, [](const Known& k) { return k.entry.seq; });
  if (known->entry.seq != entry.seq || known->entry.tx != entry.tx) {
    witness(Witnessed::What::kStreamChanged, entry, now, "was not the same live as in pages");
  }
  hidden_until(*known, now);
  return entry.at < running_since_ ? std::nullopt : std::optional(now - entry.at);
}

void PoolHistory::add(const Entry& entry) {
  known_.push_back({entry, entry.at});
  if (entry.tx < held_.size()) held_[entry.tx] = true;
  last_delivery_ = std::max(last_delivery_, entry.at);
}

void PoolHistory::hidden_until(Known& known, Duration until) {
  const Duration waited = until - std::max(known.entry.at, running_since_);
  if (waited <= kBelievedWithin) return;
  known.believed = std::max(known.believed, until - kBelievedWithin);
  if (waited <= kToleratedWithin) return;
  witness(Witnessed::What::kShownLate, known.entry, until,
          fmt::format("claims {:.3f} s, and had not shown by {:.3f} s", to_seconds(known.entry.at),
                      to_seconds(until)));
}

void PoolHistory::vanished(const Entry& entry, Duration now) {
  if (entry.tx >= plan_.transactions() || now >= alive_until(plan_, entry.tx)) return;
  witness(Witnessed::What::kStreamChanged, entry, now, "was read once, and later missing");
}

void PoolHistory::witness(Witnessed::What what, const Entry& entry, Duration at, std::string detail) {
  if (witnessed_.size() == kMostWitnessed) return;
  witnessed_.push_back({what, node_, entry.tx, at, fmt::format("seq {} {}", entry.seq, detail)});
}

void PoolHistory::resumed(Duration now) {
  tell({Step::Kind::kResumed, now});
  running_since_ = now;
}

void PoolHistory::restarted() {
  tell({Step::Kind::kRestarted});
  seq_before_restart_ = last_seq();
  compared_ = 0;
  cursor_ = forgotten_through_;
}

void PoolHistory::wiped() {
  tell({Step::Kind::kWiped});
  for (const Known& known : known_) wiped_.push_back({known.entry.tx, disk_, known.believed});
  ++disk_;
  known_.clear();
  forgotten_through_ = 0;
  held_.assign(held_.size(), false);
  restarted();
}

void PoolHistory::forget_before(Duration at) {
  // Only what has been compared goes, so that a page on its way holds nothing forgotten.
  std::size_t old = 0;
  while (old < compared_ && old + 1 < known_.size() && known_[old].entry.at < at)
    forgotten_through_ = known_[old++].entry.seq;
  known_.erase(known_.begin(), known_.begin() + static_cast<std::ptrdiff_t>(old));
  compared_ -= old;
}

Duration PoolHistory::believed(std::uint64_t seq) const {
  return std::ranges::lower_bound(known_, seq, {}, [](const Known& k) { return k.entry.seq; })->believed;
}

void PoolHistory::append_deliveries(std::vector<Delivery>& out) const {
  out.insert(out.end(), wiped_.begin(), wiped_.end());
  for (const Known& known : known_) out.push_back({known.entry.tx, disk_, known.believed});
}

}  // namespace larkspur::lab
