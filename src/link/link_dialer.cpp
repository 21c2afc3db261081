#include "link/link_dialer.hpp"

#include <sodium.h>

#include <algorithm>

namespace larkspur {
namespace {

std::vector<Address> without_repeats(const std::vector<Address>& listed) {
  std::vector<Address> addresses;
  for (const Address& address : listed) {
    if (std::ranges::find(addresses, address) == addresses.end()) addresses.push_back(address);
  }
  return addresses;
}

std::vector<Address> without(std::vector<Address> addresses, const std::optional<Address>& unwanted) {
  std::erase(addresses, unwanted);
  return addresses;
}

}  // namespace

LinkDialer::List::List(const std::vector<Address>& listed, std::size_t slots)
    : addresses(without_repeats(listed)), attempts(addresses.size()), dialer(addresses.size(), slots) {}

LinkDialer::LinkDialer(const std::optional<Address>& first_hop, std::vector<Address> connect,
                       std::size_t outbound, const std::vector<Address>& dial_as_inbound,
                       const std::vector<Address>& quiet_hops, Discovery* discovery,
                       std::vector<Address> seeds)
    : lists_{List(first_hop ? std::vector{*first_hop} : std::vector<Address>(), 1),
             List(without(std::move(connect), first_hop), outbound),
             List(dial_as_inbound, dial_as_inbound.size()), List(quiet_hops, quiet_hops.size())},
      discovery_(discovery),
      seeds_(std::move(seeds)) {}

std::optional<DialRequest> LinkDialer::poll(Time now) {
  using enum DialRequest::Origin;
  for (const auto origin : {kFirstHop, kConnectList, kInboundList, kQuietList}) {
    List& from = list(origin);
    if (const auto candidate = from.dialer.poll_dial(now))
      return DialRequest{origin, *candidate, from.addresses[*candidate], from.attempts[*candidate]++,
                         origin == kQuietList ? DialPurpose::kQuiet : DialPurpose::kNone};
  }
  const auto dial = discovery_ != nullptr ? discovery_->poll_dial(now) : std::nullopt;
  if (!dial) return std::nullopt;
  const DialPurpose purpose = dial->visit                     ? DialPurpose::kVisit
                              : QuietHops::owns(dial->ticket) ? DialPurpose::kQuiet
                                                              : DialPurpose::kFound;
  return DialRequest{.origin = kDiscovery,
                     .candidate = static_cast<std::size_t>(dial->ticket),
                     .address = dial->seed ? seeds_[*dial->seed] : Address::of(dial->address),
                     // A name may stand for many seeds, and each dial starts at any of them.
                     .attempt = randombytes_random(),
                     .purpose = dial->seed ? DialPurpose::kSeed : purpose};
}

Time LinkDialer::deadline() const {
  Time earliest = kNever;
  for (const List& each : lists_) earliest = std::min(earliest, each.dialer.deadline());
  return earliest;
}

bool LinkDialer::connected(Time now, const DialRequest& dial) {
  return dial.discovered() || list(dial.origin).dialer.connected(now, dial.candidate);
}

std::optional<std::size_t> LinkDialer::poll_surplus(const DialRequest& dial) {
  return dial.discovered() ? std::nullopt : list(dial.origin).dialer.poll_surplus();
}

void LinkDialer::closed(Time now, const DialRequest& dial, bool established, CloseReason why) {
  if (!dial.discovered()) return list(dial.origin).dialer.closed(now, dial.candidate, is_lasting(why));
  if (established) return;  // discovery hears of it as an endpoint
  using enum DialFailure;
  const DialFailure failure = is_lasting(why) ? kLasting : why == CloseReason::kHungUp ? kBusy : kAbsent;
  discovery_->dial_failed(now, dial.ticket(), failure);
}

}  // namespace larkspur
