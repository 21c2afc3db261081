#include "cli/order_book.hpp"

#include <algorithm>
#include <ranges>
#include <set>
#include <sstream>
#include <utility>

namespace larkspur {
namespace {

bool is_win(WalletLine::Kind outcome) {
  return outcome == WalletLine::Kind::kConfirmed || outcome == WalletLine::Kind::kWasPaid;
}

bool supersedes(const NonceUse& use, bool is_named, const RefusedUse& earlier) {
  if (!use.payment || !earlier.use.payment) return false;
  if (use.payment->id() == earlier.use.payment->id()) return true;
  if (use.refused) return false;
  return is_named || earlier.is_named ? use.order == earlier.use.order
                                      : have_same_terms(*use.payment, *earlier.use.payment);
}

class BookReader {
 public:
  explicit BookReader(Network network) : network_(name(network)) {}

  void take(const WalletLine& line) {
    using enum WalletLine::Kind;
    if (line.payment)
      elsewhere_ =
          !std::ranges::equal(line.payment->bytes().subspan(layout::kNetwork, network_.size()), network_);
    if (line.kind == kNothing || (elsewhere_ && (line.kind == kUsed || line.kind == kReplacement))) return;
    if (line.kind == kUsed) return use(line);
    NonceUse* named = find(line.nonce, line.id, line.kind == kWasSent);
    if (named == nullptr) return;
    if (line.kind == kReplacement) {
      named->replacement = line.payment;
      named->expiry = std::max(named->expiry, line.expiry);
      orders_[named->order].outcome = kUnsettled;
    } else if (line.kind == kFree) {
      strike_out(*named, line.id);
    } else if (line.kind == kWasSent) {
      named->refused = false;
    } else if (line.kind == kGivenUp) {
      for (NonceUse& each : uses_) each.given_up |= each.order == named->order;
      orders_[named->order].reported = orders_[named->order].printed = false;
    } else if (line.kind == kReported) {
      orders_[named->order].reported = true;
    } else if (line.kind == kPrinted) {
      orders_[named->order].printed = true;
    } else {
      if (is_win(line.kind)) forget_winner(line.nonce);  // a nonce has only one
      orders_[named->order].outcome = line.kind;
      orders_[named->order].outcome_of = line.id;
    }
  }

  OrderBook book() const {
    OrderBook book;
    std::map<std::string, std::size_t> places;
    std::set<std::string> payment_ids;
    for (const NonceUse& use : uses_) {
      if (use.payment) payment_ids.insert(use.payment->id().hex());
      const bool is_named = !payment_ids.contains(use.order);
      std::erase_if(book.refused,
                    [&](const RefusedUse& earlier) { return supersedes(use, is_named, earlier); });
      if (use.refused) {
        book.refused.push_back({use, is_named});
        continue;
      }
      for (RefusedUse& earlier : book.refused) earlier.is_passed |= earlier.use.nonce == use.nonce;
      book.holders.insert_or_assign(use.nonce, use);
      if (!use.payment) continue;
      const auto [place, is_new] = places.try_emplace(use.order, book.orders.size());
      if (is_new) book.orders.push_back(orders_.at(use.order));
      book.orders[place->second].attempts.push_back(use);
    }
    return book;
  }

 private:
  void use(const WalletLine& line) {
    NonceUse use{.nonce = line.nonce, .expiry = line.expiry, .payment = line.payment};
    if (line.payment) {
      if (!nonces_.insert(line.nonce).second) reused_.insert(line.nonce);
      forget_winner(line.nonce);  // whatever was seen, it was then said to be unspent
      use.order = !line.call           ? old_order_of(*line.payment)
                  : line.order.empty() ? line.payment->id().hex()
                                       : line.order;
      orders_.insert_or_assign(use.order, WalletOrder{.id = use.order, .call = line.call});
    } else if (NonceUse* refused = find(line.nonce, "")) {  // as a conflict
      strike_out(*refused, "");
    }
    uses_.push_back(std::move(use));
  }

  void forget_winner(std::uint64_t nonce) {
    if (!reused_.contains(nonce)) return;
    for (const NonceUse& use : uses_) {
      if (use.nonce != nonce) continue;
      WalletOrder& order = orders_[use.order];
      if (is_win(order.outcome) && use.has(order.outcome_of)) order.outcome = WalletLine::Kind::kUnsettled;
    }
  }

  std::string old_order_of(const RawTx& payment) {
    std::erase_if(old_firsts_, [&](const RawTx& first) { return orders_[first.id().hex()].reported; });
    for (const RawTx& first : old_firsts_) {
      if (have_same_terms(first, payment)) return first.id().hex();
    }
    return old_firsts_.emplace_back(payment).id().hex();
  }

  // Without an id, the latest use of the nonce. An id that is cut short counts only if it fits one alone.
  NonceUse* find(std::uint64_t nonce, const std::string& id, bool refused = false) {
    NonceUse* found = nullptr;
    for (NonceUse& use : uses_ | std::views::reverse) {
      if (use.nonce != nonce || use.refused != refused || !(id.empty() || use.has(id))) continue;
      if (id.empty() || TxId::parse(id)) return &use;
      if (std::exchange(found, &use) != nullptr) return nullptr;
    }
    return found;
  }

  void strike_out(NonceUse& use, const std::string& id) {
    if (use.payment && use.replacement && use.replacement->id().hex() == id) {
      use.refused_replacements.push_back(*use.replacement);
      use.replacement.reset();
      use.expiry = use.payment->header().expiry;
    } else if (use.payment && orders_[use.order].call) {
      use.refused = true;
    } else {
      uses_.erase(uses_.begin() + (&use - uses_.data()));
    }
  }

  std::string_view network_;
  std::set<std::uint64_t> nonces_;
  std::set<std::uint64_t> reused_;
  std::vector<NonceUse> uses_;                 // in the order of their signing
  std::map<std::string, WalletOrder> orders_;  // without their attempts
  std::vector<RawTx> old_firsts_;              // of older programs' unreported orders
  bool elsewhere_ =
      false;  // the last payment was for another network. A conflict's line follows its payment's.
};

}  // namespace

std::vector<RawTx> WalletOrder::payments() const {
  std::vector<RawTx> all;
  for (const NonceUse& use : attempts) std::ranges::copy(use.spends(), std::back_inserter(all));
  return {all.rbegin(), all.rend()};
}

std::optional<RawTx> WalletOrder::confirmed() const {
  for (const RawTx& each : payments()) {
    if (is_win(outcome) && each.id().hex() == outcome_of) return each;
  }
  return std::nullopt;
}

bool WalletOrder::is_cancelled() const {
  if (!newest().is_cancelled()) return false;
  if (const auto settled = confirmed()) return !have_same_terms(*settled, payment());
  return newest().given_up || outcome == WalletLine::Kind::kWithdrawn;
}

OrderBook OrderBook::read(std::string_view lines, Network network) {
  BookReader reader(network);
  std::istringstream in{std::string(lines)};
  for (std::string line; std::getline(in, line);) reader.take(WalletLine::parse(line).value());
  return reader.book();
}

const WalletOrder* OrderBook::find(std::string_view id) const {
  const auto found = std::ranges::find(orders.rbegin(), orders.rend(), id, &WalletOrder::id);
  return found == orders.rend() ? nullptr : &*found;
}

}  // namespace larkspur
