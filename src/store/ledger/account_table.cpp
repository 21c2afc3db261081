#include "store/ledger/account_table.hpp"

#include <mutex>

#include "program/in_parallel.hpp"
#include "relay/containers/prefetch.hpp"

namespace larkspur::store {

void set_accounts(AccountTable& table, std::span<const AccountUpdate> changes) {
  for (const AccountUpdate& change : changes) {
    table.prefetch(some_way_after(some_way_after(change, changes), changes).key);
    table.set(change.key, {change.account});
  }
}

std::optional<AccountTable> read_all_accounts(const LedgerState& state, std::size_t most,
                                              const std::atomic<bool>& is_given_up) {
  constexpr std::size_t kFirstBytes = 256;
  constexpr std::size_t kWorthSharing = std::size_t{1} << 18;
  constexpr std::size_t kSetAtOnce = 4096;
  const std::size_t expected = state.head.snapshot_accounts;
  if (expected > most) return std::nullopt;
  AccountTable all(expected);
  std::mutex mutex;
  const auto is_wanted = [&] { return all.size() <= most && !is_given_up; };
  const auto read_share = [&](std::size_t first_byte, std::size_t end) {
    std::vector<AccountUpdate> rows;
    const auto set_rows = [&] {
      const std::scoped_lock lock(mutex);
      set_accounts(all, rows);
      rows.clear();
      return is_wanted();
    };
    state.visit_accounts(
        [&](const AccountUpdate& each) {
          if (each.key[0] >= end) return false;
          rows.push_back(each);
          return rows.size() < std::min(kSetAtOnce, most) || set_rows();
        },
        /*from=*/{static_cast<std::uint8_t>(first_byte)});
    set_rows();
  };
  in_parallel(kFirstBytes, expected < kWorthSharing ? kFirstBytes : kFirstBytes / 4, read_share);
  return is_wanted() ? std::optional(std::move(all)) : std::nullopt;
}

}  // namespace larkspur::store
