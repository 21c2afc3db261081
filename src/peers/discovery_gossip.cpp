// What nodes say to find each other. discovery.cpp has how their links come and go.
#include "peers/discovery.hpp"
#include "peers/network_group.hpp"

namespace larkspur {
namespace {

using Purpose = wire::Introduce::Purpose;
using Kind = wire::Addresses::Kind;

// For a newcomer that is turned away, and for a group that has used up its budget.
constexpr std::size_t kShortAnswer = 32;
// In a network this small, every new public node matters to everybody, and is passed on at once.
constexpr std::size_t kSmallNetwork = 32;

}  // namespace

void Discovery::introduce(PeerId peer) {
  const LinkInfo& link = at(peer).link;
  wire::Introduce introduction = scout_.reached(*link.ticket, link.remote);
  if (own_) introduction.listens_at = may_share(*own_, link.remote) ? *own_ : NetAddress{.port = own_->port};
  at(peer).wanted = introduction.wanted;
  send(peer, introduction);
}

void Discovery::answer(Now now, PeerId peer, const wire::Introduce& introduction) {
  const NetAddress asker = at(peer).link.remote;
  Kind kind = Kind::kGoodbye;
  if (introduction.purpose != Purpose::kVisit &&
      admit(now, peer, introduction.purpose == Purpose::kLinkUrgently)) {
    kind = Kind::kWelcome;
    at(peer).news_left = wire::kMaxNews;
  } else {
    at(peer).stage = Stage::kLeaving;
  }

  Allowance& budget = answer_budgets_[book().rank_of({asker.ip, 1}) % answer_budgets_.size()];
  const bool turned_away = kind == Kind::kGoodbye && introduction.purpose != Purpose::kVisit;
  const bool in_full = !turned_away && budget.ready_at() <= now.time;
  const std::size_t count =
      std::min<std::size_t>(introduction.wanted, in_full ? wire::kMaxAddresses : kShortAnswer);
  wire::Addresses addresses{kind, book().sample(count, asker, random_)};
  if (in_full) budget.spend(now.time, addresses.addresses.size());
  send(peer, std::move(addresses));
  if (options_.discovers && introduction.listens_at.port != 0) {
    scout_.hear_caller(now.time, asker, introduction.listens_at);
  }
}

bool Discovery::admit(Now now, PeerId peer, bool urgent) {
  if (oldest_at_limit(at(peer).link.remote, Place::kSlot)) return false;
  const NetAddress group = caller_group(at(peer).link.remote);
  // Not the book's ranks, or evictions would show which groups we prefer to dial.
  at(peer).rank = random_.about(std::bit_cast<Fingerprint>(group.ip), 0).bits();
  const bool has_turn = urgent && urgent_evictions_.ready_at() <= now.time;
  at(peer).came_on_a_turn = has_turn;
  if (tenants_ >= options_.max_inbound) {
    std::vector<Tenant> tenants;
    for (std::size_t index = 0; index < peers_.size(); ++index) {
      const Peer& other = peers_[index];
      if (!other.tenant) continue;
      tenants.push_back({static_cast<PeerId>(index), caller_group(other.link.remote), other.since, other.idle,
                         other.rank, other.came_on_a_turn});
    }
    const auto evicted =
        choose_eviction(now.time, std::move(tenants), {group, at(peer).rank, urgent, has_turn});
    if (!evicted) return false;
    if (has_turn) urgent_evictions_.spend(now.time);
    drop(now, *evicted, Drop::Why::kUnwanted);
  }
  ++tenants_;
  at(peer).tenant = true;
  start_relaying(now, peer);
  return true;
}

void Discovery::take_answer(Now now, PeerId peer, const wire::Addresses& answer) {
  if (answer.kind == Kind::kNews || answer.addresses.size() > at(peer).wanted) {
    return drop(now, peer, Drop::Why::kMisbehaved);
  }
  const Scout::Outcome outcome = scout_.answered(now.time, *at(peer).link.ticket, answer);
  if (outcome.new_contact) spread_news(at(peer).link.remote);
  const auto dismiss = [&](PeerId done) {
    at(done).link.ticket.reset();  // the scout knows already
    drop(now, done, Drop::Why::kUnwanted);
  };
  if (!outcome.linked) return dismiss(peer);
  at(peer).news_left = wire::kMaxNews;
  start_relaying(now, peer);
  if (!outcome.displaced) return;
  const auto displaced =
      std::ranges::find(peers_, outcome.displaced, [](const Peer& p) { return p.link.ticket; });
  dismiss(static_cast<PeerId>(displaced - peers_.begin()));
}

void Discovery::take_news(Now now, PeerId peer, const wire::Addresses& news) {
  Peer& teller = at(peer);
  if (!teller.link.ticket || news.kind != Kind::kNews || news.addresses.empty() ||
      news.addresses.size() > teller.news_left) {
    return drop(now, peer, Drop::Why::kMisbehaved);
  }
  teller.news_left -= news.addresses.size();
  scout_.hear(now.time, teller.link.remote, news.addresses);
}

void Discovery::spread_news(const NetAddress& address) {
  if (book().contacts().size() > kSmallNetwork) return;
  for (std::size_t index = 0; index < peers_.size(); ++index) {
    Peer& peer = peers_[index];
    if (!peer.tenant || peer.news_left == 0 || !may_share(address, peer.link.remote)) continue;
    --peer.news_left;
    send(static_cast<PeerId>(index), wire::Addresses{Kind::kNews, {address}});
  }
}

}  // namespace larkspur
