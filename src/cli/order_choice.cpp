#include "cli/order_choice.hpp"

#include <fmt/format.h>

namespace larkspur {
namespace {

using EqualOrders = std::vector<const WalletOrder*>;  // the oldest first

bool has_terms_of(const PayRequest& request, const RawTx& payment) {
  return amount_of(payment) == request.amount &&
         payee_of(payment) == load<PublicKey>(from_hex(request.payee).value(), 0) &&
         std::ranges::equal(memo_in(payment), Bytes(request.memo.begin(), request.memo.end()));
}

const WalletOrder* find_resumed(const PayRequest& request, const EqualOrders& equal,
                                const LedgerView& ledger) {
  // A payment's id names its order, however often the command is run.
  if (const auto named = TxId::parse(request.give_up + request.was_paid)) {
    auto order = std::ranges::find_if(equal, [&](const WalletOrder* each) {
      return std::ranges::count(each->payments(), *named, &RawTx::id) > 0;
    });
    // Giving up a cancelled one made the next.
    if (order != equal.end() && (*order)->newest().given_up && (*order)->newest().is_cancelled())
      order = std::find_if_not(order + 1, equal.end(), std::mem_fn(&WalletOrder::is_named));
    if (order != equal.end()) return *order;
  }
  const auto may_be_again = [](const WalletOrder* order) { return !order->call || order->call->again; };
  for (const bool again : {request.again, true}) {
    for (const WalletOrder* order : equal) {
      if (order->is_unfinished() && !order->is_named() &&
          (may_be_again(order) == again || (again && order->printed)))
        return order;
    }
  }
  // The retry of a command whose order has been cancelled since. A script that always gives --again has no
  // other way to say that an order is new, so for it that ends.
  const WalletOrder* last = equal.empty() ? nullptr : equal.back();
  const bool is_retry = last != nullptr && !last->reported && !last->newest().given_up && !last->is_named();
  return is_retry && (!request.again || (may_be_again(last) && !ledger.is_over(last->newest()))) ? last
                                                                                                 : nullptr;
}

Outcome check_no_repeat(const PayRequest& request, const WalletOrder& last, WalletBackend& backend) {
  const std::string id = last.payment().id().hex();
  // Whoever repeats an order with another fee means to correct it. A block may have taken it meanwhile.
  const bool has_other_flags =
      last.call ? last.call->fees != call_of(request).fees : request.fee.exactly.has_value();
  if (has_other_flags && request.fee.exactly != fee_of(last.payment())) {
    return tl::unexpected(fmt::format(
        "this is the payment {0} with only another fee, and both would be paid. To raise its fee, use "
        "`larkspur wallet bump {0}`. To pay a second time, give a new --order, or add --again.",
        id));
  }
  const auto is_confirmed = [&](const RawTx& payment) {
    return backend.state_of(payment.id()) == "confirmed";
  };
  if (last.confirmed() || std::ranges::any_of(last.payments(), is_confirmed)) return {};
  return tl::unexpected(
      fmt::format("this is the same order as payment {}, which may yet be confirmed. To pay a second "
                  "time, give a new --order, or add --again.",
                  id));
}

// A script may add --again in a retry.
Outcome check_none_unfinished(const EqualOrders& equal) {
  for (const WalletOrder* order : equal) {
    if (!order->is_unfinished() || order->is_named() || order->newest().given_up) continue;
    return tl::unexpected(
        fmt::format("payment {} is for an equal order that is unfinished. Finish that without --again.",
                    order->payment().id().hex()));
  }
  return {};
}

}  // namespace

OrderCall call_of(const PayRequest& request) {
  const auto word = [](std::optional<std::uint64_t> fee) { return fee ? std::to_string(*fee) : "-"; };
  return {.again = request.again && request.order.empty(),
          .fees = word(request.fee.exactly) + "/" + word(request.fee.limit)};
}

tl::expected<const WalletOrder*, std::string> choose_order(const PayRequest& request,
                                                           const LedgerView& ledger, WalletBackend& backend) {
  if (!request.order.empty()) {
    const WalletOrder* named = ledger.book().find(request.order);
    if (named == nullptr || has_terms_of(request, named->payment())) return named;
    return tl::unexpected(fmt::format("that --order has another payee, amount or memo. Its payment is {}.",
                                      named->payment().id().hex()));
  }
  EqualOrders equal;
  const WalletOrder* last = nullptr;  // of the live ones
  for (const WalletOrder& order : ledger.book().orders) {
    if (!has_terms_of(request, order.payment())) continue;
    equal.push_back(&order);
    const NonceUse& use = order.newest();
    if (!use.given_up && !ledger.is_over(use) && (last == nullptr || last->newest().nonce <= use.nonce))
      last = &order;
  }
  const WalletOrder* resumed = find_resumed(request, equal, ledger);
  if (resumed != nullptr && resumed->printed && resumed->is_unfinished() && request.give_up.empty() &&
      request.was_paid.empty()) {
    return tl::unexpected(fmt::format(
        "an equal command was cut off just as it succeeded, so this one may be its retry or a new order. "
        "Finish that one first, by adding --order {}",
        resumed->id));
  }
  if (resumed == nullptr && request.again) return check_none_unfinished(equal).map([&] { return resumed; });
  if (resumed != nullptr || last == nullptr) return resumed;
  return check_no_repeat(request, *last, backend).map([&] { return resumed; });
}

std::vector<RefusedUse> refused_for(const PayRequest& request, const OrderBook& book) {
  std::vector<RefusedUse> meant;
  std::ranges::copy_if(book.refused, std::back_inserter(meant), [&](const RefusedUse& each) {
    return request.order.empty() ? !each.is_named && has_terms_of(request, each.use.spends().front())
                                 : each.use.order == request.order;
  });
  return meant;
}

}  // namespace larkspur
