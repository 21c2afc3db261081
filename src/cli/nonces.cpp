#include "cli/nonces.hpp"

#include <sstream>

namespace larkspur {
namespace {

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

  // A bump is one more attempt at the order.
  void replace(const RawTx& replacement) {
    const auto found = uses.find(replacement.header().conflict_key);
    if (found == uses.end()) return;
    NonceUse& use = found->second;
    use.replacement = replacement;
    use.expiry = std::max(use.expiry, replacement.header().expiry);
    if (!use.reported && !use.is_cancelled()) unfinished.push_back(replacement);
  }

  void forget_replacement(NonceUse& use, const std::string& id) {
    if (!use.payment || !use.replacement || use.replacement->id().hex() != id) return;
    std::erase_if(unfinished, [&](const RawTx& payment) { return payment.id().hex() == id; });
    use.replacement.reset();
    use.expiry = use.payment->header().expiry;
  }

  // The node has refused the latest payment with this nonce.
  void forget(std::uint64_t nonce) {
    if (const auto use = uses.extract(nonce))
      std::erase_if(unfinished, [&](const RawTx& payment) { return use.mapped().holds(payment); });
  }
};

void take_line(const WalletLine& line, Network network, WalletHistory& history) {
  if (line.kind == WalletLine::Kind::kReported) history.report(line.nonce, line.id);
  if (line.kind == WalletLine::Kind::kFree) {
    const auto use = history.uses.find(line.nonce);
    const bool names_it =
        use != history.uses.end() && use->second.payment && use->second.payment->id().hex() == line.id;
    if (use != history.uses.end()) history.forget_replacement(use->second, line.id);
    if (names_it || line.id.empty()) history.forget(line.nonce);
  }
  if (line.kind == WalletLine::Kind::kReplacement && line.payment && is_for(*line.payment, network))
    history.replace(*line.payment);
  if (line.kind != WalletLine::Kind::kUsed) return;
  if (line.payment) history.elsewhere = !is_for(*line.payment, network);
  if (history.elsewhere) return;
  line.payment ? history.unfinished.push_back(*line.payment) : history.forget(line.nonce);
  history.uses[line.nonce] = {.expiry = line.expiry, .payment = line.payment};
}

WalletHistory read_history(std::string_view lines, Network network) {
  WalletHistory history;
  std::istringstream in{std::string(lines)};
  for (std::string line; std::getline(in, line);)
    take_line(WalletLine::parse(line).value(), network, history);
  return history;
}

}  // namespace

std::vector<RawTx> NonceUse::spends() const {
  std::vector<RawTx> all;
  if (payment) all.push_back(*payment);
  if (payment && replacement) all.push_back(*replacement);
  return all;
}

bool NonceUse::is_cancelled() const {
  return payment && replacement && !is_same_order(*payment, *replacement);
}

ByteView memo_in(const RawTx& payment) {
  return payment.bytes().subspan(layout::kMemo, payment.size() - layout::kMinSize);
}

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
