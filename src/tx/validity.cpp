#include "tx/validity.hpp"

namespace larkspur {

std::string_view code(Invalid why) {
  constexpr std::array<std::string_view, 5> kCodes{"malformed", "too-large", "wrong-network", "bad-signature",
                                                   "bad-expiry"};
  return kCodes.at(static_cast<std::size_t>(why));
}

tl::expected<Transaction, Invalid> validate(const Chain& chain, RawTx raw, ExpiryRange expiry) {
  if (raw.size() > chain.traits().max_size) return tl::unexpected(Invalid::kTooLarge);
  if (!raw.readable()) return tl::unexpected(Invalid::kMalformed);
  if (const auto flaw = chain.check(raw)) return tl::unexpected(*flaw);
  const Minute minute = raw.header().expiry;
  if (minute < expiry.earliest || minute > expiry.latest) return tl::unexpected(Invalid::kBadExpiry);
  const std::optional<bool> ahead = raw.verdict();
  if (!(ahead ? *ahead : chain.verify(raw))) return tl::unexpected(Invalid::kBadSignature);
  return Transaction::checked_earlier(std::move(raw));
}

}  // namespace larkspur
