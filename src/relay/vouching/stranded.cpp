#include "relay/vouching/stranded.hpp"

namespace larkspur {

bool Stranded::is_open(Position position) const {
  const PoolEntry entry = entry_at(context_.pool, position);
  return entry.present && entry.fate == Fate::kOpen;
}

PositionSet Stranded::lacked_by_most() const {
  const std::vector<PeerId>& outbound = context_.links.outbound();
  const auto is_deaf = [&](PeerId peer) { return vouchers_.is_deaf(peer); };
  const auto deaf = static_cast<std::size_t>(std::ranges::count_if(outbound, is_deaf));
  if (deaf > outbound.size() / 2) return {};                         // the node says that it is deaf itself
  std::vector<PositionSet> by_over(outbound.size() / 2 + 1 - deaf);  // so many peers
  for (const PeerId peer : outbound) {
    if (is_deaf(peer)) continue;
    const PositionSet& lacks = checker_.lacks(peer);
    for (std::size_t count = by_over.size() - 1; count > 0; --count)
      by_over[count].insert(by_over[count - 1].common_with(lacks));
    by_over[0].insert(lacks);
  }
  return by_over.back();
}

bool Stranded::follow_most(std::vector<wire::SenderTag>& changed) {
  const PositionSet lacked = lacked_by_most();
  std::erase_if(entries_, [&](const auto& each) {
    if (lacked.contains(each.first) && is_open(each.first)) return false;
    changed.push_back(each.second.first);
    keys_.erase(keys_.find(each.second));
    return true;
  });
  std::size_t read = 0;
  lacked.for_each([&](Position position) {
    if (read == tuning::kStrandedAtOnce || !is_open(position) || entries_.contains(position)) return;
    ++read;
    const auto raw = context_.pool.body(position);
    if (!raw) return;
    const Key key{wire::tag_of(raw->header().sender), raw->header().conflict_key};
    entries_.emplace(position, key);
    keys_.insert(key);
    changed.push_back(key.first);
  });
  return read < tuning::kStrandedAtOnce;
}

bool Stranded::follow_each(std::vector<wire::SenderTag>& changed) {
  constexpr std::size_t kShare = tuning::kStrandedAtOnce / tuning::kOutboundLinks;
  const bool any_doubted = vouchers_.any_doubted();  // a later doubt has its sender looked at anyway
  const bool peers_changed = std::exchange(losses_, vouchers_.losses()) != vouchers_.losses();
  bool done = true;
  for (const PeerId peer : context_.links.outbound()) {
    Lacks& lacks = lacks_[peer];
    if (!any_doubted) {
      lacks = {.seen = checker_.lacks(peer)};
      continue;
    }
    lacks.stale |= peers_changed;
    if (lacks.again.empty() && std::exchange(lacks.stale, false)) lacks.again = lacks.seen;
    std::size_t read = 0;
    const auto unread_of = [&](const PositionSet& positions) {
      PositionSet unread;
      positions.for_each([&](Position position) {
        if (read == kShare) return unread.insert(position);
        if (!is_open(position)) return;
        ++read;
        const auto raw = context_.pool.body(position);
        if (raw && vouchers_.doubted(wire::tag_of(raw->header().sender)))
          changed.push_back(wire::tag_of(raw->header().sender));
      });
      return unread;
    };
    lacks.seen = checker_.lacks(peer).without(unread_of(checker_.lacks(peer).without(lacks.seen)));
    lacks.again = unread_of(lacks.again);
    done &= read < kShare && !lacks.stale;
  }
  return done;
}

std::vector<wire::SenderTag> Stranded::review() {
  std::vector<wire::SenderTag> changed;
  const std::uint64_t news = checker_.rounds() + vouchers_.losses();
  if (!context_.settings.chain_ledger || !context_.settings.listens || news_ == news) return changed;
  const bool most_done = follow_most(changed);
  if (follow_each(changed) && most_done) news_ = news;
  return changed;
}

std::uint64_t Stranded::from(const wire::SenderTag& sender) const {
  const auto lowest = keys_.lower_bound({sender, 0});
  return lowest != keys_.end() && lowest->first == sender ? lowest->second : kNoDoubt;
}

}  // namespace larkspur
