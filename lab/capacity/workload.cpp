#include "lab/capacity/workload.hpp"

#include <sodium.h>

#include <algorithm>

#include "chain/signing_key.hpp"
#include "lab/scenario/plan/dice.hpp"
#include "lab/testnet/machine/workers.hpp"
#include "larkspur/protocol/tuning.hpp"

namespace larkspur::lab {
namespace {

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

Workload::Workload(const Options& options)
    : options_(options),
      accounts_(options.accounts),
      unsettled_(options.accounts),
      entries_(static_cast<std::size_t>(options.rate * options.seconds)) {
  std::vector<SigningKey> keys(options.accounts, SigningKey({}));
  on_all_cores(keys.size(), [&](std::size_t account) {
    SigningKey::Seed seed{};
    fill_randomly(seed, options.seed, 0, account);
    keys[account] = SigningKey(seed);
    accounts_[account] = keys[account].public_key();
  });

  Dice dice(options.seed, "capacity");
  const std::vector<double> popularity = cumulative_zipf(options.accounts, options.skew);
  std::vector<std::uint32_t> nonces(options.accounts);
  std::size_t total = 0;
  for (Entry& entry : entries_) {
    const auto payer = std::ranges::lower_bound(popularity, dice.uniform() * popularity.back());
    entry.payer = static_cast<std::uint32_t>(payer - popularity.begin());
    entry.payee = dice.below(options.accounts);
    entry.nonce = nonces[entry.payer]++;
    entry.size = dice.between(250, 350);
    entry.offset = std::exchange(total, total + entry.size);
  }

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
