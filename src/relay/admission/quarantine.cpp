#include "relay/admission/quarantine.hpp"

#include "relay/links/body_batch.hpp"

namespace larkspur {

Quarantine::Quarantine(Context context)
    : context_(context),
      held_(0, SaltedHasher{context.random.table_salt()}),
      held_by_sender_(0, held_.hash_function()) {}

void Quarantine::disconnected(PeerId peer) {
  waiting_to_hand_ -= std::exchange(to_hand_[peer], {}).size();
  for (auto& [id, held] : held_) {
    if (held.item.from == peer) held.item.from.reset();
    if (held.item.handed_to == peer) held.item.handed_to.reset();
  }
}

Random Quarantine::dice_for(const Sender& sender) const {
  const auto [first, second] = std::bit_cast<std::array<Fingerprint, 2>>(sender);
  return context_.random.about(first, second.low);
}

// After an outage the wait would only run its length. Hostile peers can't silence the honest ones.
bool Quarantine::enough_peers_are_heard(Time now) const {
  const Links& links = context_.links;
  const auto heard = std::ranges::count_if(links.outbound(), [&](PeerId peer) {
    return now - links[peer].heard_at < tuning::kWitnessHeardWithin;
  });
  return static_cast<std::size_t>(heard) >= tuning::kEnoughAnnouncers;
}

bool Quarantine::hold(Time now, std::optional<PeerId> from, const Transaction& transaction,
                      const Announcers& announcers, bool pushed) {
  const Settings& settings = context_.settings;
  if (!settings.listens || announcers.enough() ||
      context_.links.outbound().size() < tuning::kLeastOutboundToWait)
    return false;
  const ShortId id = transaction.id().short_id();
  if (dice_for(transaction.sender()).share() >= settings.quarantine_share) return false;
  if (!enough_peers_are_heard(now)) return false;
  if (held_.size() >= tuning::kMostAwaitingAnnouncers || held_.contains(id)) return false;
  if (!held_by_sender_.emplace(transaction.sender(), id).second) return false;
  bytes_ += transaction.size();
  Held& held = held_.emplace(id, Held{{transaction, from}, now, announcers}).first->second;
  if (pushed) hand_on(held);
  sweep_at_ = std::min(sweep_at_, now + tuning::kQuarantineSweep);
  return true;
}

bool Quarantine::holds(const TxId& id) const {
  const auto found = held_.empty() ? held_.end() : held_.find(id.short_id());
  return found != held_.end() && found->second.item.transaction.id() == id;
}

bool Quarantine::note_offer(PeerId peer, ShortId id) {
  const auto found = held_.empty() ? held_.end() : held_.find(id);
  if (found == held_.end()) return false;
  Announcers& announcers = found->second.announcers;
  if (announcers.enough()) return true;
  announcers.add(context_.links, peer);
  if (announcers.enough()) released_.push(id);
  return true;
}

bool Quarantine::release(const Sender& sender) {
  const auto found = held_.empty() ? held_by_sender_.end() : held_by_sender_.find(sender);
  if (found == held_by_sender_.end()) return false;
  released_.push(found->second);
  return true;
}

void Quarantine::hand_on(Held& held) {
  held.handed = true;
  const std::vector<PeerId>& peers = context_.links.outbound();
  Random dice = dice_for(held.item.transaction.sender());
  dice.share();  // that draw chose this sender for the quarantine
  const std::size_t first = dice.below(std::max<std::size_t>(peers.size(), 1));
  for (std::size_t step = 0; step < peers.size(); ++step) {
    const PeerId peer = peers[(first + step) % peers.size()];
    if (peer == held.item.from || held.announcers.include(peer) ||
        to_hand_[peer].size() >= tuning::kMostToHand)
      continue;
    held.item.handed_to = peer;
    to_hand_[peer].push_back(held.item.transaction.raw());
    ++waiting_to_hand_;
    return context_.links.wake(peer, Lane::kFresh);
  }
}

std::optional<Quarantine::HeldTransaction> Quarantine::poll_released() {
  while (const auto id = released_.pop()) {
    const auto found = held_.find(*id);
    if (found == held_.end()) continue;
    HeldTransaction item = std::move(found->second.item);
    held_.erase(found);
    held_by_sender_.erase(item.transaction.sender());
    bytes_ -= item.transaction.size();
    return item;
  }
  return std::nullopt;
}

std::optional<wire::Message> Quarantine::poll_handed(PeerId peer) {
  if (waiting_to_hand_ == 0 || to_hand_[peer].empty()) return std::nullopt;
  wire::Bodies bodies{std::exchange(to_hand_[peer], {})};
  waiting_to_hand_ -= bodies.transactions.size();
  hide_order(bodies.transactions);
  return bodies;
}

void Quarantine::tick(Time now) {
  if (now < sweep_at_) return;
  const Duration longest = context_.settings.quarantine_wait;
  for (auto& [id, held] : held_) {
    if (now - held.since >= longest) {
      released_.push(id);
    } else if (now - held.since >= longest / 3 && !held.handed) {
      hand_on(held);
    }
  }
  sweep_at_ = held_.empty() ? kNever : now + tuning::kQuarantineSweep;
}

}  // namespace larkspur
