#include "cli/order_book.hpp"

#include <algorithm>
#include <ranges>
#include <utility>

namespace larkspur {
namespace {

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
    if (NonceUse* named = find(line)) note(line, *named);
  }

  OrderBook book() {
    OrderBook book{.winners = std::move(winners_)};
    std::map<std::string, std::size_t> places;
    std::ranges::stable_partition(uses_, &NonceUse::struck_out);
    for (const NonceUse& use : uses_) {
      if (!use.struck_out) book.holders.insert_or_assign(use.nonce, use);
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
      winners_.erase(line.nonce);  // whatever was said, the ledger then had it unspent
      use.order = !line.fee_flags      ? old_order_of(*line.payment)
                  : line.order.empty() ? line.payment->id().hex()
                                       : line.order;
      orders_.insert_or_assign(use.order, WalletOrder{.id = use.order, .fee_flags = line.fee_flags});
      if (has_struck_out_) supersede_struck_out(use.order, *line.payment);
    } else if (NonceUse* refused = find(line)) {  // as a conflict
      strike_out(*refused, "");
    }
    uses_.push_back(std::move(use));
  }

  void note(const WalletLine& line, NonceUse& named) {
    using enum WalletLine::Kind;
    switch (line.kind) {
      case kReplacement:
        named.replacement = line.payment;
        named.expiry = std::max(named.expiry, line.expiry);
        break;
      case kFree:
        return strike_out(named, line.id);
      case kWasSent:
        named.struck_out = false;
        break;
      case kGivenUp:
      case kWithdrawn:
        for (NonceUse& each : uses_) each.given_up |= each.order == named.order;
        break;
      case kReported:
        orders_[named.order].finished = true;
        break;
      case kFinal:
        return note_winner(line, named, line.gateways.empty() ? Winner::By::kNode : Winner::By::kReport);
      case kConfirmed:
        return note_winner(line, named, Winner::By::kReport);
      case kWasPaid:
        return note_winner(line, named, Winner::By::kPayee);
      case kPaidBy:
        for (auto& [id, order] : orders_) {
          if (order.paid_by == line.paid_by) order.paid_by.reset();
        }
        orders_[named.order].paid_by = line.paid_by;
        break;
      case kReplaced:
      case kUnsettled:
        if (const auto won = winners_.find(line.nonce);
            won != winners_.end() && (line.kind == kUnsettled || named.has(won->second.payment.id().hex())))
          winners_.erase(won);
        break;
      default:
        break;
    }
  }

  void note_winner(const WalletLine& line, const NonceUse& named, Winner::By by) {
    const std::vector<RawTx> spends = named.spends();
    const bool is_first = spends.front().id().hex() == line.id;
    winners_.insert_or_assign(line.nonce,
                              Winner{is_first ? spends.front() : spends.back(), by, line.gateways});
    orders_[named.order].finished |= !is_first && named.is_cancelled();
  }

  std::string old_order_of(const RawTx& payment) {
    std::erase_if(old_firsts_, [&](const RawTx& first) { return orders_[first.id().hex()].finished; });
    for (const RawTx& first : old_firsts_) {
      if (have_same_terms(first, payment)) return first.id().hex();
    }
    return old_firsts_.emplace_back(payment).id().hex();
  }

  // Without an id, the latest use of the nonce. An id that is cut short counts only if it fits one alone.
  NonceUse* find(const WalletLine& line) {
    const bool is_whole = TxId::parse(line.id).has_value();
    NonceUse* found = nullptr;
    for (NonceUse& use : uses_ | std::views::reverse) {
      if (use.nonce != line.nonce || !(line.id.empty() || use.has(line.id))) continue;
      if (use.struck_out && !is_whole) continue;
      if (line.id.empty() || is_whole) return &use;
      if (std::exchange(found, &use) != nullptr) return nullptr;
    }
    return found;
  }

  void strike_out(NonceUse& use, const std::string& id) {
    has_struck_out_ = true;
    const auto place = uses_.begin() + (&use - uses_.data());
    if (!use.payment) {
      uses_.erase(place);
      return;
    }
    NonceUse standing = use;
    use.struck_out = true;
    if (!use.replacement || use.replacement->id().hex() != id) return;
    standing.replacement.reset();
    standing.expiry = use.payment->header().expiry;
    uses_.insert(place + 1, std::move(standing));
  }

  // Older programs gave a refused order any nonce.
  void supersede_struck_out(const std::string& order, const RawTx& payment) {
    std::erase_if(uses_, [&](const NonceUse& use) { return use.struck_out && use.has(payment.id().hex()); });
    for (NonceUse& use : uses_) use.given_up |= use.struck_out && use.order == order;
  }

  std::string_view network_;
  std::vector<NonceUse> uses_;                 // in the order of their signing
  std::map<std::string, WalletOrder> orders_;  // without their attempts
  std::map<std::uint64_t, Winner> winners_;
  std::vector<RawTx> old_firsts_;  // of the oldest programs' unreported orders
  bool has_struck_out_ = false;
  // The last payment was for another network. A conflict's line follows its payment's.
  bool elsewhere_ = false;
};

}  // namespace

std::vector<RawTx> WalletOrder::payments() const {
  std::vector<RawTx> all;
  for (const NonceUse& use : attempts) std::ranges::copy(use.spends(), std::back_inserter(all));
  return {all.rbegin(), all.rend()};
}

bool WalletOrder::has(const TxId& payment_id) const {
  return std::ranges::count(payments(), payment_id, &RawTx::id) > 0;
}

OrderBook OrderBook::read(std::span<const WalletLine> lines, Network network) {
  BookReader reader(network);
  for (const WalletLine& line : lines) reader.take(line);
  return reader.book();
}

const WalletOrder* OrderBook::find(std::string_view id) const {
  const auto found = std::ranges::find(orders.rbegin(), orders.rend(), id, &WalletOrder::id);
  return found == orders.rend() ? nullptr : &*found;
}

const Winner* OrderBook::winner_of(std::uint64_t nonce) const {
  const auto found = winners.find(nonce);
  return found == winners.end() ? nullptr : &found->second;
}

}  // namespace larkspur
