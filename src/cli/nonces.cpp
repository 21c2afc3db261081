#include "cli/nonces.hpp"

#include <algorithm>

namespace larkspur {

std::vector<RawTx> NonceUse::spends() const {
  std::vector<RawTx> all;
  if (payment) all.push_back(*payment);
  if (payment && replacement) all.push_back(*replacement);
  return all;
}

std::vector<RawTx> NonceUse::wanted() const {
  if (given_up) return {};
  if (is_cancelled()) return {*replacement};
  const std::vector<RawTx> all = spends();
  return {all.rbegin(), all.rend()};
}

bool NonceUse::is_cancelled() const {
  return payment && replacement && !have_same_terms(*payment, *replacement);
}

bool NonceUse::has(std::string_view id) const {
  return std::ranges::any_of(spends(), [&](const RawTx& spend) { return spend.id().hex().starts_with(id); });
}

ByteView memo_in(const RawTx& payment) {
  return payment.bytes().subspan(layout::kMemo, payment.size() - layout::kMinSize);
}

bool have_same_terms(const RawTx& one, const RawTx& other) {
  return payee_of(one) == payee_of(other) && amount_of(one) == amount_of(other) &&
         std::ranges::equal(memo_in(one), memo_in(other));
}

std::uint64_t choose_nonce(const NonceUses& holders, const NonceQuery& query) {
  std::uint64_t nonce = std::max(query.next_nonce, query.pending_nonce);
  if (query.is_stale && !holders.empty()) return std::max(nonce, holders.rbegin()->first + 1);
  while (holders.contains(nonce) && holders.at(nonce).expiry > query.dead_through) ++nonce;
  return nonce;
}

}  // namespace larkspur
