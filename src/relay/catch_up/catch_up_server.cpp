#include "relay/catch_up/catch_up_server.hpp"

namespace larkspur {

void CatchUpServer::reset(PeerId peer) {
  clients_.reset(peer);
  std::erase(queue_, peer);
}

void CatchUpServer::send_summary(Time now, PeerId peer) {
  Client& client = clients_[peer];
  client.summary_requests.spend(now, tuning::kGetSummaryCost);
  if (client.summary_requests.exceeds(now, tuning::kGetSummaryBurst * tuning::kGetSummaryCost))
    return context_.links.schedule_disconnect(peer, Drop::Why::kMisbehaved);
  client.summary_sent = true;
  client.waiting = client.paging = client.page_due = false;
  context_.links.send(peer, summary_.summary());
}

void CatchUpServer::digests(Time now, PeerId peer, wire::Digests&& digests) {
  Client& client = clients_[peer];
  if (!std::exchange(client.summary_sent, false)) return;
  std::ranges::sort(digests.rows, {}, &wire::Digests::Row::expiry);
  client.differences = std::move(digests);
  const bool repeat = std::exchange(client.served_before, true);
  const bool outbound = context_.links[peer].direction == Direction::kOutbound;
  if (outbound || (!repeat && budget_.welcomes_newcomer(now))) return begin(peer);
  client.waiting = true;
  if (std::ranges::count(queue_, peer) == 0) queue_.push_back(peer);
  review(now);
}

void CatchUpServer::review(Time now) {
  for (; !queue_.empty() && budget_.allows(now); queue_.erase(queue_.begin())) {
    Client& client = clients_[queue_.front()];
    if (!std::exchange(client.waiting, false)) continue;
    begin(queue_.front());
    budget_.charge(now, 2 * (client.end - client.cursor));
  }
}

void CatchUpServer::begin(PeerId peer) {
  Client& client = clients_[peer];
  client.cursor = client.folded = summary_.first_position(client.differences);
  client.end = context_.pool.end();
  client.newest_sent = false;
  client.paging = true;
  next_page(peer);
}

void CatchUpServer::next_page(PeerId peer) {
  Client& client = clients_[peer];
  client.page_due = client.paging;
  context_.links.wake(peer, Lane::kBacklog);
}

std::optional<wire::Message> CatchUpServer::poll_page(PeerId peer) {
  Client& client = clients_[peer];
  if (!std::exchange(client.page_due, false)) return std::nullopt;
  const auto part_from = [&](Position from) {
    return std::min(client.end, from + context_.settings.scanned_at_once);
  };
  client.folded = summary_.fold_into(client.differences, context_.links[peer].their_salt, client.folded,
                                     part_from(client.folded));
  if (client.folded < client.end) return wire::Offer{wire::Offer::Kind::kPage};
  OfferDraft draft;
  const auto consider = [&](Position position, const PoolEntry& entry) {
    const std::uint32_t* difference = PoolSummary::bucket(client.differences, entry);
    if (difference == nullptr || *difference == 0) return true;
    draft.add(context_, peer, position, entry);
    return !draft.full();
  };
  if (!std::exchange(client.newest_sent, true) && client.end - client.cursor > tuning::kNewestFirst) {
    // If their full ids don't fit a page, they are named again in their turn.
    if (scan(context_.pool, client.end - tuning::kNewestFirst, client.end, consider) == client.end)
      client.end -= tuning::kNewestFirst;
  }
  if (draft.empty()) client.cursor = scan(context_.pool, client.cursor, part_from(client.cursor), consider);
  client.paging = client.cursor < client.end;
  if (!client.paging) client.differences = {};
  return draft.take(client.paging ? wire::Offer::Kind::kPage : wire::Offer::Kind::kLastPage);
}

}  // namespace larkspur
