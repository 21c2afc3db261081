#include "cli/nonces.hpp"

#include <fmt/format.h>

#include <sstream>

namespace larkspur {
namespace {

constexpr std::string_view kFullStop = ".";

bool is_for(const RawTx& payment, Network network) {
  return std::ranges::equal(payment.bytes().subspan(layout::kNetwork, name(network).size()), name(network));
}

// `elsewhere` is whether the last payment was for another network. A conflict's line follows its payment's.
void read_nonce_line(const std::string& line, Network network, NonceUses& uses, bool& elsewhere) {
  std::istringstream words(line);
  std::string kind;
  std::uint64_t nonce = 0;
  Minute expiry = 0;
  std::string last;  // the bytes or the id, or else the full stop
  words >> kind >> nonce;
  if (kind == "used-nonce") words >> expiry;
  if (!(words >> last)) return;
  const bool whole = line.ends_with(kFullStop);
  const auto use = uses.find(nonce);
  const bool names_it =
      use != uses.end() && use->second.payment && use->second.payment->id().hex().starts_with(last);

  if (kind == "reported" && names_it) use->second.reported = true;
  if (kind == "free-nonce" && whole && (names_it || last == kFullStop)) uses.erase(nonce);
  if (kind != "used-nonce" || !whole) return;
  RawTx payment = larkspur_tx(from_hex(last).value_or(Bytes()));
  if (payment.readable()) elsewhere = !is_for(payment, network);
  if (elsewhere) return;
  uses[nonce] = {.expiry = expiry};
  if (payment.readable()) uses[nonce].payment = std::move(payment);
}

}  // namespace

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
  NonceUses uses;
  std::istringstream in{std::string(lines)};
  bool elsewhere = false;
  for (std::string line; std::getline(in, line);) read_nonce_line(line, network, uses, elsewhere);
  return uses;
}

std::uint64_t choose_nonce(std::string_view lines, const NonceQuery& query) {
  const NonceUses uses = read_nonce_uses(lines, query.network);
  std::uint64_t nonce = query.next_nonce;
  while (uses.contains(nonce) && uses.at(nonce).expiry > query.dead_through) ++nonce;
  return nonce;
}

}  // namespace larkspur
