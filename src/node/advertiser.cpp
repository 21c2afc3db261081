#include "node/advertiser.hpp"

#include <spdlog/spdlog.h>

#include "node/service/logging.hpp"

namespace larkspur {
namespace {

constexpr Duration kLookUpEvery = std::chrono::minutes(5);
constexpr Duration kLookUpAfterFailure = std::chrono::seconds(30);
constexpr unsigned kLostCallersOfAProxy = 3;

}  // namespace

Advertiser::Advertiser(boost::asio::io_context& io, Discovery& discovery, Address address,
                       const Tcp::endpoint& bound)
    : discovery_(discovery),
      address_(std::move(address)),
      family_(bound.protocol()),
      io_(io),
      alarm_(io, [this] { look_up_again(); }) {
  if (const auto literal = address_.literal()) {
    discovery_.advertise(net_address(*literal));
    return;
  }
  // The first links must carry the address, so this one look-up is waited for.
  take(NameLookups::ask_system(address_));
}

void Advertiser::dialled_from(const Address& local) {
  const auto given = address_.literal();
  const auto from = Address{local.host, address_.port}.literal();
  if (!given || !from || !given->address().is_unspecified()) return;
  discovery_.advertise(net_address(scope_of(net_address(*from)) == Scope::kGlobal ? *from : *given));
}

void Advertiser::look_for_port_proxy() {
  if (discovery_.book().near_callers_lost() < kLostCallersOfAProxy || std::exchange(suspects_proxy_, true))
    return;
  log_event(
      spdlog::level::warn, "listener-maybe-proxied", {},
      "public nodes call from a private address, and do not answer there. If a proxy in front of --listen "
      "hides their addresses, this node can't pass them on. Make it keep them, as Docker's --network host "
      "and Kubernetes' externalTrafficPolicy: Local do");
}

void Advertiser::look_up_again() {
  const auto done = [this, alive = std::weak_ptr(alive_)](const NameLookups::Endpoints& found) {
    if (!alive.expired()) take(found);
  };
  NameLookups::of(io_.get_executor()).look_up(io_.get_executor(), address_, done);
}

void Advertiser::take(NameLookups::Endpoints found) {
  alarm_.ring_by(monotonic_time() + (found.empty() ? kLookUpAfterFailure : kLookUpEvery));
  if (found.empty()) return spdlog::warn("cannot look up --advertise {}; will try again", address_.host);
  if (std::ranges::find(found, announced_) != found.end())
    return;  // a name's addresses may come in any order
  std::ranges::stable_partition(found, [&](const Tcp::endpoint& it) { return it.protocol() == family_; });
  announced_ = found.at(0);
  discovery_.advertise(net_address(*announced_));
  spdlog::info("advertising {}, the address of {}", Address::of(*announced_).text(), address_.host);
}

}  // namespace larkspur
