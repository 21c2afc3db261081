#include "lab/dev/live_chain.hpp"

#include <fmt/format.h>

#include "link/clock.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kPostAgainAfter = std::chrono::milliseconds(200);
constexpr Duration kAskMakersEvery = std::chrono::milliseconds(500);

}  // namespace

void LiveChain::step(std::span<const Node> nodes) {
  if (failure_) throw std::runtime_error(*failure_);
  while (followers_.size() < nodes.size()) followers_.emplace_back(loop_, nodes[followers_.size()].api_host);
  const Now now = read_clocks();
  if (!block_at_) block_at_ = now.time + (pace_.makers == 0 ? Duration{} : RosterKeeper::kAbsentAfter);
  if (height() == 0 && roster_.has_heard_from_all()) block_at_ = now.time;
  if (now.time >= *block_at_) {
    block_at_ = now.time + pace_.every;
    awaits_proposal_ ? make_block({}) : ask_for_block(nodes, now);
  }
  for (std::size_t index = 0; index < nodes.size(); ++index) follow(index, nodes[index], now.time);
}

void LiveChain::follow(std::size_t index, const Node& node, Time now) {
  if (node.api_port == 0) return;
  Follower& follower = followers_[index];
  if (std::exchange(follower.port, node.api_port) != node.api_port)
    std::tie(follower.height, follower.key) = std::pair(0, std::nullopt);
  if (index < pace_.makers && !follower.asking && now >= follower.ask_at) {
    follower.asking = true;
    follower.ask_at = now + kAskMakersEvery;
    ask_maker_key(follower.client, node, [=, this, &follower](const std::optional<MakerKey>& key) {
      follower.asking = false;
      if (!key || follower.port != node.api_port) return;
      follower.key = key;
      roster_.heard_from(index, *key, monotonic_time().time_since_epoch());
    });
  }
  if (follower.posting || follower.height == height() || now < follower.post_at) return;
  follower.posting = true;
  follower.feeder.feed(node, maker_, true, [this, index, &follower](const auto& taken) {
    follower.posting = false;
    follower.height = taken.value_or(0);
    if (taken) return;
    follower.post_at = monotonic_time() + kPostAgainAfter;
    if (!taken.error().is_passing) failure_ = fmt::format("node {} {}", index, taken.error().why);
  });
}

std::optional<std::size_t> LiveChain::next_proposer(std::span<const Node> nodes) const {
  const std::size_t count = pace_.makers == 0 ? nodes.size() : pace_.makers;
  for (std::size_t turn = 0; turn < count && height() > 0; ++turn) {
    const std::size_t index = pace_.makers == 0 ? turn : (height() + turn) % count;
    const Follower& follower = followers_[index];
    if (nodes[index].api_port == 0 || nodes[index].api_port != follower.port || follower.height != height())
      continue;
    if (pace_.makers == 0 || (follower.key && roster_.may_build(index))) return index;
  }
  return std::nullopt;
}

void LiveChain::ask_for_block(std::span<const Node> nodes, Now now) {
  const auto index = next_proposer(nodes);
  if (!index) return make_block({});
  awaits_proposal_ = true;
  auto take = [this, parent = height()](const std::optional<Proposal>& proposal) {
    if (parent != height()) return;
    if (proposal && proposal->complete) roster_.hand_over(proposal->payments, parent);
    make_block(proposal.value_or(Proposal{}).payments);
  };
  ApiClient& client = followers_[*index].client;
  if (pace_.makers == 0) return ask_best(client, nodes[*index], pace_.bytes, take);
  ask_draft(client, nodes[*index], maker_.block_at(height())->hash, block_time(now), pace_.bytes, take);
}

void LiveChain::make_block(std::span<const RawTx> proposal) {
  awaits_proposal_ = false;
  const Now now = read_clocks();
  roster_.update(now.time.time_since_epoch(), height(), height(),
                 std::bind_front(&BlockMaker::is_over, &maker_));
  const MadeBlock& block = maker_.make_block(now, proposal, roster_.roster());
  if (on_block) on_block(block);
}

}  // namespace larkspur::lab
