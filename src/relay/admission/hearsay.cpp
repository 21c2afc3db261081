#include "relay/admission/hearsay.hpp"

#include "relay/links/body_batch.hpp"

namespace larkspur {

Hearsay::Hearsay(Context context)
    : context_(context),
      held_(0, SaltedHasher{context.random.table_salt()}),
      held_by_sender_(0, held_.hash_function()) {}

void Hearsay::disconnected(PeerId peer) {
  waiting_to_hand_ -= std::exchange(to_hand_[peer], {}).size();
  for (auto& [id, held] : held_) {
    if (held.story.from == peer) held.story.from.reset();
    if (held.story.handed_to == peer) held.story.handed_to.reset();
  }
}

Random Hearsay::dice_for(const Sender& sender) const {
  const auto [first, second] = std::bit_cast<std::array<Fingerprint, 2>>(sender);
  return context_.random.about(first, second.low);
}

// After an outage the wait would only run its length. Hostile peers can't silence the honest ones.
bool Hearsay::witnesses_are_about(Time now) const {
  const Links& links = context_.links;
  const auto heard = std::ranges::count_if(links.outbound(), [&](PeerId peer) {
    return now - links[peer].heard_at < tuning::kWitnessHeardWithin;
  });
  return static_cast<std::size_t>(heard) >= tuning::kEnoughWitnesses;
}

bool Hearsay::hold(Time now, std::optional<PeerId> from, const Transaction& transaction,
                   const Witnesses& witnesses, bool pushed) {
  const Settings& settings = context_.settings;
  if (!settings.listens || witnesses.enough() ||
      context_.links.outbound().size() < tuning::kLeastOutboundToWait)
    return false;
  const ShortId id = transaction.id().short_id();
  if (dice_for(transaction.sender()).share() >= settings.wary_share) return false;
  if (!witnesses_are_about(now)) return false;
  if (held_.size() >= tuning::kMostAwaitingWitnesses || held_.contains(id)) return false;
  if (!held_by_sender_.emplace(transaction.sender(), id).second) return false;
  bytes_ += transaction.size();
  Held& held = held_.emplace(id, Held{{transaction, from}, now, witnesses}).first->second;
  if (pushed) hand_on(held);
  sweep_at_ = std::min(sweep_at_, now + tuning::kHearsaySweep);
  return true;
}

bool Hearsay::holds(const TxId& id) const {
  const auto found = held_.empty() ? held_.end() : held_.find(id.short_id());
  return found != held_.end() && found->second.story.transaction.id() == id;
}

bool Hearsay::vouch(PeerId peer, ShortId id) {
  const auto found = held_.empty() ? held_.end() : held_.find(id);
  if (found == held_.end()) return false;
  Witnesses& witnesses = found->second.witnesses;
  if (witnesses.enough()) return true;
  witnesses.add(context_.links, peer);
  if (witnesses.enough()) believed_.push(id);
  return true;
}

bool Hearsay::believe(const Sender& sender) {
  const auto found = held_.empty() ? held_by_sender_.end() : held_by_sender_.find(sender);
  if (found == held_by_sender_.end()) return false;
  believed_.push(found->second);
  return true;
}

void Hearsay::hand_on(Held& held) {
  held.handed = true;
  const std::vector<PeerId>& peers = context_.links.outbound();
  Random dice = dice_for(held.story.transaction.sender());
  dice.share();  // that one made us wary
  const std::size_t first = dice.below(std::max<std::size_t>(peers.size(), 1));
  for (std::size_t step = 0; step < peers.size(); ++step) {
    const PeerId peer = peers[(first + step) % peers.size()];
    if (peer == held.story.from || held.witnesses.include(peer) ||
        to_hand_[peer].size() >= tuning::kMostToHand)
      continue;
    held.story.handed_to = peer;
    to_hand_[peer].push_back(held.story.transaction.raw());
    ++waiting_to_hand_;
    return context_.links.wake(peer, Lane::kFresh);
  }
}

std::optional<Hearsay::Story> Hearsay::poll_believed() {
  while (const auto id = believed_.pop()) {
    const auto found = held_.find(*id);
    if (found == held_.end()) continue;
    Story story = std::move(found->second.story);
    held_.erase(found);
    held_by_sender_.erase(story.transaction.sender());
    bytes_ -= story.transaction.size();
    return story;
  }
  return std::nullopt;
}

std::optional<wire::Message> Hearsay::poll_handed(PeerId peer) {
  if (waiting_to_hand_ == 0 || to_hand_[peer].empty()) return std::nullopt;
  wire::Bodies bodies{std::exchange(to_hand_[peer], {})};
  waiting_to_hand_ -= bodies.transactions.size();
  hide_order(bodies.transactions);
  return bodies;
}

void Hearsay::tick(Time now) {
  if (now < sweep_at_) return;
  const Duration longest = context_.settings.hearsay_wait;
  for (auto& [id, held] : held_) {
    if (now - held.since >= longest) {
      believed_.push(id);
    } else if (now - held.since >= longest / 3 && !held.handed) {
      hand_on(held);
    }
  }
  sweep_at_ = held_.empty() ? kNever : now + tuning::kHearsaySweep;
}

}  // namespace larkspur
