#include "tests/model/chain_software.hpp"

#include <boost/json/serialize.hpp>

namespace larkspur::model {

void ChainSoftware::post_blocks(TestedNode& node) {
  const std::uint64_t common = common_height(), tip = chain_.tip().height;
  if (tip == 0) return;
  if (common == tip) {
    model_.transcript.note("the chain repeats its last post");
    unanswered_ = model_.ledger.tip();
    is_new_ = false;
    return retry(node);
  }
  model_.transcript.note("the chain posts blocks {} to {}", common + 1, tip);
  for (std::uint64_t height = common + 1; height <= tip; ++height) begin(node, chain_.at(height), 1);
}

void ChainSoftware::post_snapshot(TestedNode& node, std::uint64_t since, std::size_t parts) {
  const Post post = chain_.snapshot(common_height(), since);
  model_.transcript.note("the chain posts {} snapshot at {}, on block {}, since {}, in {} part(s)",
                         post.complete() ? "a complete" : "an INCOMPLETE", post.height, post.builds_on, since,
                         parts);
  begin(node, post, parts);
}

void ChainSoftware::begin(TestedNode& node, const Post& post, std::size_t parts) {
  if (post.builds_on < model_.ledger.tip().height) model_.drop_above(post.builds_on);
  model_.tell(post);
  unanswered_ = post;
  parts_ = parts;
  is_new_ = true;
  retry(node);
}

void ChainSoftware::retry(TestedNode& node) {
  if (!unanswered_) return;
  const Post post = *unanswered_;
  const bool newest = post.height == chain_.tip().height;
  const bool counts = with_time_ && newest && is_new_;
  if (counts) model_.dates.block_said(post.made_at);
  if (is_new_) {
    const bool hides =
        post.since && (chain_.snapshot(post.builds_on, post.builds_on).listed & ~post.listed).any();
    for (Shop& shop : shops_) shop.posting(post, hides);
  }
  for (const auto& request : chain_.requests(post, model_.payments, post.since ? parts_ : 1, with_time_)) {
    const Answer answer = node.post_block(request);
    if (answer.status != 204)
      model_.transcript.wrong("block: " + answer.code(), boost::json::serialize(answer.body));
  }
  // After a death it may have been a repeat.
  if (counts && post.made_at >= model_.started_at) model_.dates.block_taken();
  model_.current_at = newest ? std::optional(true_date()) : std::nullopt;
  unanswered_.reset();
}

}  // namespace larkspur::model
