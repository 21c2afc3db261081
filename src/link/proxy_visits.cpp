#include "link/proxy_visits.hpp"

namespace larkspur {
namespace {

// The longest answer is 9 KiB. A far end that could send more could load the node's line or its thread, and
// watch from a direct link whose answers slow down.
constexpr std::uint64_t kMostReceived = 12 << 10;
static_assert(kMostReceived > wire::kMaxAddresses * sizeof(NetAddress) + 1024);

}  // namespace

ProxyVisits::ProxyVisits(boost::asio::io_context& io, const Chain& chain,
                         const std::optional<Tcp::endpoint>& proxy, std::vector<Address> seeds, Ended ended,
                         GatewayFound gateway)
    : io_(io),
      context_{.owner = *this, .chain = chain, .proxy = proxy},
      seeds_(std::move(seeds)),
      ended_(std::move(ended)),
      gateway_(std::move(gateway)),
      alarm_(io, [this] { end_overdue(); }) {}

ProxyVisits::~ProxyVisits() {
  for (const auto& [id, visit] : visits_) visit->close();
}

void ProxyVisits::start(ProxyVisit visit, Duration timeout) {
  const auto* seed = std::get_if<SeedIndex>(&visit.to);
  const Address address = seed != nullptr ? seeds_.at(static_cast<std::size_t>(*seed))
                                          : Address::of(std::get<NetAddress>(visit.to));
  const auto link = std::make_shared<Visit>(context_, Tcp::socket(io_));
  link->plan = std::move(visit);
  link->ends_at = monotonic_time() + timeout;
  visits_.emplace(link->plan.id, link);
  alarm_.ring_by(link->ends_at);
  context_.proxy ? link->dial_through_proxy(address, link->plan.circuit) : link->dial(address, 0, timeout);
  const auto asks_for_addresses = [](const wire::Message& each) {
    const auto* introduction = std::get_if<wire::Introduce>(&each);
    return introduction != nullptr && introduction->wanted > 0;
  };
  if (std::ranges::none_of(link->plan.messages, asks_for_addresses)) link->unpin();
}

void ProxyVisits::ban(const BannedRanges& ranges) {
  context_.banned = ranges;
  for (const auto& [id, visit] : std::map(visits_)) {
    if (visit->is_banned()) failed(*visit, CloseReason::kBanned);
  }
}

void ProxyVisits::writable(PeerSocket& link) {
  auto& visit = static_cast<Visit&>(link);
  const auto next = [&]() -> std::optional<wire::Message> {
    if (visit.sent == visit.plan.messages.size()) return std::nullopt;
    return std::move(visit.plan.messages[visit.sent++]);
  };
  while (visit.has_room() && visit.sent < visit.plan.messages.size()) {
    if (const auto sent = visit.send(next); !sent) return failed(link, sent.error());
  }
}

void ProxyVisits::readable(PeerSocket& link) {
  if (link.traffic().received > kMostReceived) return failed(link, CloseReason::kMisbehaved);
  do {
    const auto message = link.take();
    if (link.closed()) return;
    if (!message) return failed(link, message.error());
    if (!*message || std::holds_alternative<wire::Unknown>(**message)) continue;
    if (const auto* gateway = std::get_if<wire::GatewayPort>(&**message); gateway != nullptr && gateway_) {
      gateway_(static_cast<Visit&>(link).plan.to, gateway->port);
      continue;
    }
    const auto* answer = std::get_if<wire::Addresses>(&**message);
    return answer != nullptr ? end(link, *answer) : failed(link, CloseReason::kMisbehaved);
  } while (link.has_message());
  if (link.can_seal()) writable(link);
}

// One refusal or hang-up says little. If the proxy refuses everybody, the shell's own test of it shows that.
void ProxyVisits::failed(PeerSocket& link, CloseReason why) {
  last_failure_ = why;
  end(link, tl::unexpected(why == CloseReason::kNoProxy ? VisitFailure::kNoProxy : VisitFailure::kNoAnswer));
}

void ProxyVisits::end(PeerSocket& link, const VisitResult& result) {
  const auto ended = visits_.extract(static_cast<Visit&>(link).plan.id);
  link.close();
  ended_(ended.key(), result);
}

void ProxyVisits::end_overdue() {
  const Time now = monotonic_time();
  std::vector<std::shared_ptr<Visit>> overdue;
  for (const auto& [id, visit] : visits_)
    visit->ends_at <= now ? overdue.push_back(visit) : alarm_.ring_by(visit->ends_at);
  for (const auto& visit : overdue) failed(*visit, CloseReason::kTimedOut);
}

}  // namespace larkspur
