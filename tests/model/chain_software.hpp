// The chain's software beside the node. It posts as docs/chains/blocks.md says, and tells the model each
// time.
#pragma once

#include "tests/model/checks/shop.hpp"
#include "tests/model/script.hpp"

namespace larkspur::model {

class ChainSoftware {
 public:
  ChainSoftware(Model& model, std::span<Shop> shops, const ReferenceChain& chain, Disk& disk,
                const Script& script)
      : model_(model),
        shops_(shops),
        chain_(chain),
        disk_(disk),
        with_time_(script.blocks_have_time),
        with_crowd_(script.tries_the_disk),
        with_mishaps_(script.has_mishaps),
        numbers_parts_(script.numbers_parts) {}

  // Posts the blocks that the node lacks, or else repeats the newest.
  void post_blocks(TestedNode& node);
  // The height that the next post builds on.
  std::uint64_t common_height() const { return model_.ledger.last_on(chain_).height; }
  void post_snapshot(TestedNode& node, std::uint64_t builds_on, std::uint64_t since, std::size_t parts);
  // Posts a block or snapshot that the node can't read or place.
  void post_badly(TestedNode& node);
  // Posts again what got no answer.
  void retry(TestedNode& node);

 private:
  void send(TestedNode& node);
  void send_parts(TestedNode& node, std::span<boost::json::object> parts);
  // It must be taken.
  void deliver(TestedNode& node, const boost::json::object& request);
  Answer post_part(TestedNode& node, const boost::json::object& request);
  void begin(TestedNode& node, const Post& post, std::size_t parts);

  Model& model_;
  std::span<Shop> shops_;
  const ReferenceChain& chain_;
  Disk& disk_;
  bool with_time_;
  bool with_crowd_;
  bool with_mishaps_;
  bool numbers_parts_;
  std::optional<Post> unanswered_;
  std::size_t parts_ = 1;
  std::size_t next_part_ = 0;    // the first that has had no answer
  std::size_t room_needed_ = 0;  // by that post, in bytes
  bool is_new_ = false;
  bool resets_ = false;
};

}  // namespace larkspur::model
