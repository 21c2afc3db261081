// Who pays for each of a plan's transactions, and with which nonce. wallets.cpp makes the keys and the bytes.
#pragma once

#include "chain/larkspur_chain.hpp"
#include "lab/scenario/plan/plan.hpp"

namespace larkspur::lab {

Spend spend_of(const Plan& plan, TxIndex tx);
// Whether it has a funded payer and pays the chain's least fee.
bool is_paid_for(const Plan& plan, TxIndex tx);
// It has not expired before this, by any node's clock.
Duration alive_until(const Plan& plan, TxIndex tx);
// Costs about 20 us.
PublicKey key_of(const Plan& plan, Payer payer);
// The bytes of transaction `tx`, signed when its node's wall clock shows `minute`. Safe to call from many
// threads; costs about 50 us.
RawTx sign_planned(const Plan& plan, TxIndex tx, Minute minute);

// The payment to shop 0 that this block may confirm, though no node was sent it. Its key signs nothing else.
RawTx sign_unrelayed(const Plan& plan, BlockNumber block, Minute minute);

// Each half of a double spend pays one of two shops. Shop 0 is also paid by every overspender, and by the
// scenario's share of `sales`.
inline constexpr std::uint32_t kShops = 2;
std::optional<std::uint32_t> shop_paid_by(const Plan& plan, TxIndex tx);
PublicKey shop_key(const Plan& plan, std::uint32_t shop);

}  // namespace larkspur::lab
