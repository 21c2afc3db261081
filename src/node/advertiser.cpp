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
      resolver_(io),
      alarm_(io, [this] { look_up_again(); }) {
  if (const auto literal = address_.literal()) {
    discovery_.advertise(net_address(*literal));
    return;
  }
  // The first links must carry the address, so this one look-up is waited for.
  boost::system::error_code error;
  const auto results = resolver_.resolve(address_.host, std::to_string(address_.port), error);
  take(error, results);
}

void Advertiser::look_up_again() {
  resolver_.async_resolve(address_.host, std::to_string(address_.port),
                          [this](boost::system::error_code error, const auto& results) {
                            if (error != boost::asio::error::operation_aborted) take(error, results);
                          });
}

void Advertiser::take(boost::system::error_code error, const Tcp::resolver::results_type& results) {
  alarm_.ring_by(monotonic_time() + (error ? kLookUpAfterFailure : kLookUpEvery));
  if (error)
    return spdlog::warn("cannot look up --advertise {}: {}; will try again", address_.host, error.message());
  std::vector<Tcp::endpoint> found(results.begin(), results.end());
  if (std::ranges::find(found, announced_) != found.end())
    return;  // a name's addresses may come in any order
  std::ranges::stable_partition(found, [&](const Tcp::endpoint& it) { return it.protocol() == family_; });
  announced_ = found.at(0);
  discovery_.advertise(net_address(*announced_));
  spdlog::info("advertising {}, the address of {}", Address::of(*announced_).text(), address_.host);
}

}  // namespace larkspur
