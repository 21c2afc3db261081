// The reference chain, and what its software posts to a node: docs/chains/blocks.md.
#pragma once

#include <boost/json/object.hpp>

#include "tests/model/world/payment.hpp"

namespace larkspur::model {

using Accounts = std::array<Account, kPayers>;

// A block of the chain, or a snapshot of it up to that block.
struct Post {
  std::uint64_t height = 0;
  std::uint64_t serial = 0;  // stands for its hash. That of height 0 is all zeros.
  Duration made_at{};
  Accounts accounts{};  // all of them, after it
  PaymentSet listed;
  std::uint64_t builds_on = 0;         // a height
  std::optional<std::uint64_t> since;  // of a snapshot

  bool complete() const { return !since || *since <= builds_on; }
  std::string hash() const;
};

class ReferenceChain {
 public:
  const Post& at(std::uint64_t height) const { return branch_.at(height); }
  const Post& tip() const { return branch_.back(); }
  bool has(const Post& post) const {
    return post.height <= tip().height && at(post.height).serial == post.serial;
  }
  // The newest height at which no block had been made after that date.
  std::uint64_t height_at(Duration date) const;

  // Adds a block with those of `offered` that are valid now. It first sets the balances that are given.
  void extend(const Payments& payments, const PaymentSet& offered,
              const std::array<std::optional<std::uint64_t>, kPayers>& balances = {});
  void drop(std::uint64_t blocks);

  Post snapshot(std::uint64_t builds_on, std::uint64_t since) const;
  // The requests that bring a post to a node, in order. Only a snapshot can have several.
  std::vector<boost::json::object> requests(const Post& post, const Payments& payments, std::size_t parts,
                                            bool with_time) const;

 private:
  std::vector<Post> branch_{1};
  std::uint64_t blocks_made_ = 0;
};

}  // namespace larkspur::model
