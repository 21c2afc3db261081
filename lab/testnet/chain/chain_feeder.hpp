// Brings one real node to the newest block of a `ChainView`, by the requests of docs/chains/blocks.md. Every
// chain of the lab feeds its nodes through this.
//
// It sends one step, from the newest block on which the node and the chain agree. It sends a snapshot instead
// if the node is new, asks for one, lacks blocks that the chain no longer keeps, or finds the step too large.
#pragma once

#include <filesystem>
#include <future>
#include <set>
#include <tl/expected.hpp>

#include "lab/blocks/made_block.hpp"
#include "lab/testnet/clients/api_client.hpp"

namespace larkspur::lab {

// A step for a node that is behind ends with the block that brings it to this many, or about 40 MB.
inline constexpr std::size_t kPaymentsInStep = 50'000;

// Where a chain's software finds its node.
struct NodeDoor {
  std::uint16_t api_port = 0;    // 0 while it is down or paused
  std::filesystem::path folder;  // its data, with the chain's token

  std::string token() const;
};

// Another thread writes most of it, while the node takes the last. Its blocks must outlast it.
struct NextStep {
  using Blocks = std::vector<const MadeBlock*>;

  static NextStep of(const Blocks& blocks);

  Blocks blocks;
  std::future<std::string> lists;
};

// For its loop's thread only.
class ChainFeeder {
 public:
  struct Failure {
    bool is_passing = true;  // no answer came, or the node asked for patience
    std::string why{};
  };
  // With the height that the node has taken.
  using Done = std::function<void(tl::expected<std::uint64_t, Failure>)>;

  explicit ChainFeeder(ApiClient& client) : client_(client) {}

  // One at a time. The chain needs a block, and must outlive the call. It may grow meanwhile.
  void feed(const NodeDoor& node, const ChainView& chain, bool newest, Done done);
  // The next step will probably be this one.
  void expect(NextStep step) { next_ = std::move(step); }

  // If set, it is shown the node's height whenever that had to be asked for.
  std::function<void(std::uint64_t)> on_read;

 private:
  struct BlockName {
    std::uint64_t height = 0;
    std::string hash;
  };
  struct NodeState {
    std::string version;  // as JSON
    bool needs_snapshot = false;
    std::vector<BlockName> recent{};
  };
  struct Call {
    NodeDoor node;
    const ChainView* chain = nullptr;
    bool newest = false;
    Done done;
    std::set<PublicKey> missing{};
    bool needs_snapshot = false;
    int refusals = 0;
  };

  void read();
  void send();
  BlockName common_block() const;
  std::string head_of_step(const BlockName& keep) const;
  void send_step(const BlockName& keep, NextStep next);
  void send_snapshot(const BlockName& keep);
  // Calls `then` with the node's height if the answer is its state. Otherwise it tries again, or gives up.
  ApiClient::Handler expecting_state(std::function<void(std::uint64_t)> then);
  void take_refusal(const ApiClient::Reply& reply);
  void finish(tl::expected<std::uint64_t, Failure> outcome);

  ApiClient& client_;
  Call call_;
  NextStep next_;
  std::string token_;
  std::optional<NodeState> state_;  // as of its last answer, unless that was a refusal
};

}  // namespace larkspur::lab
