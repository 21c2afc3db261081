#include "relay/tallies/tally_checker.hpp"

#include "relay/tallies/tally.hpp"

namespace larkspur {

void TallyChecker::connected(PeerId peer) {
  Peer& state = peers_.reset(peer);
  state.checked = state.checking = context_.pool.end();
  state.accounted.forget_before(state.checked);
}

void TallyChecker::mark(Time now, Position end) {
  next_mark_at_ = now + tuning::kTimerStep;
  marks_.push({now, end});
  while (now - marks_.front().time > 4 * context_.settings.grace) marks_.pop();
}

Position TallyChecker::end_at(Time time) const {
  const auto mark = std::ranges::lower_bound(marks_, time - tuning::kTimerStep, {}, &Mark::time);
  return mark == marks_.end() ? context_.pool.end() : mark->end;
}

void TallyChecker::received(Time now, PeerId peer, wire::Tally&& tally) {
  Peer& state = peers_[peer];
  if (state.waiting >= tuning::kTalliesKept) return;
  if (tally.buckets.empty() && state.checked == context_.pool.end()) return;
  ++state.waiting;
  waiting_.push({now, peer, context_.links[peer].our_salt, std::move(tally)});
  deadline_ = waiting_.front().arrived_at + context_.settings.grace;
}

std::vector<std::uint16_t> TallyChecker::explain(Peer& state, const wire::Tally& tally,
                                                 Position sure_before) const {
  struct Bucket {
    std::uint64_t sum;
    std::size_t unknowns;
    std::array<std::uint64_t, tuning::kMostUnknowns + 1> hashes;
    std::array<std::uint32_t, tuning::kMostUnknowns + 1> offsets;
  };
  const std::size_t count = tally.buckets.size();
  const auto buckets = std::make_unique_for_overwrite<Bucket[]>(count);
  for (std::size_t index = 0; index < count; ++index) {
    buckets[index].sum = tally.buckets[index];
    buckets[index].unknowns = 0;
  }
  const Position base = state.checked;
  scan(context_.pool, base, context_.pool.end(), [&](Position position, const PoolEntry& entry) {
    if (entry.backlog || state.accounted.contains(position)) return true;
    const auto offset = static_cast<std::uint32_t>(position - base);
    const std::uint64_t hash = salted_hash(entry.id, tally.salt);
    Bucket& bucket = buckets[bucket_of(entry.id, count)];
    if (position < sure_before) {
      bucket.sum ^= hash;
    } else if (bucket.unknowns <= tuning::kMostUnknowns) {
      bucket.hashes[bucket.unknowns] = hash;
      bucket.offsets[bucket.unknowns++] = offset;
    }
    return true;
  });

  std::vector<std::uint16_t> failed;
  for (std::size_t index = 0; index < count; ++index) {
    Bucket& bucket = buckets[index];
    const auto solution = solve_xor({bucket.hashes.data(), bucket.unknowns}, bucket.sum);
    if (!solution) failed.push_back(static_cast<std::uint16_t>(index));
    for (std::uint64_t bits = solution.value_or(0); bits != 0; bits &= bits - 1) {
      state.accounted.insert(base + bucket.offsets[std::countr_zero(bits)]);
    }
  }
  if (failed.empty()) return failed;  // the sure ones are settled, and so need no record
  scan(context_.pool, base, sure_before, [&](Position position, const PoolEntry& entry) {
    if (!entry.backlog && !std::ranges::binary_search(failed, bucket_of(entry.id, count)))
      state.accounted.insert(position);
    return true;
  });
  return failed;
}

void TallyChecker::check(Time now, const Waiting& waiting) {
  const PeerId peer = waiting.peer;
  Peer& state = peers_[peer];
  --state.waiting;
  offer_unaccounted(peer);  // in case it never itemized its last tally
  state.checking = std::max(state.checked, end_at(waiting.arrived_at - context_.settings.grace));
  std::vector<std::uint16_t> failed;
  if (!waiting.tally.buckets.empty()) failed = explain(state, waiting.tally, state.checking);
  if (failed.empty()) {
    if (waiting.tally.buckets.empty()) offer_unaccounted(peer);
    state.checked = state.checking;
    state.accounted.forget_before(state.checked);
    return;
  }
  state.asked_at = now;
  context_.links.send(peer, wire::Itemize{waiting.tally.number, std::move(failed)});
}

bool TallyChecker::itemized(Time now, PeerId peer, const wire::Offer& offer) {
  Peer& state = peers_[peer];
  if (now - state.asked_at > tuning::kDeadAfter) return false;
  // Should a short id collide here, the offer's checksum fails, and the fetcher then names our entry.
  for (const ShortId id : offer.short_ids) {
    if (const auto match = context_.pool.find(id)) state.accounted.insert(match->position);
  }
  for (const TxId& id : offer.ids) {
    if (const auto position = context_.pool.find(id)) state.accounted.insert(*position);
  }
  if (offer.short_ids.size() < wire::kMaxShortIds && offer.ids.size() < wire::kMaxFullIds)
    offer_unaccounted(peer);
  return true;
}

void TallyChecker::offer_unaccounted(PeerId peer) {
  Peer& state = peers_[peer];
  OfferDraft draft;
  const Position reached = behind_ ? state.checked
                                   : scan(context_.pool, state.checked, state.checking,
                                          [&](Position position, const PoolEntry& entry) {
                                            if (!entry.backlog && !state.accounted.contains(position))
                                              draft.add(context_, peer, position, entry);
                                            return !draft.full();
                                          });
  if (!draft.empty()) context_.links.send(peer, draft.take(wire::Offer::Kind::kFresh));
  if (reached < state.checking) resync_hints_.owe(peer);
  state.checked = state.checking;
  state.accounted.forget_before(state.checked);
}

void TallyChecker::tick(Time now) {
  while (deadline_ <= now) {
    const Waiting waiting = *waiting_.pop();
    deadline_ = waiting_.empty() ? kNever : waiting_.front().arrived_at + context_.settings.grace;
    if (context_.links[waiting.peer].our_salt == waiting.link) check(now, waiting);
  }
}

}  // namespace larkspur
