#include "relay/catch_up/missed_payments.hpp"

#include <ranges>

namespace larkspur {
namespace {

constexpr std::size_t kGroupSize = 64;
constexpr Duration kTimeToArrive = 2s;
// Open payments go first, but peers can't prolong that wait beyond these.
constexpr Duration kWaitForCatchUp = 5s;
constexpr Duration kWaitForBacklog = 30s;
constexpr Duration kBetweenRounds = 10s;
constexpr Duration kAwaitNewLinks = 5s;
constexpr Duration kWidenEvery = 1s;
// A request that is open for longer than `kPromptAnswer` uses up its peer's patience. Payments earn it back.
constexpr Duration kPromptAnswer = 1s;
constexpr Duration kMostPatience = 10s;
constexpr Duration kPatiencePerPayment = 100ms;
// Fresh payments wait behind an answer that is on its way. Requests are sized for a queue of this length.
constexpr Duration kQueue = 200ms;
constexpr Duration kRestBetweenRenewals = 2s;
constexpr Duration kLongestStep = 400ms;  // of the clock, so that a pause does not count

}  // namespace

void MissedPayments::add(const MissedPayment& missed) {
  Group* group = groups_.empty() ? nullptr : &groups_.rbegin()->second;
  if (group == nullptr || group->height != missed.height || group->stage != Stage::kNew ||
      group->ids.size() == kGroupSize) {
    group = &groups_[next_key_++];
    *group = {.height = missed.height, .expired_by = missed.expired_by, .stage_began = clock_};
  }
  group->ids.push_back(missed.id);
  if (++ids_ <= kMostIds) return;
  Group& oldest = groups_.begin()->second;
  report(oldest);
  ids_ -= oldest.ids.size();
  groups_.erase(groups_.begin());
}

void MissedPayments::hurry() { groups_.rbegin()->second.stage_began = clock_ - kTimeToArrive; }

void MissedPayments::forget_above(std::uint64_t height) {
  while (!groups_.empty() && groups_.rbegin()->second.height > height) {
    ids_ -= groups_.rbegin()->second.ids.size();
    groups_.erase(std::prev(groups_.end()));
  }
}

std::size_t MissedPayments::sought() const {
  std::size_t count = 0;
  for (const auto& [key, group] : groups_) count += group.stage == Stage::kReported ? 0 : group.ids.size();
  return count;
}

void MissedPayments::connected(PeerId peer) {
  peers_.reset(peer) = {.request_size = kGroupSize, .patience = kMostPatience, .is_new = true};
}

void MissedPayments::release(Peer& peer) {
  for (const GroupKey key : std::exchange(peer.asked, {})) {
    const auto found = groups_.find(key);
    if (found == groups_.end()) continue;
    --found->second.in_flight;
    found->second.answered_at = clock_;
  }
}

bool MissedPayments::expects(PeerId peer, std::size_t bodies) {
  Peer& state = peers_[peer];
  if (state.asked.empty() || bodies > state.bodies_left) return false;
  state.bodies_left -= bodies;
  return true;
}

void MissedPayments::answered(Time now, PeerId peer, std::size_t gained, bool last) {
  Peer& state = peers_[peer];
  state.gained += gained;
  state.patience =
      std::min(state.patience + kPatiencePerPayment * static_cast<Duration::rep>(gained), kMostPatience);
  if (!last) return;
  for (const GroupKey key : state.asked) {
    if (const auto found = groups_.find(key); found != groups_.end()) {
      found->second.unanswered.erase(peer);
      cross_off(found->second);
    }
  }
  release(state);
  const Duration queued = now - state.asked_at - context_.links[peer].round_trip.value_or(Duration{});
  const bool too_large = state.gained > 0 && queued > kQueue;
  state.request_size = std::clamp(too_large ? state.request_size * 3 / 4 : state.request_size * 3 / 2,
                                  kGroupSize, wire::kMaxConfirmedIds);
  // A peer that brought nothing waits for the next review, so that it can't make us work at its own pace.
  if (state.gained > 0) ask(now, {&peer, 1});
}

void MissedPayments::cross_off(Group& group) {
  ids_ -= std::erase_if(group.ids, [&](const TxId& id) { return context_.pool.find(id).has_value(); });
}

void MissedPayments::report(Group& group) {
  if (std::exchange(group.stage, Stage::kReported) == Stage::kReported) return;
  cross_off(group);
  for (const TxId& id : group.ids) gaps_.push({group.height, id});
}

void MissedPayments::start_round(Group& group, Stage stage) {
  cross_off(group);
  group.stage = stage;
  group.stage_began = clock_;
  group.last_round_asked.reset();
  for (const PeerId peer : context_.links.all()) group.unanswered[peer] = true;
}

// Returns the peers that are to be asked about every group, again or for the first time.
std::vector<PeerId> MissedPayments::review_peers(Time now, Duration elapsed) {
  std::vector<PeerId> renewed;
  for (const PeerId peer : context_.links.all()) {
    Peer& state = peers_[peer];
    if (!state.asked.empty() && now - state.asked_at > kPromptAnswer)
      state.patience = std::max(state.patience - elapsed, Duration{});
    // It finishes one pass before it starts the next, or the oldest groups would never have their turn.
    const bool again = state.has_more && state.finished && clock_ - state.renewed_at >= kRestBetweenRenewals;
    if (!state.is_new && !again) continue;
    state.has_more = false;
    state.renewed_at = clock_;
    renewed.push_back(peer);
  }
  return renewed;
}

void MissedPayments::renew(Group& group, std::span<const PeerId> peers) {
  if (group.stage == Stage::kNew) return;
  const bool awaited = !group.last_round_asked || clock_ - *group.last_round_asked < kAwaitNewLinks;
  for (const PeerId peer : peers) {
    bool& waits = group.unanswered[peer];
    waits = awaited || (waits && !peers_[peer].is_new);
  }
}

void MissedPayments::advance(Group& group, Duration wait) {
  const Links& links = context_.links;
  const auto holds_it_up = [&](const auto& peer) {
    return peer.second && links.is_open(peer.first) && peers_[peer.first].patience > Duration{};
  };
  const Duration age = clock_ - group.stage_began;
  if (links.all().empty()) {
    if (group.stage != Stage::kReported) group.stage = Stage::kNew;
    group.stage_began = clock_;
  } else if (group.stage == Stage::kNew && age >= wait) {
    start_round(group, Stage::kFirstRound);
  } else if (group.stage == Stage::kFirstRound && age >= kBetweenRounds) {
    start_round(group, Stage::kLastRound);
  } else if (group.stage == Stage::kLastRound && std::ranges::none_of(group.unanswered, holds_it_up)) {
    report(group);
  }
}

void MissedPayments::review(Time now, Minute minute, const CatchUp& catch_up) {
  const Links& links = context_.links;
  const Duration elapsed = std::min(now - std::exchange(reviewed_at_, now), kLongestStep);
  if (groups_.empty()) return;
  if (!links.all().empty()) clock_ += elapsed;
  Duration wait = catch_up.caught_up(now) ? kTimeToArrive : kWaitForCatchUp;
  if (catch_up.gaining(now)) wait = kWaitForBacklog;
  const std::vector<PeerId> renewed = review_peers(now, elapsed);
  for (auto next = groups_.begin(); next != groups_.end();) {
    Group& group = next->second;
    renew(group, renewed);
    advance(group, wait);
    if (minute >= group.expired_by) {
      report(group);
      ids_ -= std::exchange(group.ids, {}).size();
    }
    next = group.ids.empty() ? groups_.erase(next) : std::next(next);
  }
  for (const PeerId peer : renewed) peers_[peer].is_new = false;
  ask(now, links.outbound());
  ask(now, links.inbound());
}

bool MissedPayments::may_ask(Group& group, PeerId peer) {
  if (group.stage == Stage::kNew || !group.unanswered.contains(peer)) return false;
  if (group.in_flight == 0 && clock_ - group.answered_at > kWidenEvery) group.busy_since = clock_;
  const auto doublings = std::min<Duration::rep>((clock_ - group.busy_since) / kWidenEvery, 16);
  if (group.in_flight >= std::size_t{1} << doublings) return false;
  // Most inbound peers are home nodes, whose uploads are the last resort.
  const auto will_answer = [&](PeerId outbound) {
    return group.unanswered.contains(outbound) && peers_[outbound].patience > Duration{};
  };
  return doublings > 0 || context_.links[peer].direction == Direction::kOutbound ||
         std::ranges::none_of(context_.links.outbound(), will_answer);
}

void MissedPayments::ask(Time now, std::span<const PeerId> peers) {
  for (const PeerId peer : peers) {
    Peer& state = peers_[peer];
    if (!state.asked.empty() || state.is_new) continue;
    wire::GetConfirmed request;
    for (auto& [key, group] : groups_ | std::views::reverse) {
      if (!may_ask(group, peer)) continue;
      cross_off(group);
      if (request.prefixes.size() + group.ids.size() > state.request_size) break;
      if (group.ids.empty()) continue;
      for (const TxId& id : group.ids) request.prefixes.push_back(id.fingerprint().low);
      state.asked.push_back(key);
      ++group.in_flight;
      if (group.stage == Stage::kLastRound && !group.last_round_asked) group.last_round_asked = clock_;
    }
    state.finished = state.asked.empty();
    if (state.finished) {
      state.patience = kMostPatience;
      continue;
    }
    state.asked_at = now;
    state.gained = 0;
    state.bodies_left = request.prefixes.size() * wire::kMaxPrefixMatches;
    context_.links.send(peer, std::move(request));
  }
}

}  // namespace larkspur
