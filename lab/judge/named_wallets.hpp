// How often spies tie a light wallet's payment to its address. Only the wallet's gateways ever see that
// address, so tracing a stem gains them nothing.
//
// A spy that is given the payment names it. A spy that is asked for a prefix guesses among the light wallets'
// payments that have this prefix and were made at about the right time. It leaves out those that other spies
// were given. If the wallet checks several payments of one key there, only keys that fit every check remain.
//
// Spies are simply told when each payment was made, and which needed a second gateway. No polling of
// gateways could tell them more. So a check of one that needed a second names it.
#pragma once

#include "lab/judge/record/record.hpp"
#include "lab/judge/record/result.hpp"

namespace larkspur::lab {

// Nothing if the run had no light wallets.
std::optional<LightWalletFigures> name_light_wallets(const Plan& plan, const Record& record);

}  // namespace larkspur::lab
