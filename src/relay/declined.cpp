#include "relay/declined.hpp"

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

Declined::Declined(Context context, const Settlement& settlement)
    : context_(context), settlement_(settlement), entries_(0, SaltedHasher{context.random.table_salt()}) {}

void Declined::disconnected(PeerId peer) {
  while (!peers_[peer].brought.empty()) forget_oldest(peer);
  peers_.reset(peer);
}

void Declined::lose(const Entry& entry) {
  if (entry.final) return;
  peers_[entry.peer].lost_some = true;
  lost_shared_ |= entry.shared;
}

void Declined::forget_oldest(PeerId peer) {
  const auto found = entries_.find(*peers_[peer].brought.pop());
  if (found == entries_.end() || found->second.peer != peer) return;
  lose(found->second);
  entries_.erase(found);
}

void Declined::add(Time now, PeerId peer, const RawTx& raw, Verdict verdict) {
  charge(now, peer, raw, verdict);
  const Entry entry{raw.id(), Terms::of(raw), load<Minute>(raw.bytes(), layout::kExpiry), peer,
                    is_final(verdict)};
  if (const auto [found, added] = entries_.emplace(raw.id().short_id(), entry); !added) {
    if (found->second.id == raw.id()) {
      found->second.shared |= found->second.peer != peer;
      return;
    }
    lose(std::exchange(found->second, entry));
  }
  Fifo<ShortId>& brought = peers_[peer].brought;
  brought.push(raw.id().short_id());
  if (brought.size() > (entries_.size() > kShared ? kForEachPeer : kShared)) forget_oldest(peer);
}

void Declined::charge(Time now, PeerId peer, const RawTx& raw, Verdict verdict) {
  if (verdict == Verdict::kFeeTooLow || verdict == Verdict::kUnfunded) return charge(now, peer, raw.size());
  auto& contested = peers_[peer].contested;
  if (contested.size() >= kMostContested) contested.clear();
  const PublicKey payer = Terms::of(raw).payer;
  const std::size_t bytes = contested[entries_.hash_function()(payer)] += raw.size();
  if (bytes > settlement_.most_held(payer)) charge(now, peer, raw.size());
}

void Declined::charge(Time now, PeerId peer, std::size_t bytes) {
  Time& paid_until = peers_[peer].paid_until;
  paid_until = std::max(paid_until, now) + cost_of(bytes);
  if (paid_until <= now + 2 * kAtOnce) return;
  // A public node's peer may have that many stems and launches from payers whom we don't know yet.
  context_.links.condemn(peer, context_.settings.listens ? Drop::Why::kUnwanted : Drop::Why::kMisbehaved);
}

std::optional<Fingerprint> Declined::covers(Time now, PeerId peer, ShortId id) {
  const auto found = entries_.find(id);
  if (found == entries_.end()) return std::nullopt;
  found->second.shared |= found->second.peer != peer;
  charge(now, peer, sizeof id);
  return found->second.id.fingerprint();
}

bool Declined::covers(Time now, PeerId peer, const TxId& id) {
  const auto found = entries_.find(id.short_id());
  return found != entries_.end() && found->second.id == id && covers(now, peer, id.short_id());
}

bool Declined::resting(Time now, PeerId peer) const { return peers_[peer].paid_until > now + kAtOnce; }

// The lowest nonces go first, as on the chain, so that all nodes choose alike.
std::vector<Declined::Entry> Declined::take_affordable(Minute expired_through) {
  std::vector<Entry> waiting;
  for (const auto& [id, entry] : entries_) {
    if (!entry.final && entry.expiry > expired_through &&
        settlement_.affords(entry.terms, {}) == Verdict::kTake)
      waiting.push_back(entry);
  }
  std::ranges::sort(waiting, {}, [](const Entry& entry) {
    return std::tie(entry.terms.payer, entry.terms.nonce, entry.id);
  });
  std::vector<Entry> taken;
  Exposure besides;
  for (const Entry& entry : waiting) {
    const Terms& terms = entry.terms;
    const bool same_payer = !taken.empty() && taken.back().terms.payer == terms.payer;
    if (!same_payer) besides = {};
    if (!same_payer || taken.back().terms.nonce != terms.nonce) {
      if (settlement_.affords(terms, besides) != Verdict::kTake) continue;
      besides += {terms.cost, terms.size};
    }
    taken.push_back(entry);
    entries_.erase(entry.id.short_id());
  }
  return taken;
}

std::vector<std::pair<PeerId, wire::Offer>> Declined::reconsider(Time now, Minute expired_through) {
  std::vector<std::pair<PeerId, wire::Offer>> offers;
  std::vector<Entry> taken = take_affordable(expired_through);
  std::ranges::stable_sort(taken, {}, &Entry::peer);
  for (const Entry& entry : taken) {
    if (offers.empty() || offers.back().first != entry.peer ||
        offers.back().second.ids.size() == wire::kMaxFullIds) {
      offers.emplace_back(entry.peer, wire::Offer{});
    }
    offers.back().second.ids.push_back(entry.id);
    Time& paid_until = peers_[entry.peer].paid_until;
    paid_until = std::max(kLongAgo, paid_until - cost_of(entry.terms.size));
    if (awaited_.size() < kShared) awaited_.push({now + kTimeToReturn, entry.id});
  }
  boost::unordered::erase_if(entries_,
                             [&](const auto& each) { return each.second.expiry <= expired_through; });
  entries_.rehash(0);
  for (const PeerId peer : context_.links.all()) {
    Peer& state = peers_[peer];
    state.missed |= std::exchange(state.lost_some, false) || lost_shared_;
    state.contested = {};
    for (const ShortId id : std::exchange(state.brought, {})) {
      if (entries_.contains(id)) state.brought.push(id);
    }
  }
  lost_shared_ = false;
  return offers;
}

std::vector<PeerId> Declined::poll_missed(Time now) {
  bool everyone = false;
  while (!awaited_.empty() && awaited_.front().first <= now) {
    const TxId id = awaited_.pop()->second;
    const auto again = entries_.find(id.short_id());
    everyone |= !context_.pool.find(id) && (again == entries_.end() || again->second.id != id);
  }
  std::vector<PeerId> missed;
  for (const PeerId peer : context_.links.all()) {
    if (std::exchange(peers_[peer].missed, false) || everyone) missed.push_back(peer);
  }
  return missed;
}

}  // namespace larkspur
