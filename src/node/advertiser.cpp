#include "node/advertiser.hpp"

#include <spdlog/spdlog.h>

namespace larkspur {
namespace {

constexpr Duration kLookUpEvery = std::chrono::minutes(5);
constexpr Duration kLookUpAfterFailure = std::chrono::seconds(30);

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
