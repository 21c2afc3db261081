// Accounts that never pay, and that are so many that a step needs room on the disk.
//
// Each block up to `kLastHeight` gives them all its height for a balance.
#pragma once

#include "tests/model/checks/model.hpp"

namespace larkspur::model {

struct Crowd {
  static constexpr std::size_t kSize = 6000;
  static constexpr std::uint64_t kLastHeight = 20;
  // On the disk, for a step that lists them.
  static constexpr std::size_t kRoom = kSize * 256;

  static std::string key(std::size_t member) { return fmt::format("{:064x}", member); }
  static std::uint64_t balance_at(std::uint64_t height) { return std::min(height, kLastHeight); }

  static void check(TestedNode& node, const Model& model) {
    for (const std::size_t member : {std::size_t{1}, kSize - 1, kSize}) {
      const boost::json::value balance = node.get("/v1/accounts/" + key(member)).body.at("balance");
      if (balance != balance_at(model.ledger.tip().height))
        model.transcript.wrong("account: one of the crowd has a wrong balance");
    }
  }
};

}  // namespace larkspur::model
