#include "lab/blocks/idle_accounts.hpp"

#include <boost/container_hash/hash.hpp>
#include <boost/endian/conversion.hpp>

namespace larkspur::lab {
namespace {

constexpr std::uint64_t kIdleFunds = 1'000'000'000'000'000;

// They rise with `number`, and are spread as evenly as real keys.
PublicKey idle_key(std::uint64_t number, std::uint64_t count) {
  const auto noise = [&](std::uint64_t word) { return boost::hash_value(std::pair(number, word)); };
  const std::uint64_t stride = UINT64_MAX / count;
  const std::uint64_t first = boost::endian::native_to_big((number * stride) + (noise(0) % stride));
  return std::bit_cast<PublicKey>(std::array<std::uint64_t, 4>{first, noise(1), noise(2), noise(3)});
}

}  // namespace

ChainView::AccountCursor with_idle_accounts(ChainView::AccountCursor others, std::uint64_t count) {
  std::optional<AccountUpdate> first = others();
  return [others = std::move(others), next = first, given = std::uint64_t{0},
          count]() mutable -> std::optional<AccountUpdate> {
    if (given < count) {
      if (const PublicKey key = idle_key(given, count); !next || key < next->key)
        return ++given, AccountUpdate{key, Account{.balance = kIdleFunds}};
    }
    return std::exchange(next, others());
  };
}

}  // namespace larkspur::lab
