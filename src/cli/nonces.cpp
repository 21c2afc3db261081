#include "cli/nonces.hpp"

#include <fmt/format.h>

#include <sstream>

namespace larkspur {
namespace {

constexpr std::string_view kFullStop = ".";

bool is_for(const RawTx& payment, Network network) {
  return std::ranges::equal(payment.bytes().subspan(layout::kNetwork, name(network).size()), name(network));
}

bool is_same_order(const RawTx& one, const RawTx& other) {
  return payee_of(one) == payee_of(other) && amount_of(one) == amount_of(other) &&
         std::ranges::equal(memo_in(one), memo_in(other));
}

struct WalletHistory {
  NonceUses uses;
  std::vector<RawTx> unfinished;
  bool elsewhere =
      false;  // the last payment was for another network. A conflict's line follows its payment's.

  // The id may be cut short, and then counts only if it fits one payment alone.
  void report(std::uint64_t nonce, const std::string& id) {
    const auto is_named = [&](const RawTx& payment) {
      return payment.header().conflict_key == nonce && payment.id().hex().starts_with(id);
    };
    if (std::ranges::count_if(unfinished, is_named) != 1) return;
    const RawTx named = *std::ranges::find_if(unfinished, is_named);
    for (const RawTx& payment : unfinished) {
      const auto use = uses.find(payment.header().conflict_key);
      if (use != uses.end() && use->second.holds(payment) && is_same_order(payment, named))
        use->second.reported = true;
    }
    std::erase_if(unfinished, [&](const RawTx& payment) { return is_same_order(payment, named); });
  }

  // The node has refused the latest payment with this nonce.
  void forget(std::uint64_t nonce) {
    if (const auto use = uses.extract(nonce))
      std::erase_if(unfinished, [&](const RawTx& payment) { return use.mapped().holds(payment); });
  }
};

void read_nonce_line(const std::string& line, Network network, WalletHistory& history) {
  std::istringstream words(line);
  std::string kind;
  std::uint64_t nonce = 0;
  Minute expiry = 0;
  std::string last;  // the bytes or the id, or else the full stop
  words >> kind >> nonce;
  if (kind == "used-nonce") words >> expiry;
  if (!(words >> last)) return;
  const bool whole = line.ends_with(kFullStop);
  NonceUses& uses = history.uses;
  const auto use = uses.find(nonce);
  const bool names_it =
      use != uses.end() && use->second.payment && use->second.payment->id().hex().starts_with(last);

  if (kind == "reported") history.report(nonce, last);
  if (kind == "free-nonce" && whole && (names_it || last == kFullStop)) history.forget(nonce);
  if (kind != "used-nonce" || !whole) return;
  RawTx payment = larkspur_tx(from_hex(last).value_or(Bytes()));
  if (payment.readable()) history.elsewhere = !is_for(payment, network);
  if (history.elsewhere) return;
  if (!payment.readable()) history.forget(nonce);
  uses[nonce] = {.expiry = expiry};
  if (!payment.readable()) return;
  history.unfinished.push_back(payment);
  uses[nonce].payment = std::move(payment);
}

WalletHistory read_history(std::string_view lines, Network network) {
  WalletHistory history;
  std::istringstream in{std::string(lines)};
  for (std::string line; std::getline(in, line);) read_nonce_line(line, network, history);
  return history;
}

}  // namespace

ByteView memo_in(const RawTx& payment) {
  return payment.bytes().subspan(layout::kMemo, payment.size() - layout::kMinSize);
}

// Each line ends in a full stop, since a number that was cut short is still a number.
std::string signed_line(const RawTx& payment) {
  return fmt::format("used-nonce {} {} {} .\n", payment.header().conflict_key, payment.header().expiry,
                     to_hex(payment.bytes()));
}
std::string reported_line(const RawTx& payment) {
  return fmt::format("reported {} {} .\n", payment.header().conflict_key, payment.id().hex());
}
std::string refused_line(const RawTx& payment) {
  return fmt::format("free-nonce {} {} .\n", payment.header().conflict_key, payment.id().hex());
}
std::string used_nonce_line(std::uint64_t nonce, Minute expiry) {
  return fmt::format("used-nonce {} {} .\n", nonce, expiry);
}
std::string free_nonce_line(std::uint64_t nonce) { return fmt::format("free-nonce {} .\n", nonce); }

NonceUses read_nonce_uses(std::string_view lines, Network network) {
  return read_history(lines, network).uses;
}

std::vector<RawTx> read_unfinished(std::string_view lines, Network network) {
  return read_history(lines, network).unfinished;
}

std::uint64_t choose_nonce(std::string_view lines, const NonceQuery& query) {
  const NonceUses uses = read_nonce_uses(lines, query.network);
  std::uint64_t nonce = query.next_nonce;
  while (uses.contains(nonce) && uses.at(nonce).expiry > query.dead_through) ++nonce;
  return nonce;
}

}  // namespace larkspur
