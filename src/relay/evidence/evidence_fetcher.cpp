#include "relay/evidence/evidence_fetcher.hpp"

#include "larkspur/protocol/codec.hpp"

namespace larkspur {

EvidenceFetcher::EvidenceFetcher(Context context, const Chain& chain, Policy& policy, DisputeLog& log)
    : context_(context),
      chain_(chain),
      policy_(policy),
      log_(log),
      claims_(0, SaltedHasher{context.random.table_salt()}) {}

void EvidenceFetcher::disconnected(PeerId peer) {
  if (!sources_[peer]) return;
  for (const Asked& asked : sources_[peer]->asked) release(peer, asked.contest);
  std::erase(turns_, peer);
  sources_.reset(peer);
}

void EvidenceFetcher::release(PeerId peer, const wire::Contest& contest) {
  const auto claim = claims_.find(contest);
  if (claim != claims_.end() && claim->second.peer == peer) claims_.erase(claim);
}

EvidenceFetcher::Source& EvidenceFetcher::source_of(PeerId peer) {
  if (!sources_[peer]) {
    sources_[peer] = std::make_unique<Source>(Source{decltype(Source::awaited)(0, claims_.hash_function())});
    turns_.push_back(peer);
  }
  return *sources_[peer];
}

void EvidenceFetcher::enqueue(Source& source, Time due, Offer offer) {
  offer.urgent = log_.is_urgent(offer.dispute);
  (offer.urgent ? source.urgent_offers : source.other_offers).set(due, offer);
  ++source.queued;
}

void EvidenceFetcher::receive(Now now, PeerId peer, const wire::Disputes& page) {
  const std::size_t bytes = page.disputes.size() * wire::kDisputeSize;
  context_.budgets.charge(peer, Flow::kTaken, wire::kFrameOverhead + 2);
  Source& source = source_of(peer);
  if (!std::exchange(source.has_offered, true)) {
    // Or a stranger could have a free page with each new link.
    context_.budgets.charge(peer, Flow::kTaken, bytes, Drop::Why::kUnwanted);
    source.free_offers = std::ssize(page.disputes);
  }
  if (!std::exchange(source.page_is_due, false)) return context_.budgets.charge_waste(peer, bytes);
  if (source.free_offers < std::ssize(page.disputes) && context_.budgets.can_spare(peer, Flow::kTaken)) {
    context_.budgets.charge(peer, Flow::kTaken, bytes, Drop::Why::kUnwanted);
  } else {
    source.free_offers -= std::ssize(page.disputes);
  }
  for (const wire::Dispute& dispute : page.disputes) enqueue(source, now.time, {dispute});
  ask_for_evidence(now, peer);
  if (page.disputes.size() >= wire::kMaxWanted) ask_for_page(now.time, peer);
}

void EvidenceFetcher::consider(Now now, PeerId peer, Offer offer, wire::GetEvidence& request) {
  Source& source = *sources_[peer];
  const auto& [contest, until] = offer.dispute;
  if (!counts_as_rival(until, now.minute) || until <= log_.until(contest)) return;
  const DisputeLog::Held held = log_.look_at(contest);
  if (held.young) return enqueue(source, now.time + context_.settings.grace, offer);
  if (held.settled || until <= held.until) return;
  // It may also outlast the entry that we have, and be a rival to the next.
  if (!held.entry || held.until >= held.entry->expiry) {
    if (source.awaited.size() >= tuning::kMostAwaitedOffers) return void(source.needs_list = true);
    // A peer that lacks blocks may offer any date, and that must not take up a place for ever.
    source.awaited[contest] = std::min<Minute>(until, now.minute + tuning::kFurthestRival);
    return log_.await_entries(true);
  }

  const Duration timeout = context_.settings.request_timeout + context_.links.round_trip_to(peer);
  const auto [claim, is_new] = claims_.try_emplace(contest, Claim{now.time + timeout, peer});
  const bool may_wait = !offer.has_waited || context_.budgets.spent(peer, Flow::kTaken);
  if (!is_new && claim->second.until > now.time && may_wait)
    return enqueue(source, claim->second.until, {offer.dispute, true});
  claim->second = {now.time + timeout, peer};
  source.asked.push({contest, *held.entry, offer.urgent});
  request.wanted.push_back({contest, entry_at(context_.pool, held.entry->position).id});
}

void EvidenceFetcher::ask_for_evidence(Now now, PeerId peer) {
  Source& source = *sources_[peer];
  if (!source.asked.empty() || source.queued == 0) return;
  const bool only_urgent = checks_.exceeds(now.time, tuning::kReviewInterval);
  if (urgent_news_.exceeds(now.time, tuning::kReviewInterval)) return flow_.checks_ran_out(now.time);
  if (only_urgent && source.checks_in_vain.exceeds(now.time, tuning::kUsualSpread)) return;
  wire::GetEvidence request;
  for (std::size_t turn = 0; turn < 2 * wire::kMaxDisputes && request.wanted.size() < wire::kMaxWanted;
       ++turn) {
    auto offer = source.urgent_offers.poll(now.time);
    if (!offer && !only_urgent) offer = source.other_offers.poll(now.time);
    if (!offer) break;
    --source.queued;
    consider(now, peer, *offer, request);
  }
  if (!request.wanted.empty()) context_.links.send(peer, std::move(request));
}

void EvidenceFetcher::ask_for_page(Time now, PeerId peer) {
  Source& source = *sources_[peer];
  const bool can_pay = context_.budgets.can_spare(peer, Flow::kTaken);
  if (source.needs_list && can_pay && now >= source.listed_at + tuning::kUsualSpread) {
    source.needs_list = false;
    source.listed_at = now;
    context_.links.send(peer, wire::GetDisputes{.again = true});
  }
  if (source.page_is_due || source.queued > 2 * wire::kMaxDisputes || (source.free_offers <= 0 && !can_pay))
    return;
  source.page_is_due = true;
  context_.links.send(peer, wire::GetDisputes{});
}

bool EvidenceFetcher::take(Now now, PeerId peer, const Asked& asked, Bytes evidence) {
  if (evidence.empty() || log_.until(asked.contest) >= asked.entry.expiry) return false;
  const auto held = context_.pool.body(asked.entry.position);
  if (!held) return false;
  checks_.spend(now.time, tuning::kTimeOfEvidence);
  const std::optional<Minute> expiry = chain_.rival_in(evidence, *held);
  if (!expiry) {
    context_.links.schedule_disconnect(peer, Drop::Why::kMisbehaved);
    return false;
  }
  const Minute until = std::min(*expiry, asked.entry.expiry);
  const bool is_news = until > log_.until(asked.contest) && counts_as_rival(until, now.minute);
  if (is_news && log_.is_urgent({asked.contest, until})) {
    urgent_news_.spend(now.time, tuning::kTimeOfEvidence);
    flow_.news_came(now.time, wire::kFrameOverhead + 1 + evidence.size());
  } else if (asked.urgent) {
    sources_[peer]->checks_in_vain.spend(now.time, std::int64_t{tuning::kAllLinks} * tuning::kTimeOfEvidence);
  }
  if (!is_news) return false;
  policy_.set_time(now);
  policy_.disputed({asked.contest, until});
  log_.proven(asked.contest, asked.entry, std::move(evidence), until);
  return true;
}

void EvidenceFetcher::receive(Now now, PeerId peer, wire::Evidence&& evidence) {
  const std::size_t bytes = wire::kFrameOverhead + 1 + evidence.bytes.size();
  const auto asked = sources_[peer] ? sources_[peer]->asked.pop() : std::nullopt;
  if (!asked) return context_.budgets.charge_waste(peer, bytes);
  release(peer, asked->contest);
  if (take(now, peer, *asked, std::move(evidence.bytes))) {
    context_.budgets.waive(peer, wire::kWantedSize);
  } else {
    context_.budgets.charge(peer, Flow::kTaken, bytes, Drop::Why::kUnwanted);
  }
  ask_for_evidence(now, peer);
}

void EvidenceFetcher::start_over() {
  for (const PeerId peer : turns_) sources_[peer]->needs_list = true;
}

void EvidenceFetcher::review(Now now, std::span<const wire::Contest> opened) {
  const Minute before = std::exchange(minute_, now.minute);
  if (now.minute < before) start_over();
  const auto earned = static_cast<std::int64_t>(log_.end() - std::exchange(log_end_, log_.end())) +
                      (context_.settings.listens ? tuning::kPublicFreeOffers : tuning::kHomeFreeOffers);
  if (!turns_.empty()) std::ranges::rotate(turns_, turns_.begin() + 1);
  bool any_awaited = false;
  for (const PeerId peer : turns_) {
    Source& source = *sources_[peer];
    source.free_offers = std::min<std::int64_t>(source.free_offers + earned, tuning::kMostFreeOffers);
    if (now.minute != before)
      erase_if(source.awaited, [&](const auto& each) { return !counts_as_rival(each.second, now.minute); });
    for (const wire::Contest& contest : source.awaited.empty() ? opened.first(0) : opened) {
      const auto found = source.awaited.find(contest);
      if (found == source.awaited.end()) continue;
      enqueue(source, now.time, {{contest, found->second}});
      source.awaited.erase(found);
    }
    ask_for_evidence(now, peer);
    ask_for_page(now.time, peer);
    any_awaited |= !source.awaited.empty();
  }
  log_.await_entries(any_awaited);
}

}  // namespace larkspur
