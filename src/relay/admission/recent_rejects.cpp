#include "relay/admission/recent_rejects.hpp"

namespace larkspur {
namespace {

Duration cost_of(std::size_t bytes) { return tuning::kDeclinedByteCost * static_cast<Duration::rep>(bytes); }

}  // namespace

RecentRejects::RecentRejects(Context context, const Policy& policy)
    : context_(context), policy_(policy), entries_(0, SaltedHasher{context.random.table_salt()}) {}

void RecentRejects::disconnected(PeerId peer) {
  while (const auto key = peers_[peer].brought.pop()) {
    const auto found = entries_.find(*key);
    if (found == entries_.end() || found->second.peer != peer) continue;
    Entry& entry = found->second;
    if (!context_.links.is_open(entry.other)) {
      forget(found);
    } else {
      entry.peer = entry.other;
      peers_[entry.peer].brought.push(*key);
    }
  }
  peers_.reset(peer);
}

void RecentRejects::forget(Entries::iterator found) {
  const Entry& entry = found->second;
  if (entry.verdict == Verdict::kDefer) {
    peers_[entry.peer].lost_some = true;
    lost_shared_ |= entry.shared;
    if (lost_senders_.size() < tuning::kMostDeclined)
      lost_senders_.insert(entries_.hash_function()(entry.header.sender));
  }
  entries_.erase(found);
}

void RecentRejects::forget_oldest(PeerId peer) {
  const auto found = entries_.find(*peers_[peer].brought.pop());
  if (found != entries_.end() && found->second.peer == peer) forget(found);
}

RecentRejects::Entries::iterator RecentRejects::find(const TxId& id) {
  const auto found = entries_.find(key_of(id.short_id()));
  return found != entries_.end() && found->second.header.id == id ? found : entries_.find(spare_key(id));
}

std::optional<PeerId> RecentRejects::withdraw(const TxId& id) {
  const auto found = find(id);
  if (found == entries_.end()) return std::nullopt;
  const Entry entry = found->second;
  entries_.erase(found);
  peers_[entry.peer].spam.refund(cost_of(entry.header.size));
  return !is_outbound(entry.peer) && is_outbound(entry.other) ? entry.other : entry.peer;
}

void RecentRejects::add(Time now, PeerId peer, const Header& header, Verdict verdict) {
  charge(now, peer, header);
  if (const auto known = find(header.id); known != entries_.end()) return note_holder(peer, known->second);
  const Key usual = key_of(header.id.short_id());
  const Key key = entries_.contains(usual) ? spare_key(header.id) : usual;
  entries_.emplace(key, Entry{header, peer, peer, verdict});
  peers_[peer].brought.push(key);
  if (entries_.size() <= tuning::kMostDeclined) return;
  const auto brought = [&](PeerId each) { return peers_[each].brought.size(); };
  forget_oldest(std::ranges::max(context_.links.all(), {}, brought));
}

void RecentRejects::charge(Time now, PeerId peer, const Header& header) {
  if (const std::size_t excused = policy_.most_in_a_pool(header); excused > 0) {
    auto& contested = peers_[peer].contested;
    if (contested.size() >= tuning::kDeclinedForEachPeer) contested.clear();
    if ((contested[entries_.hash_function()(header.sender)] += header.size) <= excused) return;
  }
  TokenBucket& spam = peers_[peer].spam;
  if (spam.exceeds(now, tuning::kDeclinedSavedUp) && !resting(now, peer)) return;
  spam.spend(now, cost_of(header.size));
  if (!spam.exceeds(now, 2 * tuning::kDeclinedSavedUp)) return;
  // A public node's peer may have that many launches from senders whom we don't know yet.
  context_.links.schedule_disconnect(
      peer, context_.settings.listens ? Drop::Why::kUnwanted : Drop::Why::kMisbehaved);
}

void RecentRejects::note_holder(PeerId peer, Entry& entry) const {
  if (peer == entry.peer) return;
  entry.shared = true;
  if (entry.other == entry.peer || is_outbound(peer)) entry.other = peer;
}

bool RecentRejects::note_offer(PeerId peer, Entries::iterator found) {
  if (found == entries_.end()) return false;
  note_holder(peer, found->second);
  return true;
}

std::optional<Fingerprint> RecentRejects::covers(PeerId peer, ShortId id) {
  const auto found = entries_.find(key_of(id));
  return note_offer(peer, found) ? std::optional(found->second.header.id.fingerprint()) : std::nullopt;
}

bool RecentRejects::resting(Time now, PeerId peer) const {
  const auto over_budget = [&](PeerId each) {
    return peers_[each].spam.exceeds(now, tuning::kDeclinedSavedUp);
  };
  if (!over_budget(peer)) return false;
  const std::vector<PeerId>& outbound = context_.links.outbound();
  return context_.links[peer].direction == Direction::kInbound ||
         2 * std::ranges::count_if(outbound, over_budget) <= std::ssize(outbound);
}

void RecentRejects::block_added(const Block& block) {
  if (lost_senders_.empty()) return;
  lost_may_fit_ |= lost_senders_.size() == tuning::kMostDeclined ||
                   std::ranges::any_of(block.accounts, [&](const AccountUpdate& update) {
                     return lost_senders_.contains(entries_.hash_function()(update.key));
                   });
}

// The lowest conflict keys go first, so that all nodes choose alike.
std::vector<TxId> RecentRejects::worth_fetching(Time now, Minute expired_through) {
  const bool second_look = second_look_due(now);
  if (second_look) second_look_at_ = kNever;
  std::map<Sender, std::vector<Header>> waiting;
  for (const auto& [key, entry] : entries_) {
    const Header& header = entry.header;
    if (entry.verdict == Verdict::kDefer && header.expiry > expired_through &&
        policy_.judge(header) == Verdict::kAccept)
      waiting[header.sender].push_back(header);
  }
  std::vector<TxId> taken;
  for (auto& [sender, headers] : waiting) {
    std::ranges::sort(headers, {}, [](const Header& each) { return std::tie(each.conflict_key, each.id); });
    const std::vector<bool> fits = policy_.fit_together(headers);
    for (std::size_t index = 0; index < headers.size(); ++index) {
      if (second_look || fits.at(index)) {
        taken.push_back(headers[index].id);
      } else {
        second_look_at_ = std::min(second_look_at_, now + tuning::kUsualSpread);
      }
    }
  }
  return taken;
}

std::vector<std::pair<PeerId, wire::Offer>> RecentRejects::reconsider(Time now, Minute expired_through) {
  std::vector<std::pair<PeerId, wire::Offer>> offers;
  const bool new_minute = std::exchange(reconsidered_through_, expired_through) != expired_through;
  const bool seek_lost = std::exchange(lost_may_fit_, false) || new_minute || second_look_due(now);
  std::map<PeerId, std::vector<TxId>> by_peer;
  for (const TxId& id : worth_fetching(now, expired_through)) {
    by_peer[withdraw(id).value()].push_back(id);
    await(now, id);
  }
  for (const auto& [peer, ids] : by_peer) {
    for (std::size_t index = 0; index < ids.size(); ++index) {
      if (index % wire::kMaxFullIds == 0) offers.emplace_back(peer, wire::Offer{});
      offers.back().second.ids.push_back(ids[index]);
    }
  }
  boost::unordered::erase_if(entries_,
                             [&](const auto& each) { return each.second.header.expiry <= expired_through; });
  entries_.rehash(0);
  for (const PeerId peer : context_.links.all()) {
    Peer& state = peers_[peer];
    if (seek_lost) state.missed |= std::exchange(state.lost_some, false) || lost_shared_;
    state.contested = {};
    for (const Key key : std::exchange(state.brought, {})) {
      if (entries_.contains(key)) state.brought.push(key);
    }
  }
  if (seek_lost) {
    lost_shared_ = false;
    lost_senders_ = {};
  }
  return offers;
}

void RecentRejects::await(Time now, const TxId& id) {
  if (awaited_.size() < tuning::kMostDeclined) awaited_.push({now + tuning::kUsualSpread, id});
}

// The first catch-up misses a body that a peer handed us from its quarantine, and that peer won't
// offer it later.
void RecentRejects::forget_all(Time now) {
  for (const auto& [key, entry] : entries_) await(now, entry.header.id);
  entries_.clear();
}

std::vector<PeerId> RecentRejects::poll_missed(Time now) {
  bool everyone = false;
  while (!awaited_.empty() && awaited_.front().first <= now) {
    const TxId id = awaited_.pop()->second;
    const auto again = find(id);
    if (again != entries_.end()) again->second.shared = true;  // as it may have been before
    everyone |= again == entries_.end() && !context_.pool.find(id);
  }
  std::vector<PeerId> missed;
  for (const PeerId peer : context_.links.all()) {
    if (std::exchange(peers_[peer].missed, false) || everyone) missed.push_back(peer);
  }
  return missed;
}

}  // namespace larkspur
