#include "relay/tallies/tally_sender.hpp"

#include "relay/tallies/tally.hpp"

namespace larkspur {

TallySender::TallySender(Time now, Context context)
    : context_(context),
      next_at_(now + context.random.draw(Delay::between({}, context.settings.tally_period))) {
  periods_.push({.to = context.pool.end()});
  if (!context.settings.listens) next_at_ = kNever;
}

void TallySender::tick(Time now) {
  if (now < next_at_) return;
  const Settings& settings = context_.settings;
  next_at_ = now + settings.tally_period;
  Period period{periods_.back().number + 1, periods_.back().to, context_.pool.end()};
  std::vector<PeerId> readers = context_.links.all();
  std::erase_if(readers, [&](PeerId peer) { return !peers_[peer].subscribed; });

  wire::Tally tally{static_cast<std::uint8_t>(period.number),
                    static_cast<std::uint32_t>(context_.random.bits())};
  if (!readers.empty() && period.from < period.to) {
    std::vector<Fingerprint> ids;
    scan(context_.pool, period.from, period.to, [&](Position, const PoolEntry& entry) {
      if (!entry.backlog) ids.push_back(entry.id);
      return true;
    });
    // A reader is in doubt about what it took within the grace on either side of the cut.
    const auto doubtful = static_cast<std::size_t>(2 * settings.grace * ids.size() / settings.tally_period);
    period.buckets = std::min(doubtful / tuning::kUsualUnknowns + 1, wire::kMaxTallyBuckets);
    tally.buckets.resize(period.buckets);
    for (const Fingerprint id : ids)
      tally.buckets[bucket_of(id, period.buckets)] ^= salted_hash(id, tally.salt);
  }
  for (const PeerId peer : readers) context_.links.send(peer, tally);
  periods_.push(period);
  if (periods_.size() > tuning::kTalliesKept) periods_.pop();
}

void TallySender::itemize(PeerId peer, const wire::Itemize& itemize) {
  const auto period = std::ranges::find_if(periods_, [&](const Period& kept) {
    return static_cast<std::uint8_t>(kept.number) == itemize.number && kept.number > peers_[peer].itemized;
  });
  if (period == periods_.end()) return context_.links.send(peer, wire::ResyncHint{});
  peers_[peer].itemized = period->number;

  std::vector<bool> wanted(period->buckets);
  for (const std::uint16_t bucket : itemize.buckets) {
    if (bucket < wanted.size()) wanted[bucket] = true;
  }
  OfferDraft draft;
  const Position to = wanted.empty() ? period->from : period->to;
  scan(context_.pool, period->from, to, [&](Position position, const PoolEntry& entry) {
    if (entry.backlog || !wanted[bucket_of(entry.id, wanted.size())]) return true;
    if (draft.full()) context_.links.send(peer, draft.take(wire::Offer::Kind::kItemized));
    draft.add(context_, peer, position, entry);
    return true;
  });
  context_.links.send(peer, draft.take(wire::Offer::Kind::kItemized));
}

}  // namespace larkspur
