#include "lab/capacity/busy_chain.hpp"

#include <algorithm>

namespace larkspur::lab {
namespace {

constexpr std::uint64_t kFunds = 1'000'000'000'000'000;
// Both keep a block's JSON under 100 MB.
constexpr std::size_t kFundedInBlock = 250'000;
constexpr std::size_t kConfirmedInBlock = 250'000;
// Or blocks would overtake a healthy relay, and its times would be theirs.
constexpr double kConfirmsAfterSeconds = 2;

BlockHash hash_at(std::uint64_t height) {
  return std::bit_cast<BlockHash>(std::array<std::uint64_t, 4>{height});
}

}  // namespace

BusyChain::BusyChain(Workload& workload)
    : workload_(workload),
      accounts_(workload.accounts().size(), {.balance = kFunds}),
      turn_(accounts_.size()) {}

Block BusyChain::next_block() {
  Block block{.height = ++height_, .hash = hash_at(height_)};
  if (height_ > 1) block.parent = hash_at(height_ - 1);
  block.time = std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
  return block;
}

std::optional<Block> BusyChain::fund_more() {
  if (funded_ == accounts_.size()) return std::nullopt;
  Block block = next_block();
  for (; funded_ < accounts_.size() && block.accounts.size() < kFundedInBlock; ++funded_)
    block.accounts.push_back({workload_.accounts()[funded_], accounts_[funded_]});
  return block;
}

Block BusyChain::make_block() {
  Block block = next_block();
  std::vector<std::uint32_t> changed;
  const Workload::Index due = workload_.due_by(wall_seconds() - kConfirmsAfterSeconds);
  for (auto index = first_open_; index < due && block.confirmed.size() < kConfirmedInBlock; ++index) {
    Workload::Entry& entry = workload_[index];
    std::uint32_t& turn = turn_[entry.payer];
    if (entry.nonce == turn && entry.stage == Workload::Stage::kRefused) ++turn;
    if (entry.nonce == turn && entry.stage == Workload::Stage::kAcknowledged && entry.in_first_pool) {
      const auto amount = load<std::uint64_t>(workload_.bytes(index), layout::kAmount);
      accounts_[entry.payer].balance -= amount + load<std::uint64_t>(workload_.bytes(index), layout::kFee);
      accounts_[entry.payer].next_nonce = ++turn;
      accounts_[entry.payee].balance += amount;
      changed.insert(changed.end(), {entry.payer, entry.payee});
      block.confirmed.push_back(entry.id);
      entry.confirmed = true;
      entry.confirmed_in = static_cast<std::uint32_t>(height_);
      in_last_block_.push_back(index);
    }
    if (index == first_open_ && entry.nonce < turn) ++first_open_;
  }
  std::ranges::sort(changed);
  changed.erase(std::unique(changed.begin(), changed.end()), changed.end());
  for (const std::uint32_t account : changed)
    block.accounts.push_back({workload_.accounts()[account], accounts_[account]});
  return block;
}

void BusyChain::block_taken() {
  for (const Workload::Index index : std::exchange(in_last_block_, {})) workload_.give_room_back(index);
}

}  // namespace larkspur::lab
