// Reads a step's long lists straight from its text, on several cores. They are nearly all of it.
//
// It knows only *plain* JSON, as every printer writes these lists: any spaces and any order of members, but
// no escape in a string, and no sign, fraction or exponent in a number. It gives no reasons. What it declines
// goes to the JSON parser, which reads all that is read here to the same values, and says what is wrong.
#pragma once

#include <variant>

#include "larkspur/chain.hpp"
#include "larkspur/ledger.hpp"

namespace larkspur {

// The names of an account's key and its two numbers. None if the node keeps no accounts.
using AccountMembers = std::span<const std::string_view>;

// `text` is one object, and spaces.
std::optional<AccountUpdate> read_plain_account(std::string_view text, AccountMembers members);

struct PlainLists {
  using List = std::variant<std::vector<RawTx>, std::vector<AccountUpdate>>;

  // Nothing, unless each list named `transactions`, `failed` or `accounts` is plain, and its items are valid.
  static std::optional<PlainLists> lift(std::string_view text, const Chain& chain, AccountMembers members);

  std::string rest;         // the text, with those lists empty. It need not be JSON
  std::vector<List> lists;  // in its order
};

}  // namespace larkspur
