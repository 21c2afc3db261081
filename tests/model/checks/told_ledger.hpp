// The blocks and snapshots that a node has been given and that still stand, and what follows from them.
#pragma once

#include "tests/model/world/chain.hpp"

namespace larkspur::model {

class ToldLedger {
 public:
  enum class Verdict : std::uint8_t {
    kNone,
    kConfirmed,
    kReplaced,
    kUnproven,  // an incomplete snapshot spent its nonce
  };

  const Post& tip() const { return posts_.back(); }
  const Account& account_of(const Payment& payment) const { return tip().accounts[payment.payer]; }
  bool may_have_forgotten_blocks() const { return was_deep_; }
  // The newest that is still on the chain's branch.
  const Post& last_on(const ReferenceChain& chain) const {
    return *std::find_if(posts_.rbegin(), posts_.rend(), [&](const Post& post) { return chain.has(post); });
  }

  // The first that lists it. A later one that lists it again changes nothing.
  const Post* listing(const Payment& payment) const {
    if (!listed_[payment.number]) return nullptr;
    return &*std::ranges::find_if(posts_, [&](const Post& post) { return post.listed[payment.number]; });
  }
  Verdict verdict(const Payment& payment) const {
    if (listed_[payment.number]) return Verdict::kConfirmed;
    const auto spent = std::ranges::partition_point(
        posts_, [&](const Post& post) { return post.accounts[payment.payer].next_nonce <= payment.nonce; });
    if (spent == posts_.end()) return Verdict::kNone;
    return spent->complete() ? Verdict::kReplaced : Verdict::kUnproven;
  }

  void add(const Post& post) {
    posts_.push_back(post);
    listed_ |= post.listed;
    was_deep_ = posts_.size() > kLeastDepth || (was_deep_ && post.builds_on != 0);
  }
  void drop_above(std::uint64_t height) {
    while (tip().height > height) posts_.pop_back();
    listed_.reset();
    for (const Post& post : posts_) listed_ |= post.listed;
  }

 private:
  static constexpr std::size_t kLeastDepth = 100;

  std::vector<Post> posts_{1};
  bool was_deep_ = false;
  PaymentSet listed_;
};

}  // namespace larkspur::model
