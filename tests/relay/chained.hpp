// Nodes on the chain's ledger, and the blocks and payments that go with them.
#pragma once

#include "chain/larkspur_chain.hpp"
#include "chain/spends_by_nonce.hpp"
#include "tests/relay/test_network.hpp"

namespace larkspur::testing {

inline Settings chained(Settings settings = listening()) {
  settings.chain_ledger = true;
  return settings;
}

inline PublicKey key(std::uint64_t payer) { return Terms::of(make({.payer = payer})).payer; }

// It costs 1,000, of which the least fee is 300. Each `variant` is another spend of the nonce.
inline RawTx spend(std::uint64_t payer, std::uint64_t nonce, std::uint64_t variant = 0) {
  return make({.nonce = nonce, .memo = variant, .payer = payer, .amount = 700, .fee = 300});
}

inline std::vector<RawTx> spends(std::uint64_t payer, std::uint64_t first, std::size_t count,
                                 std::uint64_t variant = 0) {
  std::vector<RawTx> made;
  while (made.size() < count) made.push_back(spend(payer, first + made.size(), variant));
  return made;
}

inline Block funding(std::uint64_t payer, std::uint64_t balance, std::uint64_t next_nonce = 0) {
  return {.accounts = {{key(payer), {balance, next_nonce}}}};
}

inline Block confirming(const std::vector<RawTx>& transactions, Block block = {}) {
  for (const RawTx& raw : transactions) block.confirmed.push_back(raw.id());
  return block;
}

inline std::optional<Fate> fate(const TestNode& node, const RawTx& raw) {
  const auto position = node.pool.find(raw.id());
  return position ? std::optional(entry_at(node.pool, *position).fate) : std::nullopt;
}

inline constexpr std::uint64_t kRich = 1'000'000'000'000;

}  // namespace larkspur::testing
