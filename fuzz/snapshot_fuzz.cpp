// The body of PUT /v1/chain/snapshot, after a byte that says into what pieces it is cut. The cuts must change
// nothing, a body that breaks off must be refused, and what is taken must be a sound step.
#include "chain/larkspur_node.hpp"
#include "fuzz/input.hpp"
#include "fuzz/sound_blocks.hpp"
#include "node/api/snapshot_reader.hpp"

namespace larkspur::fuzz {
namespace {

struct Gathered final : SnapshotSink {
  StepOutcome add_block(StepBlock block) override {
    require(step.accounts.empty(), "blocks come before accounts");
    step.blocks.push_back(std::move(block));
    return {};
  }
  StepOutcome add_accounts(std::span<const AccountUpdate> accounts) override {
    step.accounts.insert(step.accounts.end(), accounts.begin(), accounts.end());
    return {};
  }
  StepOutcome put_aside(ByteView note) override {
    return notes.emplace_back(note.begin(), note.end()), StepOutcome();
  }
  tl::expected<Bytes, StepRefusal> take_back(std::uint32_t number) override { return notes.at(number); }

  Step step;
  std::vector<Bytes> notes;
};

// The body of its refusal, or else what it has.
std::string outcome_of(std::string_view text, std::size_t piece) {
  BodyStream body;
  for (std::size_t at = 0; at < text.size(); at += piece) body.push(std::string(text.substr(at, piece)), {});
  body.finish();
  const StepJson json(larkspur_node(), larkspur_chain(), true);
  SnapshotReader reader(json, body);
  auto head = reader.read_head();
  if (!head) return head.error().body;
  Gathered sink;
  sink.step = std::move(*head);
  const auto rest = reader.read_rest(sink);
  if (!rest) return rest.error().body;
  require_sound(sink.step);
  return std::to_string(sink.step.blocks.size()) + " and " + std::to_string(sink.step.accounts.size());
}

}  // namespace

void run(Input input) {
  const std::size_t piece = 1 + input.below(256);
  const std::string_view text = text_of(input.rest());
  const std::string whole = outcome_of(text, text.size());
  require(outcome_of(text, piece) == whole, "the cuts change nothing");
  const auto is_refused = [](const std::string& outcome) { return outcome.starts_with('{'); };
  if (is_refused(whole)) return;
  const std::size_t end = text.rfind('}');
  require(is_refused(outcome_of(text.substr(0, end - std::min(end, piece - 1)), piece)), "a part is refused");
}

}  // namespace larkspur::fuzz
