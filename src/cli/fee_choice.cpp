#include "cli/fee_choice.hpp"

#include <fmt/format.h>

#include "chain/spends_by_nonce.hpp"

namespace larkspur {

tl::expected<std::uint64_t, std::string> FeeChoice::choose(const boost::json::value& fees, std::size_t size,
                                                           std::uint64_t least) const {
  if (exactly) return *exactly;
  const auto whole = [&](std::string_view name) {
    return Coins{fees.at(name).to_number<std::uint64_t>()} * size;
  };
  const std::uint64_t most = limit.value_or(kUsualLimitPerByte * size);
  const Coins needed = std::max<Coins>({whole("min_fee"), size, least});
  if (needed > most) {
    return tl::unexpected(fmt::format(
        "this needs a fee of {}, and your limit is {}. To pay that much, raise --max-fee.", needed, most));
  }
  const Coins wanted = std::max(needed, whole("suggested"));
  if (wanted <= most) return static_cast<std::uint64_t>(wanted);
  fmt::print(stderr,
             "The suggested fee is {}. Paying your limit of {} (--max-fee), so blocks may pass it over.\n",
             wanted, most);
  return most;
}

}  // namespace larkspur
