#include "lab/capacity/workload.hpp"

#include <sodium.h>

#include <algorithm>

#include "chain/signing_key.hpp"
#include "lab/scenario/plan/dice.hpp"
#include "lab/testnet/machine/workers.hpp"
#include "larkspur/protocol/tuning.hpp"

namespace larkspur::lab {
namespace {

constexpr std::size_t kSmallestWithAMemo = layout::kMinSize + sizeof(std::uint32_t);

// The same for the same arguments, on any thread.
void fill_randomly(std::span<std::uint8_t> out, std::uint64_t seed, std::uint64_t purpose,
                   std::uint64_t index) {
  const auto key = std::bit_cast<std::array<std::uint8_t, randombytes_SEEDBYTES>>(
      std::array<std::uint64_t, 4>{seed, purpose, index});
  randombytes_buf_deterministic(out.data(), out.size(), key.data());
}

std::vector<double> cumulative_zipf(std::size_t count, double skew) {
  std::vector<double> sums(count);
  double sum = 0;
  for (std::size_t rank = 0; rank < count; ++rank)
    sums[rank] = sum += std::pow(static_cast<double>(rank + 1), -skew);
  return sums;
}

}  // namespace

double wall_seconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

void sleep_until_wall(double seconds) {
  std::this_thread::sleep_for(std::chrono::duration<double>(seconds - wall_seconds()));
}

void Workload::draw_accounts() {
  Dice dice(options_.seed, "capacity");
  std::vector<double> chances(entries_.size());
  for (Index index = 0; index < size(); ++index) {
    chances[index] = dice.uniform();
    entries_[index].payee = dice.below(options_.accounts);
    entries_[index].size = std::clamp<std::uint32_t>(dice.between(options_.size - 50, options_.size + 50),
                                                     kSmallestWithAMemo, layout::kMaxSize);
  }
  const std::vector<double> popularity = cumulative_zipf(options_.accounts, options_.skew);
  on_all_cores(entries_.size(), [&](std::size_t index) {
    const auto payer = std::ranges::lower_bound(popularity, chances[index] * popularity.back());
    entries_[index].payer = static_cast<std::uint32_t>(payer - popularity.begin());
  });

  std::vector<std::uint32_t> places(options_.accounts);  // by rank
  for (const Entry& entry : entries_) places[entry.payer] = places[entry.payee] = 1;
  std::uint32_t kept = 0;
  for (std::uint32_t& place : places) kept += std::exchange(place, kept);
  for (Entry& entry : entries_)
    std::tie(entry.payer, entry.payee) = std::tuple(places[entry.payer], places[entry.payee]);
  accounts_.resize(kept);
  unsettled_ = std::vector<std::atomic<std::int64_t>>(kept);
}

Workload::Workload(const Options& options)
    : options_(options), entries_(static_cast<std::size_t>(options.rate * options.seconds)) {
  draw_accounts();
  std::vector<std::uint32_t> nonces(accounts_.size());
  std::size_t total = 0;
  for (Entry& entry : entries_) {
    entry.nonce = nonces[entry.payer]++;
    entry.offset = std::exchange(total, total + entry.size);
  }

  std::vector<SigningKey> keys(accounts_.size(), SigningKey({}));
  on_all_cores(keys.size(), [&](std::size_t account) {
    fill_randomly(accounts_[account], options.seed, 0, account);
    if (nonces[account] == 0) return;  // any bytes can be paid
    keys[account] = SigningKey(accounts_[account]);
    accounts_[account] = keys[account].public_key();
  });

  bytes_.resize(total);
  const double signed_at = wall_seconds();
  on_all_cores(entries_.size(), [&](std::size_t index) {
    Entry& entry = entries_[index];
    Bytes memo(entry.size - layout::kMinSize);
    fill_randomly(memo, options.seed, 1, index);
    const auto chance = load<std::uint32_t>(memo, 0);
    const double due = signed_at + static_cast<double>(index) / options.rate;
    const RawTx raw = keys[entry.payer].sign({.payee = accounts_[entry.payee],
                                              .amount = 1 + (chance % 1'000'000 >> chance % 20),
                                              .fee = entry.size + chance % entry.size,
                                              .nonce = entry.nonce,
                                              .expiry = static_cast<Minute>(due / 60) + options.life,
                                              .memo = std::move(memo)});
    std::ranges::copy(raw.bytes(), &bytes_[entry.offset]);
    entry.id = raw.id();
  });
  by_id_.reserve(entries_.size());
  for (Index index = 0; index < size(); ++index) by_id_[entries_[index].id.fingerprint().high] = index;
}

std::optional<Workload::Index> Workload::find(const TxId& id) const {
  const auto found = by_id_.find(id.fingerprint().high);
  if (found == by_id_.end() || entries_[found->second].id != id) return std::nullopt;
  return found->second;
}

Workload::Index Workload::due_by(double wall) const {
  return static_cast<Index>(std::clamp<double>(std::floor((wall - start_) * options_.rate) + 1, 0, size()));
}

void Workload::answer(Index index, Stage stage) {
  entries_[index].answered_at = wall_seconds();
  entries_[index].stage = stage;
}

bool Workload::take_room(Index index) {
  const Entry& entry = entries_[index];
  const bool fits = std::cmp_less_equal(unsettled_[entry.payer] + entry.size, tuning::kSenderCap);
  if (fits) unsettled_[entry.payer] += entry.size;
  return fits;
}

}  // namespace larkspur::lab
