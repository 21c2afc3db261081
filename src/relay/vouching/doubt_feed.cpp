#include "relay/vouching/doubt_feed.hpp"

namespace larkspur {

DoubtFeed::DoubtFeed(Context context, Policy& policy, const TallyChecker& checker, Vouchers& vouchers,
                     std::uint64_t salt)
    : context_(context),
      policy_(policy),
      stranded_(context, checker, vouchers),
      vouchers_(vouchers),
      lines_(0, SaltedHasher{salt}) {}

void DoubtFeed::disconnected(PeerId peer) {
  std::erase(subscribed_, peer);
  readers_.reset(peer);
}

void DoubtFeed::subscribe(PeerId peer) {
  if ((context_.links[peer].features & wire::kVouching) == 0) return;
  Reader& reader = readers_[peer];
  reader.window = wire::kDoubtWindow;
  if (std::ranges::count(subscribed_, peer) > 0) {
    if (reader.due) context_.links.wake(peer, Lane::kControl);
    return;
  }
  subscribed_.push_back(peer);
  reader.asked = true;
}

void DoubtFeed::update(Time now, bool hears) {
  while (const auto doubt = policy_.poll_doubt()) take_own(now, *doubt);
  while (!lifting_.empty() && lifting_.front().first <= now) {
    const wire::SenderTag sender = lifting_.pop()->second;
    const auto found = lines_.find(sender);
    if (found == lines_.end() || found->second.lifts_at > now) continue;
    found->second.lingering = kNoDoubt;
    found->second.lifts_at = kNever;
    publish(now, sender);
  }
  std::vector<wire::SenderTag> changed = vouchers_.take_changed();
  while (!steadying_.empty() && steadying_.front().first <= now) changed.push_back(steadying_.pop()->second);
  std::ranges::sort(changed);
  changed.erase(std::ranges::unique(changed).begin(), changed.end());
  for (const wire::SenderTag& sender : changed) publish(now, sender);
  deafness_ = hears ? deafness_passed_on(now) : 1;
}

std::uint8_t DoubtFeed::deafness_passed_on(Time now) {
  const wire::Doubt far = vouchers_.deafness_passed_on();
  if (far.from == kNoDoubt) {
    far_deafness_ = {};
    return 0;
  }
  if (far.hops <= tuning::kNearDoubtHops) return static_cast<std::uint8_t>(far.hops + 1);
  if (far.hops > far_deafness_.hops) far_deafness_ = {far.hops, now + tuning::kFarDoubtSteady};
  return now < far_deafness_.steady_at ? 0 : static_cast<std::uint8_t>(far_deafness_.hops + 1);
}

void DoubtFeed::take_own(Time now, const Doubt& doubt) {
  const wire::SenderTag sender = wire::tag_of(doubt.sender);
  if (doubt.from == kNoDoubt && !lines_.contains(sender)) return;
  Line& line = lines_[sender];
  if (doubt.follows_block) {
    line.lingering = std::min(line.lingering, line.own);
    line.lifts_at = now + tuning::kDoubtLingers;
    lifting_.push({line.lifts_at, sender});
  }
  line.own = doubt.from;
  publish(now, sender);
}

void DoubtFeed::publish(Time now, const wire::SenderTag& sender) {
  const Vouchers::PassedOn far = vouchers_.passed_on(sender, wire::kMaxDoubtHops);
  const Vouchers::PassedOn near =
      far.hops > tuning::kNearDoubtHops ? vouchers_.passed_on(sender, tuning::kNearDoubtHops) : far;
  far.by_lack || near.by_lack ? void(by_lack_.insert(sender)) : void(by_lack_.erase(sender));
  const std::uint64_t stranded = stranded_.from(sender);
  if (far.from == kNoDoubt && stranded == kNoDoubt && !lines_.contains(sender)) return;
  Line& line = lines_[sender];
  const std::uint64_t own = std::min({stranded, line.own, line.lingering});
  wire::Doubt told =
      own <= near.from ? wire::Doubt{sender, own} : wire::Doubt{near.sender, near.from, near.hops};
  // The wait is not begun again after a spell as a near doubt, since one hostile peer can bring those about.
  const bool only_far = far.from < told.from;
  if (far.from >= own) {
    line.far = {};
  } else if (only_far && far.hops > line.far.hops) {
    line.far = {far.hops, line.place == 0 ? now : now + tuning::kFarDoubtSteady};
    if (line.place != 0) steadying_.push({line.far.steady_at, sender});
  }
  if (only_far && now >= line.far.steady_at) told = {sender, far.from, line.far.hops};
  if (told.from == line.from && told.hops == line.hops) return;
  standing_ += (told.from != kNoDoubt ? 1 : 0) - (line.from != kNoDoubt ? 1 : 0);
  log_.erase(std::exchange(line.place, end_++));
  log_.emplace_hint(log_.end(), line.place, sender);
  if (std::exchange(line.from, told.from) != told.from) line.from_place = line.place;
  line.hops = told.hops;
  if (line.from == kNoDoubt) withdrawn_.push({now, line.place});
}

void DoubtFeed::forget_withdrawn(Time now) {
  std::uint64_t awaited = end_;
  for (const PeerId peer : subscribed_) {
    const Reader& reader = readers_[peer];
    if (reader.joined != 0 && reader.unfinished)
      awaited = std::min(awaited, std::max(reader.joined, reader.cursor));
  }
  std::uint64_t last = 0;
  while (!withdrawn_.empty() && withdrawn_.front().first < now - tuning::kBreakRemembered) {
    const auto found = log_.find(withdrawn_.front().second);
    if (found != log_.end() && found->first >= awaited && withdrawn_.size() <= tuning::kMostDoubtedSenders)
      break;
    withdrawn_.pop();
    if (found == log_.end()) continue;
    last = found->first;
    const auto line = lines_.find(found->second);
    if (line->second.far.steady_at != kNever) steadying_.push({now, line->first});
    lines_.erase(line);
    log_.erase(found);
  }
  for (const PeerId peer : subscribed_) {
    const Reader& reader = readers_[peer];
    if (reader.joined != 0 && std::max(reader.joined, reader.cursor) <= last)
      context_.links.schedule_disconnect(peer, Drop::Why::kSilent);
  }
}

void DoubtFeed::flush(PeerId peer) {
  Reader& reader = readers_[peer];
  if (reader.asked && context_.budgets.try_giving_on_account(peer, standing_ * wire::kDoubtSize)) {
    context_.budgets.charge_reading(peer, Flow::kGiven, log_.size());
    reader = {.cursor = 1, .joined = end_, .window = reader.window};
  }
  if (reader.joined == 0 || (reader.cursor == end_ && reader.deafness == deafness_)) return;
  reader.due = true;
  context_.links.wake(peer, Lane::kControl);
}

void DoubtFeed::review(Time now) {
  for (const wire::SenderTag& sender : stranded_.review()) publish(now, sender);
  if (std::exchange(rounds_, vouchers_.gains()) != vouchers_.gains()) {
    for (const wire::SenderTag& sender : std::vector(by_lack_.begin(), by_lack_.end())) publish(now, sender);
  }
  forget_withdrawn(now);
  for (const PeerId peer : subscribed_) flush(peer);
}

std::optional<wire::Message> DoubtFeed::poll_transmit(PeerId peer) {
  if (subscribed_.empty() || !readers_[peer].due || readers_[peer].window == 0) return std::nullopt;
  Reader& reader = readers_[peer];
  // A home node passes nothing on to a shop, so a change of hops is no news to it.
  const bool wants_hops = context_.links[peer].listens;
  wire::Doubts told{deafness_};
  auto next = log_.lower_bound(reader.cursor);
  for (; next != log_.end() && told.doubts.size() < std::min(wire::kMaxDoubts, reader.window); ++next) {
    const Line& line = lines_.at(next->second);
    const bool never_had_it = line.from == kNoDoubt && line.place < reader.joined;
    if (!never_had_it && (wants_hops || line.from_place >= reader.level))
      told.doubts.push_back({next->second, line.from, line.hops});
  }
  reader.window -= told.doubts.size();
  // Changes will wait once the window is used up, and the peer must know that.
  reader.due = told.more = next != log_.end() || reader.window == 0;
  reader.cursor = next != log_.end() ? next->first : end_;
  if (!told.more) reader.level = end_;
  // A first list is not over until its last message has gone, even an empty one.
  if (std::exchange(reader.deafness, deafness_) == deafness_ && told.doubts.empty() && !reader.unfinished)
    return std::nullopt;
  reader.unfinished = told.more;
  std::ranges::sort(told.doubts, {}, &wire::Doubt::sender);  // to hide the order of arrival
  return told;
}

}  // namespace larkspur
