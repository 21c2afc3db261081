#include "relay/evidence/evidence_feed.hpp"

#include "larkspur/protocol/codec.hpp"

namespace larkspur {

void EvidenceFeed::receive(PeerId peer, const wire::GetDisputes& question) {
  Reader& reader = readers_[peer];
  context_.budgets.charge_waste(peer, wire::kFrameOverhead + 2);
  reader.wants_page |= !question.again;
  for (Progress& rank : reader.ranks) rank.wants_list |= question.again;
  if (owes(peer)) context_.links.wake(peer, Lane::kFresh);
}

void EvidenceFeed::receive(PeerId peer, const wire::GetEvidence& question) {
  Reader& reader = readers_[peer];
  reader.wanted.assign(question.wanted.rbegin(), question.wanted.rend());
  reader.free_asked = std::min(reader.free_pieces, reader.wanted.size());
  reader.free_pieces -= reader.free_asked;
  context_.budgets.charge_waste(
      peer, wire::kFrameOverhead + 2 + (reader.wanted.size() - reader.free_asked) * wire::kWantedSize);
  if (owes(peer)) context_.links.wake(peer, Lane::kFresh);
}

bool EvidenceFeed::owes_page(PeerId peer) const {
  const Reader& reader = readers_[peer];
  return reader.wants_page && std::ranges::any_of(reader.ranks, [&](const Progress& rank) {
           const bool lists = rank.wants_list || rank.listed < rank.list_end;
           return rank.cursor < log_.end() || (lists && context_.budgets.can_spare(peer, Flow::kGiven));
         });
}

bool EvidenceFeed::owes_evidence(PeerId peer) const {
  const Reader& reader = readers_[peer];
  if (reader.wanted.empty()) return false;
  if (reader.free_asked == 0) return context_.budgets.can_spare(peer, Flow::kGiven);
  return context_.settings.listens || !context_.budgets.spent(peer, Flow::kGiven);
}

bool EvidenceFeed::owes(PeerId peer) const {
  return (context_.links[peer].features & wire::kEvidence) != 0 && (owes_page(peer) || owes_evidence(peer));
}

void EvidenceFeed::review() {
  for (const PeerId peer : context_.links.all()) {
    if (owes(peer)) context_.links.wake(peer, Lane::kFresh);
  }
}

wire::Evidence EvidenceFeed::next_evidence(PeerId peer) {
  Reader& reader = readers_[peer];
  const auto [contest, against] = reader.wanted.back();
  reader.wanted.pop_back();
  auto [bytes, made_to_order] = log_.evidence(contest, against);
  wire::Evidence evidence{std::move(bytes)};
  if (made_to_order) {
    reader.free_asked = reader.free_pieces = 0;
    context_.budgets.charge(peer, Flow::kGiven,
                            std::max(tuning::kPriceOfRemadeEvidence, evidence.bytes.size()));
  } else if (reader.free_asked > 0) {
    --reader.free_asked;
    if (!context_.settings.listens) {
      context_.budgets.gave_first_copy(peer, wire::kFrameOverhead + evidence.bytes.size());
      context_.budgets.charge(peer, Flow::kGiven, wire::kFrameOverhead + evidence.bytes.size());
    }
  } else if (context_.settings.listens && !evidence.bytes.empty()) {
    context_.budgets.charge_copy(peer, Flow::kGiven, evidence.bytes.size());
  } else {
    context_.budgets.charge(peer, Flow::kGiven, wire::kFrameOverhead + evidence.bytes.size());
  }
  return evidence;
}

std::optional<wire::Message> EvidenceFeed::poll_transmit(PeerId peer) {
  if (owes_evidence(peer)) return next_evidence(peer);
  if (!owes_page(peer)) return std::nullopt;
  Reader& reader = readers_[peer];
  wire::Disputes page;
  for (const auto rank : {DisputeLog::kOnlyAsEvidence, DisputeLog::kBetweenEntries, DisputeLog::kNotUrgent,
                          DisputeLog::kTurnedAway}) {
    auto& [cursor, listed, list_end, wants_list] = reader.ranks[rank];
    // One that is under way is finished first, or a slow list would never reach its end.
    if (listed >= list_end && std::exchange(wants_list, false))
      std::tie(listed, list_end) = std::pair(1, cursor);
    const std::size_t before = page.disputes.size();
    cursor = log_.read(rank, cursor, log_.end(), page);
    const std::size_t with_fresh = page.disputes.size();
    reader.free_pieces = std::min(reader.free_pieces + with_fresh - before, tuning::kMostFreeOffers);
    if (context_.budgets.can_spare(peer, Flow::kGiven)) listed = log_.read(rank, listed, list_end, page);
    context_.budgets.charge(peer, Flow::kGiven, (page.disputes.size() - with_fresh) * wire::kDisputeSize);
  }
  if (page.disputes.empty()) return std::nullopt;
  reader.wants_page = false;
  return page;
}

}  // namespace larkspur
