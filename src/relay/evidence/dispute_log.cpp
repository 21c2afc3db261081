#include "relay/evidence/dispute_log.hpp"

#include "larkspur/chain.hpp"

namespace larkspur {

DisputeLog::DisputeLog(Context context, const Chain& chain, const std::unique_ptr<Policy>& policy)
    : context_(context),
      chain_(chain),
      policy_(policy),
      disputes_(0, SaltedHasher{context.random.table_salt()}),
      lowest_(0, disputes_.hash_function()),
      loose_(0, disputes_.hash_function()),
      turned_away_(chain, disputes_.hash_function()),
      made_(0, disputes_.hash_function()) {}

void DisputeLog::contested(const Header& header) {
  if (in_use()) unstamped_.push_back({.contest = wire::contest_of(header), .contested = true});
}

void DisputeLog::reopened(Position position) {
  const auto raw = in_use() ? context_.pool.body(position) : std::nullopt;
  if (!raw) return;
  context_.pool.conflicts(raw->header()).empty() ? opened(raw->header()) : contested(raw->header());
}

void DisputeLog::heard(const RawTx& rival) {
  if (!in_use()) return;
  const wire::Contest contest = wire::contest_of(rival.header());
  if (until(contest) >= rival.header().expiry) return;
  const auto [kept, is_new] = loose_.try_emplace(contest, rival);
  if (kept->second.header().expiry < rival.header().expiry) kept->second = rival;
  if (look_at(contest).young) contested(rival.header());
  if (!is_new || !loose_.contains(contest)) return;
  loose_order_.push(contest);
  if (loose_order_.size() > tuning::kMostLooseRivals) loose_.erase(*loose_order_.pop());
}

TurnedAway::News DisputeLog::keep_turned_away(const RawTx& spend) {
  const TurnedAway::News news = turned_away_.keep(spend, end_);
  if (news == TurnedAway::News::kDispute) {
    ++end_;
    release_at_ = kLongAgo;
  }
  return news;
}

bool DisputeLog::turned_away(const RawTx& spend) {
  if (!in_use()) return true;
  if (!context_.pool.conflicts(spend.header()).empty()) contested(spend.header());
  return keep_turned_away(spend) != TurnedAway::News::kForgery;
}

void DisputeLog::proven(const wire::Contest& contest, Entry entry, Bytes evidence, Minute expiry) {
  improve(contest, entry, std::move(evidence), expiry);
}

DisputeLog::Held DisputeLog::look_at(const wire::Contest& contest) {
  Held held;
  std::vector<Entry> open;
  for (const Position position :
       context_.pool.conflicts({.sender = contest.sender, .conflict_key = contest.conflict_key})) {
    const PoolEntry entry = entry_at(context_.pool, position);
    held.settled |= is_settled(entry.fate);
    if (entry.fate != Fate::kOpen) continue;
    position < ripe_end_ ? open.push_back({position, entry.expiry}) : void(held.young = true);
  }
  if (open.empty()) return held;
  std::ranges::stable_sort(open, std::greater(), &Entry::expiry);
  held.entry = open[0];
  if (open.size() > 1) improve(contest, open[0], open[1].position, open[1].expiry);
  if (const auto loose = loose_.find(contest); loose != loose_.end()) {
    const RawTx& rival = loose->second;
    if (rival.id().fingerprint() != entry_at(context_.pool, open[0].position).id)
      improve(contest, open[0], rival, rival.header().expiry);
    loose_.erase(loose);
  }
  held.until = until(contest);
  return held;
}

Minute DisputeLog::until(const wire::Contest& contest) const {
  const auto found = disputes_.find(contest);
  if (found == disputes_.end() || !stands(found->second)) return 0;
  const Dispute& dispute = found->second;
  // There is room for its rival now, so that is wanted again.
  const bool lacks_rival =
      dispute.rank == kNotUrgent && std::holds_alternative<std::monostate>(dispute.rival);
  return lacks_rival && is_urgent({contest, dispute.until}) ? 0 : dispute.until;
}

bool DisputeLog::is_urgent(const wire::Dispute& dispute) const {
  const auto lowest = lowest_.find(dispute.contest.sender);
  return dispute.until >= minute_ &&
         (lowest == lowest_.end() || dispute.contest.conflict_key <= lowest->second) &&
         policy_->may_be_covered(dispute.contest);
}

std::size_t DisputeLog::size_of(const Rival& rival) {
  if (const auto* body = std::get_if<RawTx>(&rival)) return body->size();
  const auto* evidence = std::get_if<Bytes>(&rival);
  return evidence != nullptr ? evidence->size() : 0;
}

void DisputeLog::improve(const wire::Contest& contest, Entry entry, Rival rival, Minute expiry) {
  const Minute lasts = std::min(entry.expiry, expiry);
  if (lasts <= until(contest) || !counts_as_rival(lasts, minute_)) return;
  Dispute& dispute = disputes_[contest];
  // Peers that came while it was of no use have had no answer.
  if (!stands(dispute) || std::holds_alternative<std::monostate>(dispute.rival)) dispute.told = 0;
  bytes_ -= size_of(dispute.rival);
  const std::size_t most = room() + (is_urgent({contest, lasts}) ? tuning::kLeastRoomForRivals : 0);
  dispute.rival = bytes_ + size_of(rival) <= most ? std::move(rival) : Rival{};
  bytes_ += size_of(dispute.rival);
  dispute.entry = entry.position;
  dispute.until = lasts;
  dispute.pieces_made = 0;
  publish_if_due(contest, dispute);
}

void DisputeLog::publish_if_due(const wire::Contest& contest, Dispute& dispute) {
  if (dispute.until >= minute_) {
    std::uint64_t& lowest = lowest_.try_emplace(contest.sender, contest.conflict_key).first->second;
    lowest = std::min(lowest, contest.conflict_key);
  }
  const bool urgent = is_urgent({contest, dispute.until});
  const bool is_longer = dispute.told < dispute.until && dispute.told <= minute_ + tuning::kEvidenceLead;
  if (!is_longer && urgent == (dispute.rank != kNotUrgent)) return;
  const bool pooled = std::holds_alternative<Position>(dispute.rival);
  dispute.told = dispute.until;
  log_[dispute.rank].erase(std::exchange(dispute.place, end_++));
  dispute.rank = !urgent ? kNotUrgent : pooled ? kBetweenEntries : kOnlyAsEvidence;
  log_[dispute.rank].emplace_hint(log_[dispute.rank].end(), dispute.place, contest);
  if (!pooled) release_at_ = kLongAgo;
}

bool DisputeLog::stands(const Dispute& dispute) const {
  const auto unsettled = [&](Position position) {
    const PoolEntry entry = entry_at(context_.pool, position);
    return entry.present && !is_settled(entry.fate);
  };
  const auto* pooled = std::get_if<Position>(&dispute.rival);
  return counts_as_rival(dispute.until, minute_) && unsettled(dispute.entry) &&
         (pooled == nullptr || unsettled(*pooled));
}

void DisputeLog::look_again(wire::Contest contest) {
  const Minute lasts = until(contest);
  if (const auto lowest = lowest_.find(contest.sender);
      lasts < minute_ && lowest != lowest_.end() && lowest->second == contest.conflict_key)
    lowest_.erase(lowest);
  Dispute& dispute = disputes_.at(contest);
  if (lasts != 0) return publish_if_due(contest, dispute);
  bytes_ -= size_of(dispute.rival);
  log_[dispute.rank].erase(dispute.place);
  disputes_.erase(contest);
}

void DisputeLog::sweep(std::size_t share) {
  for (std::size_t rank = 0; rank < kRanks; ++rank) {
    for (std::size_t count = disputes_.size() / share + 1; count > 0; --count) {
      const auto line = log_[rank].upper_bound(swept_[rank]);
      swept_[rank] = line == log_[rank].end() ? 0 : line->first;
      if (line == log_[rank].end()) break;
      look_again(line->second);
    }
  }
}

std::vector<wire::Contest> DisputeLog::review(Now now) {
  // The policy has forgotten what seemed to have expired, so that must be fetched again.
  if (now.minute < minute_) {
    swept_ = {};
    sweep(1);
  }
  minute_ = now.minute;
  ripe_end_ = context_.arrivals.end_at(now.time - context_.settings.grace);
  for (Ripening& each : unstamped_) ripening_.push({now.time, each.contest, each.contested});
  unstamped_.clear();
  std::vector<wire::Contest> ripe;
  for (std::size_t looks = 0; !ripening_.empty() && looks < tuning::kContestsAtOnce;) {
    if (ripening_.front().at > now.time - context_.settings.grace) break;
    const auto [at, contest, contested] = *ripening_.pop();
    ripe.push_back(contest);
    if (!contested && !loose_.contains(contest) && !turned_away_.has(contest)) continue;
    // By a wrong clock, a spend may be no rival to an entry either.
    if (const auto entry = look_at(contest).entry; entry && turned_away_.has(contest)) {
      if (const auto raw = context_.pool.body(entry->position)) keep_turned_away(*raw);
    }
    ++looks;
  }
  while (!loose_order_.empty()) {
    const auto oldest = loose_.find(loose_order_.front());
    if (oldest != loose_.end() && counts_as_rival(oldest->second.header().expiry, minute_)) break;
    loose_.erase(*loose_order_.pop());
  }
  sweep(tuning::kUsualSpread / tuning::kReviewInterval);
  if (released_ < end_ && now.time >= release_at_) {
    released_ = end_;
    release_at_ = now.time + context_.settings.tally_period;
  }
  return ripe;
}

DisputeLog::Piece DisputeLog::piece_of(Dispute& dispute, Fingerprint id,
                                       const std::function<std::optional<RawTx>()>& body) {
  if (const auto made = made_.find(id); made != made_.end()) return {made->second};
  const auto raw = body();
  if (!raw) return {};
  Piece piece{chain_.evidence_of(*raw), /*made_to_order=*/dispute.pieces_made == 2};
  // Or whoever asks for old pieces could push out the new ones.
  if (piece.made_to_order) return piece;
  ++dispute.pieces_made;
  made_bytes_ += made_.emplace(id, piece.bytes).first->second.size();
  made_order_.push(id);
  while (made_bytes_ > tuning::kMostEvidenceKept) {
    const auto oldest = made_.find(*made_order_.pop());
    made_bytes_ -= oldest->second.size();
    made_.erase(oldest);
  }
  return piece;
}

DisputeLog::Piece DisputeLog::evidence(const wire::Contest& contest, Fingerprint against) {
  if (turned_away_.until(contest) > until(contest))
    return {chain_.evidence_of(turned_away_.rival_to(contest, against)), /*made_to_order=*/true};
  if (until(contest) == 0) {
    const std::optional<Entry> entry = look_at(contest).entry;
    const bool is_rival = entry && entry_at(context_.pool, entry->position).id != against;
    const auto raw = is_rival ? context_.pool.body(entry->position) : std::nullopt;
    return raw ? Piece{chain_.evidence_of(*raw), /*made_to_order=*/true} : Piece{};
  }
  Dispute& dispute = disputes_.at(contest);
  const auto of_entry = [&](Position position) {
    const PoolEntry entry = entry_at(context_.pool, position);
    return entry.present ? piece_of(dispute, entry.id, [&] { return context_.pool.body(position); })
                         : Piece{};
  };
  const PoolEntry held = entry_at(context_.pool, dispute.entry);
  if (!held.present) return {};
  if (held.id != against) return of_entry(dispute.entry);
  if (const auto* position = std::get_if<Position>(&dispute.rival)) return of_entry(*position);
  if (const auto* body = std::get_if<RawTx>(&dispute.rival))
    return piece_of(dispute, body->id().fingerprint(), [&] { return *body; });
  const auto* evidence = std::get_if<Bytes>(&dispute.rival);
  return evidence != nullptr ? Piece{*evidence} : Piece{};
}

bool DisputeLog::has_evidence_against(const RawTx& spend) const {
  const wire::Contest contest = wire::contest_of(spend.header());
  const auto* evidence = until(contest) != 0 ? std::get_if<Bytes>(&disputes_.at(contest).rival) : nullptr;
  return evidence != nullptr && chain_.rival_in(*evidence, spend);
}

std::uint64_t DisputeLog::read(Rank rank, std::uint64_t from, std::uint64_t to, wire::Disputes& page) const {
  if (rank == kTurnedAway) return turned_away_.read(from, to, page);
  const std::size_t most = rank == kNotUrgent ? wire::kMaxWanted : wire::kMaxDisputes;
  for (auto line = log_[rank].lower_bound(from); line != log_[rank].end() && line->first < to; ++line) {
    if (page.disputes.size() >= most) return line->first;
    const Dispute& dispute = disputes_.at(line->second);
    if (stands(dispute) && !std::holds_alternative<std::monostate>(dispute.rival))
      page.disputes.push_back({line->second, dispute.until});
  }
  return to;
}

}  // namespace larkspur
