// The body of POST /v1/chain. What parses must be all that store/ledger/step.hpp lets the store assume.
#include "chain/larkspur_node.hpp"
#include "fuzz/input.hpp"
#include "fuzz/sound_blocks.hpp"
#include "node/api/step_json.hpp"
#include "tests/node/step_contents.hpp"

namespace larkspur::fuzz {

void run(Input input) {
  const StepJson json(larkspur_node(), larkspur_chain(), true);
  const std::string_view text = text_of(input.rest());
  const auto posted = json.step(text);
  require(posted || !posted.error().complaint.empty(), "a refusal says why");
  if (!posted) return;
  require(posted->step.lists_senders != posted->unlisted_sender.has_value(), "an unlisted sender is named");
  require_sound(posted->step);
  const auto parsed = json.step(text, StepJson::Lists(json));
  require(parsed && contents_of(parsed->step) == contents_of(posted->step), "plain lists read as JSON does");
}

}  // namespace larkspur::fuzz
