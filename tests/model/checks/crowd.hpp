// Accounts that never pay, and that are so many that the ledger rewrites their file every few blocks.
//
// Each post up to `kLastHeight` gives them all its height for a balance.
#pragma once

#include "tests/model/checks/model.hpp"

namespace larkspur::model {

struct Crowd {
  static constexpr std::size_t kSize = 6000;
  static constexpr std::uint64_t kLastHeight = 20;

  static std::string key(std::size_t member) { return fmt::format("{:064x}", member); }

  static void join(const Post& post, std::span<boost::json::object> parts) {
    for (std::size_t member = 1; member <= kSize && post.height <= kLastHeight; ++member) {
      parts[member % parts.size()]["accounts"].as_array().push_back(
          {{"key", key(member)}, {"balance", post.height}, {"next_nonce", 0}});
    }
  }

  // On the disk, while the node takes this post and drops its blocks up to `tip`.
  static std::size_t room_for(const Post& post, std::uint64_t tip) {
    const std::uint64_t dropped = std::min(tip, kLastHeight) - std::min(post.builds_on, kLastHeight);
    return kSize * std::max<std::size_t>(post.height <= kLastHeight ? 112 : 0, dropped * 48);
  }

  static void check(TestedNode& node, const Model& model) {
    ToldLedger crowded = model.ledger;
    crowded.drop_above(kLastHeight);
    for (const std::size_t member : {std::size_t{1}, kSize - 1, kSize}) {
      const boost::json::value balance = node.get("/v1/accounts/" + key(member)).body.at("balance");
      if (balance != crowded.tip().height)
        model.transcript.wrong("account: one of the crowd has a wrong balance");
    }
  }
};

}  // namespace larkspur::model
