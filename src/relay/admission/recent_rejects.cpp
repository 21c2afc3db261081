#include "relay/admission/recent_rejects.hpp"

#include <set>

namespace larkspur {

RecentRejects::RecentRejects(Context context, const Policy& policy, const Ledger& ledger,
                             LacksRoom lacks_room)
    : context_(context),
      policy_(policy),
      ledger_(ledger),
      lacks_room_(std::move(lacks_room)),
      shared_(0, SaltedHasher{context.random.table_salt()}),
      expired_(shared_.hash_function()),
      expired_of_strangers_(shared_.hash_function()),
      without_room_(shared_.hash_function()) {}

void RecentRejects::add(PeerId peer, const Header& header, Verdict verdict) {
  const Link& link = context_.links[peer];
  if (was_declined(peer, long_id(header.id.fingerprint(), link.our_salt), true)) return;
  Peer& state = peers_[peer];
  // Peers that have left keep their entries, so the table has a limit of its own.
  constexpr std::size_t kShared = tuning::kOutboundLinks * tuning::kMostDeclinedOutbound;
  if (link.outbound() && shared_.size() >= 2 * kShared && std::exchange(any_left_, false))
    forget_the_departed();
  const bool full = link.outbound() ? state.count * context_.links.outbound().size() >= kShared ||
                                          shared_.size() >= 2 * kShared
                                    : state.count >= tuning::kMostDeclinedInbound;
  const Table* table = link.outbound() ? &shared_ : state.own.get();
  if (full || (table != nullptr && table->count(header.id.short_id()) >= tuning::kMostDeclinedTwins)) {
    if (verdict == Verdict::kDefer) forget(state.overflow, header);
    return;
  }
  ++state.count;
  if (!link.outbound() && !state.own) state.own = std::make_unique<Table>(0, shared_.hash_function());
  (link.outbound() ? shared_ : *state.own)
      .emplace(header.id.short_id(), Entry{header, peer, verdict, link.our_salt});
}

void RecentRejects::forget_the_departed() {
  const Links& links = context_.links;
  Holders holders;
  std::erase_if(shared_, [&](const Table::value_type& each) {
    const Entry& entry = each.second;
    if (links.is_open(entry.peer) && links[entry.peer].our_salt == entry.link) return false;
    holders |= entry.holders;
    return true;
  });
  for (const PeerId peer : links.all()) {
    Overflow& overflow = peers_[peer].overflow;
    if (holders[bit_of(peer)]) overflow.any = overflow.unwatched = true;
  }
}

void RecentRejects::forget(Overflow& overflow, const Header& header) const {
  overflow.any = true;
  overflow.unwatched |= policy_.most_in_stems(header.sender) < header.size ||
                        overflow.first.size() >= tuning::kMostForgottenSenders;
  if (overflow.unwatched) return;
  Header& first = overflow.first.try_emplace(header.sender, header).first->second;
  if (header.conflict_key < first.conflict_key) first = header;
}

bool RecentRejects::misses_forgotten(PeerId peer, ExpiryRange acceptable) const {
  const Overflow& overflow = peers_[peer].overflow;
  return overflow.unwatched || std::ranges::any_of(overflow.first, [&](const auto& each) {
           const Header& header = each.second;
           return header.expiry <= acceptable.latest &&
                  (ledger_.confirmed(header.id) || context_.pool.find(header.id) ||
                   policy_.judge(header) == Verdict::kAccept);
         });
}

bool RecentRejects::covers(PeerId peer, wire::LongId id, bool exact) {
  return was_declined(peer, id, exact) || has_expired(peer, id, exact) || (exact && has_no_room(peer, id));
}

bool RecentRejects::has_no_room(PeerId peer, wire::LongId id) const {
  const Header* header = without_room_.find(wire::short_id(id), [&](const Header& each) {
    return long_id(each.id.fingerprint(), context_.links[peer].our_salt) == id;
  });
  return header != nullptr && lacks_room_(*header);
}

bool RecentRejects::has_expired(PeerId peer, wire::LongId id, bool exact) {
  const auto matches = [&](const Header& header) {
    return !exact || long_id(header.id.fingerprint(), context_.links[peer].our_salt) == id;
  };
  const Header* header = expired_.find(wire::short_id(id), matches);
  if (header == nullptr && exact) header = expired_of_strangers_.find(wire::short_id(id), matches);
  if (header == nullptr || policy_.wants_to_hear(*header)) return false;
  // As if the body had come: if its sender is unknown, the policy may want to hear it after the next block.
  if (policy_.most_in_stems(header->sender) == 0 && counts_as_rival(header->expiry, minute_))
    add(peer, *header, Verdict::kReject);
  return true;
}

bool RecentRejects::was_declined(PeerId peer, wire::LongId id, bool exact) {
  const auto has = [&](Table& table) {
    if (table.empty()) return false;
    bool found = false;
    for (auto [each, last] = table.equal_range(wire::short_id(id)); each != last; ++each) {
      Entry& entry = each->second;
      if (exact && long_id(entry.header.id.fingerprint(), context_.links[peer].our_salt) != id) continue;
      entry.holders.set(bit_of(peer));
      found = true;
    }
    return found;
  };
  return has(shared_) || (!context_.links[peer].outbound() && peers_[peer].own && has(*peers_[peer].own));
}

// The lowest conflict keys go first, so that all nodes choose alike.
void RecentRejects::take_fitting(Time now, Table& table, ExpiryRange acceptable, bool second_look,
                                 std::vector<Retry>& retries) {
  std::set<TxId> taken;
  std::map<Sender, std::vector<Header>> waiting;
  for (const auto& [key, entry] : table) {
    const Header& header = entry.header;
    const bool in_time = header.expiry >= acceptable.earliest && header.expiry <= acceptable.latest;
    const bool confirmed = in_time && ledger_.confirmed(header.id);
    if (in_time && !confirmed && entry.verdict == Verdict::kDefer &&
        policy_.judge(header) == Verdict::kAccept) {
      waiting[header.sender].push_back(header);
    } else if (confirmed || (policy_.wants_to_hear(header) && !context_.pool.find(header.id))) {
      taken.insert(
          header.id);  // in the second case its sender was unknown when it came, and it may be a rival
    }
  }
  for (auto& [sender, headers] : waiting) {
    std::ranges::sort(headers, {}, [](const Header& each) { return std::tie(each.conflict_key, each.id); });
    const std::vector<bool> fits = policy_.fit_together(headers);
    for (std::size_t index = 0; index < headers.size(); ++index) {
      if (second_look || fits.at(index)) {
        taken.insert(headers[index].id);
      } else {
        second_look_at_ = std::min(second_look_at_, now + tuning::kUsualSpread);
      }
    }
  }
  std::erase_if(table, [&](const Table::value_type& each) {
    const auto& [header, peer, verdict, link, holders] = each.second;
    const bool retry = taken.contains(header.id);
    if (retry)
      retries.push_back({header.id, &table == &shared_ ? std::nullopt : std::optional(peer), holders});
    // What was passed over may never fit, so its peer still pays for it. So it does for what was only dated
    // too far ahead, or it could send its savings' worth of those every minute.
    if (retry && !second_look && header.expiry < acceptable.latest)
      context_.budgets.refund(peer, header.size);
    if (!retry && header.expiry >= acceptable.earliest) return false;
    peers_[peer].count -= peers_[peer].count > 0 ? 1 : 0;
    return true;
  });
}

std::vector<RecentRejects::Retry> RecentRejects::reconsider(Time now, ExpiryRange acceptable) {
  expired_.follow(acceptable);
  expired_of_strangers_.follow(acceptable);
  without_room_.follow(acceptable);
  const bool second_look = second_look_due(now);
  if (second_look) second_look_at_ = kNever;
  std::vector<Retry> retries;
  take_fitting(now, shared_, acceptable, second_look, retries);
  for (const PeerId peer : context_.links.inbound()) {
    if (peers_[peer].own) take_fitting(now, *peers_[peer].own, acceptable, second_look, retries);
  }
  return retries;
}

void RecentRejects::forget_all() {
  shared_.clear();
  for (const PeerId peer : context_.links.all()) peers_.reset(peer);
}

std::size_t RecentRejects::count() const {
  std::size_t count = shared_.size();
  for (const PeerId peer : context_.links.inbound()) count += peers_[peer].own ? peers_[peer].own->size() : 0;
  return count;
}

}  // namespace larkspur
