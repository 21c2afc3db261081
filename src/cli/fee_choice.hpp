// What a wallet pays when its user names no fee.
#pragma once

#include <boost/json/value.hpp>
#include <optional>
#include <tl/expected.hpp>

namespace larkspur {

struct FeeChoice {
  // The most that any node demands for each byte, so a full pool alone never stops a wallet.
  static constexpr std::uint64_t kUsualLimitPerByte = 256;

  std::optional<std::uint64_t> exactly;  // no limit applies to it
  std::optional<std::uint64_t> limit;

  // For a payment of this size that needs `least` anyway: the suggested fee, or the limit if that is lower.
  // `fees` is as `/v1/fees` has it. It fails if the limit is too low for the payment to be taken at all.
  tl::expected<std::uint64_t, std::string> choose(const boost::json::value& fees, std::size_t size,
                                                  std::uint64_t least = 0) const;
};

}  // namespace larkspur
