#include "cli/funds.hpp"

#include <fmt/format.h>

#include "cli/commands.hpp"

namespace larkspur {

std::string funds_lines(const boost::json::value& account) {
  const auto number = [&](std::string_view name) { return account.at(name).to_number<std::uint64_t>(); };
  const bool has_chain = number("height") > 0;
  std::string lines =
      has_chain ? fmt::format("\nchain balance {} at height {}", number("balance"), number("height")) : "";
  if (const auto* watching = account.as_object().if_contains("watching");
      watching != nullptr && *watching == false)
    lines += "\nnote  that ledger is not `watching`, so it may be old";
  if (!account.as_object().contains("available")) return lines;  // the node is older
  const std::uint64_t count = number("pending_nonce") - number("next_nonce");
  const std::uint64_t cost = number("balance") - number("available");
  if (count > 0 || cost > 0) lines += fmt::format("\nout   {} pending", count);
  if (cost > 0)
    lines += fmt::format(", for {} with fees, which leaves {} available", cost, number("available"));
  return lines;
}

tl::expected<std::uint64_t, ApiError> incoming_money(const ApiClient& node, const PublicKey& key) {
  struct Rivals {
    std::size_t missing = 0;  // that have not been seen to pay the key
    std::uint64_t least = UINT64_MAX;
  };
  std::map<std::pair<PublicKey, std::uint64_t>, Rivals> by_nonce;
  constexpr std::size_t kPage = 10'000;
  for (std::string after = "0&epoch="; !after.empty();) {
    const auto page =
        node.get(fmt::format("/v1/pool?payee={}&terms=false&limit={}&after={}", to_hex(key), kPage, after));
    if (!page) return tl::unexpected(page.error());
    const boost::json::array& entries = page->at("entries").as_array();
    for (const boost::json::value& entry : entries) {
      const RawTx payment = larkspur_tx(from_hex(text(entry.at("hex"))).value_or(Bytes()));
      if (!payment.readable() || payee_of(payment) != key || payment.header().sender == key) continue;
      const boost::json::value* conflicts = entry.as_object().if_contains("conflicts");
      const Rivals all{1 + (conflicts != nullptr ? conflicts->as_array().size() : 0)};
      Rivals& rivals =
          by_nonce.try_emplace({payment.header().sender, payment.header().conflict_key}, all).first->second;
      rivals = {rivals.missing - 1, std::min(rivals.least, amount_of(payment))};
    }
    after = entries.size() < kPage ? "" : text(page->at("next_after")) + "&epoch=" + text(page->at("epoch"));
  }
  std::uint64_t sum = 0;
  for (const auto& [spend, rivals] : by_nonce)
    sum += rivals.missing == 0 ? std::min(rivals.least, UINT64_MAX - sum) : 0;
  return sum;
}

}  // namespace larkspur
