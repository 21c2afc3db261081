#include "relay/catch_up/missed_payments.hpp"

namespace larkspur {
namespace {

auto keys(std::int64_t first, std::int64_t end) {
  return boost::icl::discrete_interval<std::int64_t>::right_open(first, end);
}

}  // namespace

void MissedPayments::add(const MissedPayment& missed) {
  Group* group = groups_.empty() ? nullptr : &groups_.rbegin()->second;
  if (group == nullptr || group->height != missed.height || group->stage != Stage::kNew ||
      group->ids.size() == tuning::kLeastBacklogRequest) {
    group = &groups_[next_key_++];
    *group = {.height = missed.height, .expired_by = missed.expired_by, .stage_began = clock_};
  }
  group->ids.push_back(missed.id);
  if (++ids_ <= tuning::kMostMissedIds) return;
  report(groups_.begin()->second);
  erase(groups_.begin());
}

void MissedPayments::hurry() { groups_.rbegin()->second.stage_began = clock_ - tuning::kUsualSpread; }

void MissedPayments::forget_above(std::uint64_t height) {
  while (!groups_.empty() && groups_.rbegin()->second.height > height) erase(std::prev(groups_.end()));
}

std::size_t MissedPayments::sought() const {
  std::size_t count = 0;
  for (const auto& [key, group] : groups_) count += group.stage == Stage::kReported ? 0 : group.ids.size();
  return count;
}

MissedPayments::Groups::iterator MissedPayments::erase(Groups::iterator group) {
  ids_ -= group->second.ids.size();
  return groups_.erase(group);
}

void MissedPayments::cross_off(Group& group) {
  ids_ -= std::erase_if(group.ids, [&](const TxId& id) { return context_.pool.find(id).has_value(); });
}

void MissedPayments::report(Group& group) {
  if (std::exchange(group.stage, Stage::kReported) == Stage::kReported) return;
  cross_off(group);
  for (const TxId& id : group.ids) gaps_.push({group.height, id});
}

void MissedPayments::start_round(GroupKey key, Group& group, Stage stage) {
  cross_off(group);
  group.stage = stage;
  group.stage_began = clock_;
  group.last_round_asked.reset();
  if (group.ids.empty()) return;
  for (const PeerId peer : context_.links.all()) peers_[peer].unanswered.add(key);
}

void MissedPayments::advance(GroupKey key, Group& group, Duration wait) {
  const std::vector<PeerId>& peers = context_.links.all();
  const auto is_awaited = [&](PeerId peer) {
    return owes_answer(peer, key) &&
           peers_[peer].pass_began < group.last_round_asked.value_or(clock_) + tuning::kAwaitNewLinks;
  };
  const Duration age = clock_ - group.stage_began;
  if (peers.empty()) {
    if (group.stage != Stage::kReported) group.stage = Stage::kNew;
    group.stage_began = clock_;
  } else if (group.stage == Stage::kNew && age >= wait) {
    start_round(key, group, Stage::kFirstRound);
  } else if (group.stage == Stage::kFirstRound && age >= tuning::kPromisedSpread) {
    start_round(key, group, Stage::kLastRound);
  } else if (group.stage == Stage::kLastRound && std::ranges::none_of(peers, is_awaited)) {
    report(group);
  }
}

void MissedPayments::connected(PeerId peer) {
  begin_pass(
      peers_.reset(peer) = {.patience = tuning::kLongestStall, .request_size = tuning::kLeastBacklogRequest});
}

void MissedPayments::begin_pass(Peer& peer) const {
  peer.unanswered.add(keys(0, next_key_));
  peer.pass_began = clock_;
  peer.has_more = false;
}

void MissedPayments::release(Peer& peer) {
  for (const GroupKey key : std::exchange(peer.asked, {})) {
    const auto found = groups_.find(key);
    if (found == groups_.end()) continue;
    --found->second.in_flight;
    found->second.answered_at = clock_;
  }
}

bool MissedPayments::owes_answer(PeerId peer, GroupKey key) const {
  return peers_[peer].patience > Duration{} && boost::icl::contains(peers_[peer].unanswered, key);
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
  state.patience = std::min(state.patience + tuning::kPatiencePerPayment * static_cast<Duration::rep>(gained),
                            tuning::kLongestStall);
  if (!last) return;
  for (const GroupKey key : state.asked) {
    state.unanswered.subtract(key);
    if (const auto found = groups_.find(key); found != groups_.end()) cross_off(found->second);
  }
  release(state);
  const Duration queued = now - state.asked_at - context_.links[peer].round_trip.value_or(Duration{});
  const bool too_large = state.gained > 0 && queued > tuning::kBacklogQueue;
  state.request_size = std::clamp(too_large ? state.request_size * 3 / 4 : state.request_size * 3 / 2,
                                  tuning::kLeastBacklogRequest, wire::kMaxConfirmedIds);
  // A peer that brought nothing waits for the next review, so that it can't make us work at its own pace.
  if (state.gained > 0) ask(now, peer);
}

bool MissedPayments::overdue(Time now, const Peer& peer) {
  return !peer.asked.empty() && now - peer.asked_at > tuning::kSlowLink;
}

// If payments are coming in and yet every outbound peer is slow, the delay is most likely on our own line.
bool MissedPayments::congested(Time now) const {
  const std::vector<PeerId>& peers = context_.links.outbound();
  return now - pool_grew_at_ < tuning::kSlowLink && !peers.empty() &&
         std::ranges::all_of(peers, [&](PeerId peer) { return overdue(now, peers_[peer]); });
}

void MissedPayments::review(Time now, Minute minute, const CatchUp& catch_up) {
  const Links& links = context_.links;
  Duration elapsed = std::min(now - std::exchange(reviewed_at_, now), tuning::kLongestReviewGap);
  if (groups_.empty()) return;
  if (std::exchange(pool_end_, context_.pool.end()) != context_.pool.end()) pool_grew_at_ = now;
  if (congested(now)) elapsed = {};
  clock_ += elapsed;
  for (const PeerId peer : links.all()) {
    Peer& state = peers_[peer];
    if (overdue(now, state)) state.patience = std::max(state.patience - elapsed, Duration{});
    if (!state.unanswered.empty()) continue;
    state.patience = tuning::kLongestStall;
    // It finishes one pass before it begins the next, or the oldest groups would never have their turn.
    if (state.has_more) begin_pass(state);
  }
  // Open payments go first, but peers can't prolong that wait without end.
  const Duration wait = catch_up.gaining(now) ? tuning::kPromisedCatchUp : tuning::kUsualSpread;
  for (auto next = groups_.begin(); next != groups_.end();) {
    auto& [key, group] = *next;
    const bool expired = minute >= group.expired_by;
    expired ? report(group) : advance(key, group, wait);
    next = expired || group.ids.empty() ? erase(next) : std::next(next);
  }
  for (const PeerId peer : links.outbound()) ask(now, peer);
  for (const PeerId peer : links.inbound()) ask(now, peer);
}

bool MissedPayments::may_ask(PeerId peer, GroupKey key, Group& group) {
  if (group.in_flight == 0 && clock_ - group.answered_at > tuning::kSlowLink) group.busy_since = clock_;
  const auto doublings = std::min<Duration::rep>((clock_ - group.busy_since) / tuning::kSlowLink, 16);
  if (group.in_flight >= std::size_t{1} << doublings) return false;
  // Most inbound peers are home nodes, whose uploads are the last resort.
  return doublings > 0 || context_.links[peer].direction == Direction::kOutbound ||
         std::ranges::none_of(context_.links.outbound(), [&](PeerId each) { return owes_answer(each, key); });
}

MissedPayments::Groups::iterator MissedPayments::next_unanswered(Peer& peer, GroupKey before) {
  while (true) {
    const auto [first, end] = peer.unanswered.equal_range(keys(-1, before));
    if (first == end) return groups_.end();
    const GroupKey key = std::min(boost::icl::last(*std::prev(end)), before - 1);
    const auto above = groups_.upper_bound(key);
    const GroupKey found = above == groups_.begin() ? -1 : std::prev(above)->first;
    if (found == key && std::prev(above)->second.stage != Stage::kNew) return std::prev(above);
    // These are gone, or will be added again when their first round starts.
    peer.unanswered.subtract(keys(std::min(found + 1, key), key + 1));
  }
}

void MissedPayments::ask(Time now, PeerId peer) {
  Peer& state = peers_[peer];
  if (!state.asked.empty()) return;
  wire::GetConfirmed request;
  GroupKey before = next_key_;
  for (std::size_t considered = 0; considered < tuning::kMostGroupsConsidered; ++considered) {
    const auto next = next_unanswered(state, before);
    if (next == groups_.end()) break;
    auto& [key, group] = *next;
    before = key;
    if (!may_ask(peer, key, group)) continue;
    cross_off(group);
    if (request.prefixes.size() + group.ids.size() > state.request_size) break;
    if (group.ids.empty()) continue;
    for (const TxId& id : group.ids) request.prefixes.push_back(id.fingerprint().low);
    state.asked.push_back(key);
    ++group.in_flight;
    if (group.stage == Stage::kLastRound && !group.last_round_asked) group.last_round_asked = clock_;
  }
  if (state.asked.empty()) return;
  state.asked_at = now;
  state.gained = 0;
  state.bodies_left = request.prefixes.size() * wire::kMaxPrefixMatches;
  context_.links.send(peer, std::move(request));
}

}  // namespace larkspur
