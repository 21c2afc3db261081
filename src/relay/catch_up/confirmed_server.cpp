#include "relay/catch_up/confirmed_server.hpp"

#include "relay/links/body_batch.hpp"

namespace larkspur {

void ConfirmedServer::request(PeerId peer, wire::GetConfirmed&& request) {
  Client& client = clients_[peer];
  const std::uint64_t most_served = 2 * (context_.pool.end() - client.first) + wire::kMaxConfirmedIds;
  if (client.request || client.served > most_served)
    return context_.links.schedule_disconnect(peer, Drop::Why::kMisbehaved);
  client.request = std::move(request);
  context_.links.wake(peer, Lane::kBacklog);
}

std::optional<wire::Message> ConfirmedServer::poll_answer(PeerId peer) {
  Client& client = clients_[peer];
  if (!client.request) return std::nullopt;
  const Pool& pool = context_.pool;
  std::vector<std::uint64_t>& prefixes = client.request->prefixes;
  wire::Confirmed answer;
  for (std::size_t bytes = 0; bytes < tuning::kBodyBatchBytes && !prefixes.empty(); prefixes.pop_back()) {
    std::size_t matches = 0;
    for (const Position position : pool.find_all(Fingerprint{.low = prefixes.back()}.short_id())) {
      auto body = entry_at(pool, position).id.low == prefixes.back() ? pool.body(position) : std::nullopt;
      if (!body || ++matches > wire::kMaxPrefixMatches) continue;
      bytes += body->size();
      answer.transactions.push_back(std::move(*body));
    }
  }
  client.served += answer.transactions.size();
  answer.last = prefixes.empty();
  if (answer.last) client.request.reset();
  return answer;
}

void ConfirmedServer::review(Time now) {
  if (!gained_ || now - told_at_ < tuning::kBetweenCatchUps) return;
  gained_ = false;
  told_at_ = now;
  for (const PeerId peer : context_.links.all()) context_.links.send(peer, wire::MoreConfirmed{});
}

}  // namespace larkspur
