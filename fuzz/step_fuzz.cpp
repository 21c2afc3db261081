// The body of POST /v1/chain. What parses must be all that store/ledger/step.hpp lets the store assume.
#include "chain/larkspur_node.hpp"
#include "fuzz/input.hpp"
#include "fuzz/sound_blocks.hpp"
#include "node/api/step_json.hpp"

namespace larkspur::fuzz {

void run(Input input) {
  const auto posted = StepJson(larkspur_node(), larkspur_chain(), true).step(text_of(input.rest()));
  require(posted || !posted.error().complaint.empty(), "a refusal says why");
  if (!posted) return;
  require(posted->step.lists_senders != posted->unlisted_sender.has_value(), "an unlisted sender is named");
  require_sound(posted->step);
}

}  // namespace larkspur::fuzz
