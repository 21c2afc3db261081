// The chain's software beside the node. It sends steps as docs/chains/blocks.md says, tells the model of
// each, and holds the node's answers to that.
#pragma once

#include "tests/model/checks/shop.hpp"
#include "tests/model/script.hpp"

namespace larkspur::model {

class ChainSoftware {
 public:
  ChainSoftware(Model& model, std::span<Shop> shops, const ReferenceChain& chain, Disk& disk,
                const Script& script)
      : model_(model), shops_(shops), chain_(chain), disk_(disk), with_crowd_(script.tries_the_disk) {}

  // Sends the blocks that the node lacks, in one step or several, or else a heartbeat.
  void post_blocks(TestedNode& node);
  // The newest of the node's blocks that still stands.
  std::uint64_t common_height() const { return model_.ledger.last_on(chain_).height; }
  // Skips the blocks between the two heights. It may do so in a plain step, if it keeps all that stand.
  void post_snapshot(TestedNode& node, std::uint64_t keep, std::uint64_t since);
  // Sends a step or snapshot that the node must refuse.
  void post_badly(TestedNode& node);
  // Finds out what became of a step that got no answer, and sends it again if need be.
  void retry(TestedNode& node);
  // The node's folder has gone back in time.
  void forget_unanswered() { unanswered_.reset(); }

 private:
  struct Plan {
    std::uint64_t keep = 0;
    std::uint64_t first = 0;  // of its blocks, which are none if this is above the last
    std::uint64_t last = 0;
    bool is_snapshot = false;
    bool resets = false;   // it drops blocks that the node may have forgotten
    Duration last_time{};  // of that block
    ToldLedger before{};
  };
  using AccountList = std::map<std::string, Account>;

  // Whether the node must refuse a plain step that keeps so much, and whether it may.
  bool must_need_snapshot(std::uint64_t keep) const;
  bool may_need_snapshot(TestedNode& node, std::uint64_t keep);
  void begin(TestedNode& node, Plan plan);
  void tell(const Plan& plan);
  void send(TestedNode& node, const Plan& plan);
  AccountList accounts_for(const Plan& plan) const;
  Answer ask(TestedNode& node, const Plan& plan, const AccountList& accounts);
  Answer ask(TestedNode& node, boost::json::object head, const boost::json::array& blocks,
             const AccountList& accounts, bool is_snapshot, const TestedNode::Meanwhile& meanwhile = {});
  boost::json::object head_of(TestedNode& node, std::uint64_t keep, bool newest) const;
  void check_state(const boost::json::object& state) const;
  [[noreturn]] void diverge(const std::string& kind, const Answer& answer) const;

  Model& model_;
  std::span<Shop> shops_;
  const ReferenceChain& chain_;
  Disk& disk_;
  bool with_crowd_;
  std::optional<Plan> unanswered_;
};

}  // namespace larkspur::model
