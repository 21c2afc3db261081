#include "relay/vouching/doubt_feed.hpp"

namespace larkspur {

DoubtFeed::DoubtFeed(Context context, Policy& policy, const TallyChecker& checker, Vouchers& vouchers,
                     std::uint64_t salt)
    : context_(context),
      policy_(policy),
      stranded_(context, checker),
      vouchers_(vouchers),
      lines_(0, SaltedHasher{salt}) {}

void DoubtFeed::disconnected(PeerId peer) {
  std::erase(subscribed_, peer);
  readers_.reset(peer);
}

void DoubtFeed::subscribe(PeerId peer) {
  if ((context_.links[peer].features & wire::kVouching) == 0) return;
  if (std::ranges::count(subscribed_, peer) == 0) subscribed_.push_back(peer);
  readers_[peer].asked = true;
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
  for (const wire::SenderTag& sender : vouchers_.take_changed()) publish(now, sender);
  deafness_ = hears ? vouchers_.deafness_passed_on() : 1;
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
  wire::Doubt told = vouchers_.passed_on(sender);
  if (const std::uint64_t from = stranded_.from(sender); from <= told.from) told = {sender, from};
  if (told.from == kNoDoubt && !lines_.contains(sender)) return;
  Line& line = lines_[sender];
  if (const std::uint64_t own = std::min(line.own, line.lingering); own <= told.from) told = {sender, own};
  if (told.from == line.from && told.hops == line.hops) return;
  log_.erase(std::exchange(line.place, end_++));
  log_.emplace_hint(log_.end(), line.place, sender);
  if (std::exchange(line.from, told.from) != told.from) line.from_place = line.place;
  line.hops = told.hops;
  if (line.from == kNoDoubt) withdrawn_.push({now, line.place});
}

void DoubtFeed::forget_withdrawn(Time now) {
  std::uint64_t last = 0;
  while (!withdrawn_.empty() && withdrawn_.front().first < now - tuning::kBreakRemembered) {
    const auto found = log_.find(withdrawn_.pop()->second);
    if (found == log_.end()) continue;
    last = found->first;
    lines_.erase(found->second);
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
  if (reader.asked && !context_.budgets.spent(peer, Flow::kGiven)) {
    context_.budgets.charge(peer, Flow::kGiven, log_.size() * wire::kDoubtSize);
    reader = {.cursor = 1, .joined = reader.joined != 0 ? reader.joined : end_};
  }
  if (reader.joined == 0 || (reader.cursor == end_ && reader.deafness == deafness_)) return;
  reader.due = true;
  context_.links.wake(peer, Lane::kControl);
}

void DoubtFeed::review(Time now) {
  for (const wire::SenderTag& sender : stranded_.review()) publish(now, sender);
  forget_withdrawn(now);
  for (const PeerId peer : subscribed_) flush(peer);
}

std::optional<wire::Message> DoubtFeed::poll_transmit(PeerId peer) {
  if (subscribed_.empty() || !readers_[peer].due) return std::nullopt;
  Reader& reader = readers_[peer];
  // A home node passes nothing on to a shop, so a change of hops is no news to it.
  const bool wants_hops = context_.links[peer].listens;
  wire::Doubts told{deafness_};
  auto next = log_.lower_bound(reader.cursor);
  for (; next != log_.end() && told.doubts.size() < wire::kMaxDoubts; ++next) {
    const Line& line = lines_.at(next->second);
    const bool never_had_it = line.from == kNoDoubt && line.place < reader.joined;
    if (!never_had_it && (wants_hops || line.from_place >= reader.level))
      told.doubts.push_back({next->second, line.from, line.hops});
  }
  reader.due = told.more = next != log_.end();
  reader.cursor = told.more ? next->first : end_;
  if (!told.more) reader.level = end_;
  // A first list is not over until its last message has gone, even an empty one.
  if (std::exchange(reader.deafness, deafness_) == deafness_ && told.doubts.empty() && !reader.unfinished)
    return std::nullopt;
  reader.unfinished = told.more;
  std::ranges::sort(told.doubts, {}, &wire::Doubt::sender);  // to hide the order of arrival
  return told;
}

}  // namespace larkspur
