// A step's long lists, in a form that can be compared.
#pragma once

#include "store/ledger/step.hpp"

namespace larkspur {

inline auto contents_of(const Step& step) {
  std::vector<std::vector<Bytes>> lists;
  for (const StepBlock& block : step.blocks) {
    for (const auto* list : {&block.transactions, &block.failed}) {
      lists.emplace_back();
      for (const RawTx& raw : *list) lists.back().emplace_back(raw.bytes().begin(), raw.bytes().end());
    }
  }
  std::vector<std::pair<Sender, PolicyData>> accounts;
  accounts.reserve(step.accounts.size());
  for (const auto& [key, account] : step.accounts) accounts.emplace_back(key, account);
  return std::pair(lists, accounts);
}

}  // namespace larkspur
