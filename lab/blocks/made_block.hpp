// A block of one of the lab's chains, and such a chain as one node should have it.
#pragma once

#include <functional>

#include "chain/larkspur_chain.hpp"
#include "larkspur/ledger.hpp"

namespace larkspur::lab {

// No chain may leave a longer gap between two blocks.
inline constexpr std::chrono::seconds kLongestBetweenBlocks{90};

struct MadeBlock {
  std::uint64_t height = 0;
  BlockHash hash{};
  std::chrono::sys_seconds time{};
  std::vector<RawTx> transactions{};
  std::vector<AccountUpdate> accounts{};  // that it changed, as they are after it
  // As of this block.
  std::uint64_t final_height = 0;
  std::optional<Roster> makers{};
};

class ChainView : public Ledger {
 public:
  // Null unless that block stands and is kept. The newest always is, and so are all between it and any other.
  virtual const MadeBlock* block_at(std::uint64_t height) const = 0;
  // In any order.
  virtual std::vector<AccountUpdate> all_accounts() const = 0;
  // Gives them one at a time by rising key, as they are now, and then nothing.
  using AccountCursor = std::function<std::optional<AccountUpdate>()>;
  virtual AccountCursor accounts_by_key() const {
    std::vector<AccountUpdate> all = all_accounts();
    std::ranges::sort(all, {}, &AccountUpdate::key);
    return [all = std::move(all), given = std::size_t{0}]() mutable {
      return given < all.size() ? std::optional(all[given++]) : std::nullopt;
    };
  }
};

inline std::chrono::sys_seconds expiry_time(const RawTx& payment) {
  return std::chrono::sys_seconds(std::chrono::minutes(payment.header().expiry));
}

// The lab's chains hold payments back, pledged ones too, but must not let a pledge expire. So a payment goes
// into any block of its last 90 s, if the chain knew of it before that stretch had a block. That is true of
// every pledge, and the least that a maker's rules demand.
inline bool is_last_call(std::chrono::sys_seconds expiry, std::chrono::sys_seconds newest_when_seen,
                         std::chrono::sys_seconds now) {
  const auto from = expiry - kLongestBetweenBlocks;
  return newest_when_seen < from && from <= now;
}

}  // namespace larkspur::lab
