#include "lab/capacity/busy_chain.hpp"

#include <algorithm>

#include "lab/blocks/idle_accounts.hpp"

namespace larkspur::lab {
namespace {

constexpr std::uint64_t kFunds = 1'000'000'000'000'000;
// This keeps a step under 256 MiB.
constexpr std::size_t kConfirmedInBlock = 250'000;

BlockHash hash_at(std::uint64_t height) {
  return std::bit_cast<BlockHash>(std::array<std::uint64_t, 4>{height});
}

}  // namespace

BusyChain::BusyChain(Workload& workload, double wait_seconds)
    : workload_(workload),
      wait_seconds_(wait_seconds),
      accounts_(workload.accounts().size(), {.balance = kFunds}),
      turn_(accounts_.size()) {
  start_block();
}

void BusyChain::start_block() {
  const std::uint64_t next = height() + 1;
  block_ = {.height = next,
            .hash = hash_at(next),
            .time = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now()),
            .final_height = next};
}

std::vector<AccountUpdate> BusyChain::all_accounts() const {
  std::vector<AccountUpdate> all(accounts_.size());
  for (std::size_t account = 0; account < all.size(); ++account)
    all[account] = {workload_.accounts()[account], accounts_[account]};
  return all;
}

ChainView::AccountCursor BusyChain::accounts_by_key() const {
  return with_idle_accounts(ChainView::accounts_by_key(), workload_.options().accounts - accounts_.size());
}

void BusyChain::make_block() {
  start_block();
  std::vector<std::uint32_t> changed;
  const Workload::Index due = workload_.due_by(wall_seconds() - wait_seconds_);
  for (auto index = first_open_; index < due && block_.transactions.size() < kConfirmedInBlock; ++index) {
    Workload::Entry& entry = workload_[index];
    std::uint32_t& turn = turn_[entry.payer];
    if (entry.nonce == turn && entry.stage == Workload::Stage::kRefused) ++turn;
    if (entry.nonce == turn && entry.stage == Workload::Stage::kAcknowledged && entry.in_first_pool) {
      const auto amount = load<std::uint64_t>(workload_.bytes(index), layout::kAmount);
      accounts_[entry.payer].balance -= amount + load<std::uint64_t>(workload_.bytes(index), layout::kFee);
      accounts_[entry.payer].next_nonce = ++turn;
      accounts_[entry.payee].balance += amount;
      changed.insert(changed.end(), {entry.payer, entry.payee});
      block_.transactions.emplace_back(Header{.id = entry.id}, workload_.bytes(index));
      entry.confirmed_in = static_cast<std::uint32_t>(height());
      in_last_block_.push_back(index);
    }
    if (index == first_open_ && entry.nonce < turn) ++first_open_;
  }
  std::ranges::sort(changed);
  changed.erase(std::unique(changed.begin(), changed.end()), changed.end());
  for (const std::uint32_t account : changed)
    block_.accounts.push_back({workload_.accounts()[account], accounts_[account]});
}

void BusyChain::block_taken() {
  workload_.note_taken_everywhere(height());
  for (const Workload::Index index : std::exchange(in_last_block_, {})) workload_.give_room_back(index);
}

}  // namespace larkspur::lab
