#include "lab/dev/live_chain.hpp"

#include <fmt/format.h>

#include <boost/json.hpp>

#include "lab/testnet/chain/block_feed.hpp"
#include "link/clock.hpp"
#include "node/contact_files.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kReadPoolEvery = std::chrono::milliseconds(200);
constexpr Duration kPostAgainAfter = std::chrono::milliseconds(200);

}  // namespace

void LiveChain::step(std::span<const Node> nodes) {
  while (followers_.size() < nodes.size())
    followers_.push_back({ApiClient(loop_, nodes[followers_.size()].api_host)});
  const Now now = read_clocks();
  if (now.time >= block_at_) {
    block_at_ = now.time + pace_.every;
    blocks_.push_back(maker_.make_block(now));
    if (on_block) on_block(blocks_.back());
    if (blocks_.size() > pace_.kept) blocks_.pop_front();
  }
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const Node& node = nodes[index];
    Follower& follower = followers_[index];
    if (node.api_port == 0) continue;
    if (now.time >= read_at_) {
      read_at_ = now.time + kReadPoolEvery;
      if (!follower.reading) read_pool(follower, node.api_port);
    }
    if (!follower.posting && follower.height < height() && now.time >= follower.post_at)
      post_next_block(follower, node);
  }
}

// `settled=true` also lists the payments that a node has set aside, which may be affordable later.
void LiveChain::read_pool(Follower& follower, std::uint16_t port) {
  follower.reading = true;
  const auto target =
      fmt::format("/v1/pool?after={}&limit=10000&settled=true&terms=false", follower.pool_after);
  follower.client.get(port, target, [this, &follower](const std::optional<ApiClient::Reply>& reply) {
    follower.reading = false;
    if (!reply || reply->status != 200) return;
    const boost::json::value page = boost::json::parse(reply->body);
    for (const boost::json::value& entry : page.at("entries").as_array())
      maker_.show(larkspur_tx(from_hex(entry.at("hex").as_string()).value()), monotonic_time());
    follower.pool_after = page.at("next_after").to_number<std::uint64_t>();
  });
}

void LiveChain::post_next_block(Follower& follower, const Node& node) {
  const std::uint64_t oldest = blocks_.front().height;
  const bool too_far_behind = follower.height + 1 < oldest;
  const Block block = too_far_behind ? snapshot() : blocks_[follower.height + 1 - oldest];
  boost::json::object body = block_to_json(block);
  if (block.height < height()) body["catching_up"] = true;

  follower.posting = true;
  const auto answered = [&follower, height = block.height](const std::optional<ApiClient::Reply>& reply) {
    follower.posting = false;
    if (reply && reply->status == 204) {
      follower.height = height;
      return;
    }
    follower.post_at = monotonic_time() + kPostAgainAfter;
    if (!reply || reply->status != 409) return;
    // It has lost its disk.
    follower.height = boost::json::parse(reply->body).at("height").to_number<std::uint64_t>();
    follower.pool_after = 0;
  };
  follower.client.post_json(node.api_port, "/v1/chain/blocks",
                            read_line(node.folder / kChainTokenFile).value_or(""),
                            boost::json::serialize(body), answered);
}

Block LiveChain::snapshot() const {
  const Block& newest = blocks_.back();
  // This chain has one branch, so the snapshot builds on whatever block a node has, and names no parent.
  Block all{.height = newest.height,
            .accounts = maker_.accounts(),
            .hash = newest.hash,
            .time = newest.time,
            .since = blocks_.front().height - 1};
  for (const Block& block : blocks_) std::ranges::copy(block.confirmed, std::back_inserter(all.confirmed));
  return all;
}

}  // namespace larkspur::lab
