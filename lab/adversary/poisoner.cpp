#include "lab/adversary/poisoner.hpp"

namespace larkspur::lab {

void Poisoner::connected(Now now, PeerId peer, LinkInfo link) {
  victims_.reset(peer);
  inner_.connected(now, peer, link);
}

void Poisoner::receive(Now now, PeerId peer, wire::Message&& message) {
  if (const auto* introduction = std::get_if<wire::Introduce>(&message))
    victims_[peer].wanted = introduction->wanted;
  inner_.receive(now, peer, std::move(message));
}

std::vector<NetAddress> Poisoner::poison(std::size_t count) {
  std::vector<NetAddress> addresses;
  for (std::size_t place = 0; place < std::min(count, accomplices_.size()); ++place) {
    std::swap(accomplices_[place], accomplices_[place + random_.below(accomplices_.size() - place)]);
    addresses.push_back(accomplices_[place]);
  }
  if (random_.below(2) == 0) return addresses;
  while (addresses.size() < count) addresses.push_back(make_false_(random_.bits()));
  return addresses;
}

std::optional<wire::Message> Poisoner::poll_transmit(Now now, PeerId peer) {
  using Kind = wire::Addresses::Kind;
  if (std::exchange(victims_[peer].owed_news, false))
    return wire::Addresses{Kind::kNews, poison(wire::kMaxNews)};
  auto message = inner_.poll_transmit(now, peer);
  auto* request = message && insists_ ? std::get_if<wire::Introduce>(&*message) : nullptr;
  if (request != nullptr && request->purpose == wire::Introduce::Purpose::kLink)
    request->purpose = wire::Introduce::Purpose::kLinkUrgently;
  auto* answer = message ? std::get_if<wire::Addresses>(&*message) : nullptr;
  if (answer == nullptr) return message;
  if (answer->kind == Kind::kNews) return wire::KeepAlive{};
  answer->addresses = poison(victims_[peer].wanted);
  victims_[peer].owed_news = answer->kind == Kind::kWelcome;
  return message;
}

}  // namespace larkspur::lab
