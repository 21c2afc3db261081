// Runs a `BlockMaker` beside real nodes, through their HTTP APIs alone, as a chain's own software would.
//
// Every two seconds it makes a block of the best that the first running node has in its pool. It looks up
// only the payments that it lacks. Each node gets every block in order, and one that was down catches up when
// it returns.
#pragma once

#include <filesystem>
#include <span>

#include "lab/dev/block_maker.hpp"
#include "lab/testnet/clients/api_client.hpp"

namespace larkspur::lab {

struct BlockPace {
  Duration every = std::chrono::seconds(2);
  std::size_t kept = 2100;  // 70 minutes' worth, which is as long as any payment lives
  std::size_t bytes = 8 << 20;
};

// For its loop's thread only. The loop must not run again once this is destroyed.
class LiveChain {
 public:
  struct Node {
    std::uint16_t api_port = 0;    // 0 while it is down or paused
    std::filesystem::path folder;  // its data, with the chain's token
    asio::ip::address api_host = asio::ip::address_v4::loopback();
  };

  LiveChain(asio::io_context& loop, const Balances& balances, Duration confirm_after = {},
            BlockPace pace = {})
      : loop_(loop), pace_(pace), maker_(balances, confirm_after) {}

  // Call it every few milliseconds, with the same nodes in the same order. The first call makes block 1.
  void step(std::span<const Node> nodes);
  std::uint64_t height() const { return maker_.height(); }

  // If set, it is shown each block as that is made.
  std::function<void(const Block&)> on_block;

 private:
  struct Follower {
    ApiClient client;
    std::uint64_t height = 0;  // that it has taken
    // Its newest block, if it has just said so. A post that had no answer may have been taken.
    std::optional<BlockHash> tip{};
    bool posting = false, reading = false;
    Time post_at = kLongAgo;
  };

  void read_pool(Follower& follower, std::uint16_t port);
  void look_up(Follower& follower, std::uint16_t port, std::span<const TxId> ids);
  void post_next_block(Follower& follower, const Node& node);
  // Of the whole chain, for a node that is further behind than the blocks that are kept.
  Block snapshot(const std::optional<BlockHash>& parent) const;

  asio::io_context& loop_;
  BlockPace pace_;
  BlockMaker maker_;
  std::deque<Block> blocks_;  // the newest
  std::deque<Follower> followers_;
  Time block_at_ = kLongAgo, read_at_ = kLongAgo;
};

}  // namespace larkspur::lab
