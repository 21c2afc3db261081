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
constexpr std::size_t kLargestLookup = 10'000;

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

void LiveChain::read_pool(Follower& follower, std::uint16_t port) {
  follower.reading = true;
  const auto target = fmt::format("/v1/pool/best?max_bytes={}&hex=false&terms=false", pace_.bytes);
  follower.client.get(port, target, [this, &follower, port](const std::optional<ApiClient::Reply>& reply) {
    follower.reading = false;
    if (!reply || reply->status != 200) return;
    const boost::json::value best = boost::json::parse(reply->body);
    std::vector<TxId> ids;
    for (const boost::json::value& entry : best.at("entries").as_array())
      ids.push_back(TxId::parse(entry.at("id").as_string()).value());
    look_up(follower, port, maker_.propose(std::move(ids), monotonic_time()));
  });
}

// Any beyond one request's worth are asked for after the next reading.
void LiveChain::look_up(Follower& follower, std::uint16_t port, std::span<const TxId> ids) {
  if (ids.empty()) return;
  boost::json::array asked;
  for (const TxId& id : ids.first(std::min(ids.size(), kLargestLookup))) asked.emplace_back(id.hex());
  follower.reading = true;
  const auto answered = [this, &follower](const std::optional<ApiClient::Reply>& reply) {
    follower.reading = false;
    if (!reply || reply->status != 200) return;
    const boost::json::value answer = boost::json::parse(reply->body);
    for (const boost::json::value& hex : answer.at("found").as_array())
      maker_.show(larkspur_tx(from_hex(hex.as_string()).value()));
  };
  follower.client.post_json(port, "/v1/transactions/lookup", "",
                            boost::json::serialize(boost::json::object{{"ids", std::move(asked)}}), answered);
}

void LiveChain::post_next_block(Follower& follower, const Node& node) {
  const std::uint64_t oldest = blocks_.front().height;
  const bool too_far_behind = follower.height + 1 < oldest;
  const Block block = too_far_behind ? snapshot(follower.tip) : blocks_[follower.height + 1 - oldest];
  boost::json::object body = block_to_json(block);
  if (block.height < height()) body["catching_up"] = true;

  follower.posting = true;
  const auto answered = [&follower, height = block.height](const std::optional<ApiClient::Reply>& reply) {
    follower.posting = false;
    follower.tip.reset();
    if (reply && reply->status == 204) {
      follower.height = height;
      return;
    }
    follower.post_at = monotonic_time() + kPostAgainAfter;
    if (!reply || reply->status != 409) return;
    // It has lost its disk, or wants a snapshot's parent.
    const boost::json::object refusal = boost::json::parse(reply->body).as_object();
    follower.height = refusal.at("height").to_number<std::uint64_t>();
    const boost::json::value* hash = refusal.if_contains("hash");
    follower.tip = hash != nullptr ? TxId::parse(hash->as_string()).value().bytes : BlockHash{};
  };
  follower.client.post_json(node.api_port, "/v1/chain/blocks",
                            read_line(node.folder / kChainTokenFile).value_or(""),
                            boost::json::serialize(body), answered);
}

Block LiveChain::snapshot(const std::optional<BlockHash>& parent) const {
  const Block& newest = blocks_.back();
  Block all{.height = newest.height,
            .accounts = maker_.accounts(),
            .hash = newest.hash,
            .parent = parent,
            .time = newest.time,
            .since = blocks_.front().height - 1};
  for (const Block& block : blocks_) std::ranges::copy(block.confirmed, std::back_inserter(all.confirmed));
  return all;
}

}  // namespace larkspur::lab
