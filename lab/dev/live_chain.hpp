// Runs a `BlockMaker` beside real nodes, through their HTTP APIs alone, as a chain's own software would.
//
// Every two seconds the next maker in turn gives a draft, and that is the block. If none answers in time, the
// block is empty. `RosterKeeper` drops an absent maker and takes it back. Without makers, a block is the best
// that the first running node has in its pool. A node that was down catches up when it returns.
#pragma once

#include <span>

#include "lab/blocks/roster_keeper.hpp"
#include "lab/dev/block_maker.hpp"
#include "lab/testnet/chain/maker_requests.hpp"

namespace larkspur::lab {

struct BlockPace {
  Duration every = std::chrono::seconds(2);
  std::size_t kept = 2400;  // the 80 minutes that a snapshot should bring
  std::size_t bytes = 8 << 20;
  std::size_t makers = 0;  // the first nodes, which must have been started with `--make-blocks`
};

// For its loop's thread only. The loop must not run again once this is destroyed.
class LiveChain {
 public:
  struct Node : NodeDoor {
    asio::ip::address api_host = asio::ip::address_v4::loopback();
  };

  LiveChain(asio::io_context& loop, const Balances& balances, Duration confirm_after = {},
            BlockPace pace = {})
      : loop_(loop), pace_(pace), maker_(balances, confirm_after, pace.kept), roster_(pace.makers) {}

  // Call it every few milliseconds, with the same nodes in the same order. Block 1 comes as soon as the
  // makers have told their keys. Throws if a node refuses the chain for good.
  void step(std::span<const Node> nodes);
  std::uint64_t height() const { return maker_.height(); }
  const Ledger& ledger() const { return maker_; }
  // What the roster has for the maker at this place in the list of nodes.
  std::optional<MakerKey> listed_key(std::size_t node) const { return roster_.listed_key(node); }

  // If set, it is shown each block as that is made.
  std::function<void(const MadeBlock&)> on_block;

 private:
  struct Follower {
    Follower(asio::io_context& loop, const asio::ip::address& host) : client(loop, host) {}
    ApiClient client;
    ChainFeeder feeder{client};
    std::uint16_t port = 0;    // all that follows is true of the life that had this one
    std::uint64_t height = 0;  // that it has taken
    std::optional<MakerKey> key;
    bool posting = false, asking = false;
    Time post_at = kLongAgo, ask_at = kLongAgo;
  };

  void follow(std::size_t index, const Node& node, Time now);
  std::optional<std::size_t> next_proposer(std::span<const Node> nodes) const;
  void ask_for_block(std::span<const Node> nodes, Now now);
  void make_block(std::span<const RawTx> proposal);

  asio::io_context& loop_;
  BlockPace pace_;
  BlockMaker maker_;
  RosterKeeper roster_;
  std::deque<Follower> followers_;
  std::optional<Time> block_at_;
  bool awaits_proposal_ = false;
  std::optional<std::string> failure_;
};

}  // namespace larkspur::lab
