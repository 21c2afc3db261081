#include "relay/admission/declined.hpp"

namespace larkspur {
namespace {

constexpr std::size_t kShared = 131'072;
constexpr std::size_t kForEachPeer = 1024;
constexpr std::size_t kMostContested = 1024;

// 128 kB a second is the whole network's usual traffic, so a node whose chain has stalled still keeps up.
constexpr Duration kByteCosts = 8us;
constexpr Duration kAtOnce = (4 << 20) * kByteCosts;
constexpr Duration kTimeToReturn = 2s;

Duration cost_of(std::size_t bytes) { return kByteCosts * static_cast<Duration::rep>(bytes); }

}  // namespace

Declined::Declined(Context context, const Policy& policy)
    : context_(context), policy_(policy), entries_(0, SaltedHasher{context.random.table_salt()}) {}

void Declined::disconnected(PeerId peer) {
  while (const auto key = peers_[peer].brought.pop()) {
    const auto found = entries_.find(*key);
    if (found == entries_.end() || found->second.peer != peer) continue;
    if (!hand_over(*key, found->second)) forget(found);
  }
  peers_.reset(peer);
}

void Declined::lose(const Entry& entry) {
  if (entry.verdict != Verdict::kDefer) return;
  peers_[entry.peer].lost_some = true;
  lost_shared_ |= entry.shared;
}

void Declined::forget(Entries::iterator entry) {
  lose(entry->second);
  entries_.erase(entry);
}

void Declined::forget_oldest(PeerId peer) {
  const auto found = entries_.find(*peers_[peer].brought.pop());
  if (found != entries_.end() && found->second.peer == peer) forget(found);
}

bool Declined::hand_over(Key key, Entry& entry) {
  if (entry.other == entry.peer || !context_.links.is_open(entry.other)) return false;
  entry.peer = entry.other;
  peers_[entry.peer].brought.push(key);
  return true;
}

Declined::Entry* Declined::find(const TxId& id) {
  for (const Key key : {key_of(id.short_id()), spare_key(id)}) {
    const auto found = entries_.find(key);
    if (found != entries_.end() && found->second.header.id == id) return &found->second;
  }
  return nullptr;
}

void Declined::erase(const TxId& id) {
  const auto found = entries_.find(key_of(id.short_id()));
  if (found != entries_.end() && found->second.header.id == id) entries_.erase(found);
  entries_.erase(spare_key(id));
}

bool Declined::forget_confirmed(const TxId& id) {
  const Entry* entry = find(id);
  if (entry == nullptr) return false;
  peers_[entry->peer].spam.refund(cost_of(entry->header.size));
  erase(id);
  return true;
}

void Declined::add(Time now, PeerId peer, const Header& header, Verdict verdict) {
  charge(now, peer, header);
  const TxId& id = header.id;
  const Entry entry{header, peer, peer, verdict};
  Key key = key_of(id.short_id());
  auto placed = entries_.emplace(key, entry);
  if (placed.first->second.header.id != id) placed = entries_.emplace(key = spare_key(id), entry);
  note_holder(peer, placed.first->second);
  if (!placed.second) return;
  peers_[peer].brought.push(key);
  if (entries_.size() <= kShared) return;
  const auto brought = [&](PeerId each) { return peers_[each].brought.size(); };
  const PeerId heaviest = std::ranges::max(context_.links.all(), {}, brought);
  if (brought(heaviest) > kForEachPeer) forget_oldest(heaviest);
}

void Declined::charge(Time now, PeerId peer, const Header& header) {
  const std::size_t excused = policy_.most_in_a_pool(header);
  if (excused == 0) return charge(now, peer, header.size);
  auto& contested = peers_[peer].contested;
  if (contested.size() >= kMostContested) contested.clear();
  const std::size_t bytes = contested[entries_.hash_function()(header.sender)] += header.size;
  if (bytes > excused) charge(now, peer, header.size);
}

void Declined::charge(Time now, PeerId peer, std::size_t bytes) {
  Pace& spam = peers_[peer].spam;
  spam.spend(now, cost_of(bytes));
  if (!spam.exceeds(now, 2 * kAtOnce)) return;
  // A public node's peer may have that many launches from senders whom we don't know yet.
  context_.links.condemn(peer, context_.settings.listens ? Drop::Why::kUnwanted : Drop::Why::kMisbehaved);
}

void Declined::note_holder(PeerId peer, Entry& entry) const {
  if (peer == entry.peer) return;
  entry.shared = true;
  if (entry.other == entry.peer || is_outbound(peer)) entry.other = peer;
}

void Declined::note_offer(Time now, PeerId peer, Entry& entry) {
  note_holder(peer, entry);
  charge(now, peer, sizeof(ShortId));
}

std::optional<Fingerprint> Declined::covers(Time now, PeerId peer, ShortId id) {
  const auto found = entries_.find(key_of(id));
  if (found == entries_.end()) return std::nullopt;
  note_offer(now, peer, found->second);
  return found->second.header.id.fingerprint();
}

bool Declined::covers(Time now, PeerId peer, const TxId& id) {
  Entry* entry = find(id);
  if (entry != nullptr) note_offer(now, peer, *entry);
  return entry != nullptr;
}

bool Declined::resting(Time now, PeerId peer) const { return peers_[peer].spam.exceeds(now, kAtOnce); }

// The lowest conflict keys go first, so that all nodes choose alike.
std::vector<Declined::Entry> Declined::take_affordable(Time now, Minute expired_through) {
  const bool second_look = second_look_due(now);
  if (second_look) second_look_at_ = kNever;
  std::map<Sender, std::vector<Header>> waiting;
  for (const auto& [key, entry] : entries_) {
    const Header& header = entry.header;
    if (entry.verdict == Verdict::kDefer && header.expiry > expired_through &&
        policy_.judge(header) == Verdict::kAccept)
      waiting[header.sender].push_back(header);
  }
  std::vector<Entry> taken;
  for (auto& [sender, headers] : waiting) {
    std::ranges::sort(headers, {}, [](const Header& each) { return std::tie(each.conflict_key, each.id); });
    const std::vector<bool> fits = policy_.fit_together(headers);
    for (std::size_t index = 0; index < headers.size(); ++index) {
      if (second_look || fits.at(index)) {
        taken.push_back(*find(headers[index].id));
        erase(headers[index].id);
      } else {
        second_look_at_ = std::min(second_look_at_, now + kTimeToReturn);
      }
    }
  }
  return taken;
}

std::vector<std::pair<PeerId, wire::Offer>> Declined::reconsider(Time now, Minute expired_through) {
  std::vector<std::pair<PeerId, wire::Offer>> offers;
  std::vector<Entry> taken = take_affordable(now, expired_through);
  for (Entry& entry : taken) {
    peers_[entry.peer].spam.refund(cost_of(entry.header.size));
    if (!is_outbound(entry.peer) && is_outbound(entry.other)) entry.peer = entry.other;
  }
  std::ranges::stable_sort(taken, {}, &Entry::peer);
  for (const Entry& entry : taken) {
    if (offers.empty() || offers.back().first != entry.peer ||
        offers.back().second.ids.size() == wire::kMaxFullIds) {
      offers.emplace_back(entry.peer, wire::Offer{});
    }
    offers.back().second.ids.push_back(entry.header.id);
    await(now, entry.header.id);
  }
  boost::unordered::erase_if(entries_,
                             [&](const auto& each) { return each.second.header.expiry <= expired_through; });
  entries_.rehash(0);
  for (const PeerId peer : context_.links.all()) {
    Peer& state = peers_[peer];
    state.missed |= std::exchange(state.lost_some, false) || lost_shared_;
    state.contested = {};
    for (const Key key : std::exchange(state.brought, {})) {
      if (entries_.contains(key)) state.brought.push(key);
    }
  }
  lost_shared_ = false;
  return offers;
}

void Declined::await(Time now, const TxId& id) {
  if (awaited_.size() < kShared) awaited_.push({now + kTimeToReturn, id});
}

// The first catch-up misses a body that a peer handed us while it waited for witnesses, and that peer won't
// offer it later.
void Declined::forget_all(Time now) {
  for (const auto& [key, entry] : entries_) await(now, entry.header.id);
  entries_.clear();
}

std::vector<PeerId> Declined::poll_missed(Time now) {
  bool everyone = false;
  while (!awaited_.empty() && awaited_.front().first <= now) {
    const TxId id = awaited_.pop()->second;
    Entry* again = find(id);
    if (again != nullptr) again->shared = true;  // as it may have been before
    everyone |= again == nullptr && !context_.pool.find(id);
  }
  std::vector<PeerId> missed;
  for (const PeerId peer : context_.links.all()) {
    if (std::exchange(peers_[peer].missed, false) || everyone) missed.push_back(peer);
  }
  return missed;
}

}  // namespace larkspur
