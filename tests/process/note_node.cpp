// The node of a made-up chain that relays notes, for test_another_chain.py. It differs from Larkspur wherever
// the library lets it: its id leaves the signature out, and its transactions run to the largest size.
//
//   size (2), sender (32), recipient (32), sequence (8), expiry (4), text, signature (32)
//
// The "signature" is only a hash of the id. With $NOTE_PROGRAM set, the node has flags and accounts too.
// With $NOTE_ACCOUNTS alone, it checks accounts that show no spends, like the quota of embedding.md.
#include <cstdlib>

#include "larkspur/node.hpp"

namespace {

using namespace larkspur;

constexpr std::size_t kSender = 2, kRecipient = 34, kSequence = 66, kExpiry = 74, kText = 78;
constexpr std::size_t kSignatureSize = 32;

// As little as a chain can say.
class Notes : public Chain {
 public:
  explicit Notes(NetworkName network)
      : Chain({.network = network, .min_size = kText + kSignatureSize, .max_size = kLargestSize}) {}

  std::optional<Header> read(ByteView bytes) const override {
    const std::size_t size = load<std::uint16_t>(bytes, 0);
    if (size < traits().min_size || size > bytes.size()) return std::nullopt;
    return Header{.id = TxId::of(bytes.first(size - kSignatureSize)),
                  .sender = load<Sender>(bytes, kSender),
                  .conflict_key = load<std::uint64_t>(bytes, kSequence),
                  .expiry = load<Minute>(bytes, kExpiry),
                  .size = static_cast<std::uint32_t>(size)};
  }
  bool verify(const RawTx& note) const override {
    return std::ranges::equal(note.bytes().last(kSignatureSize), TxId::of(note.id().bytes).bytes);
  }
};

class DescribedNotes final : public Notes {
 public:
  using Notes::Notes;

  std::optional<Recipient> recipient(const RawTx& note) const override {
    return load<Recipient>(note.bytes(), kRecipient);
  }
  void describe(const RawTx& note, JsonFields& fields) const override {
    const ByteView text = note.bytes().first(note.size() - kSignatureSize).subspan(kText);
    fields.text("text", std::string(text.begin(), text.end()));
  }
  bool is_spent(const Header& header, const PolicyData& account) const override {
    return header.conflict_key < account[0];
  }
};

NodeProgram full_program() {
  static const DescribedNotes kRed({'r', 'e', 'd', '.'});
  static const DescribedNotes kBlue({'b', 'l', 'u', 'e'});
  static std::uint64_t greeting_size = 0;
  const auto set_up = [](std::string_view network, const NodeProgram::OptionValues& options) {
    if (options.contains("long_greeting")) greeting_size = options.at("long_greeting").size();
    return NodeProgram::Setup{network == "red" ? &kRed : &kBlue, std::getenv("NOTE_ACCOUNTS") != nullptr};
  };
  return {.command = "notes",
          .networks = {{"red"}, {.name = "blue", .for_tests = true}},
          .options = {{.key = "long_greeting", .help = "Any words"}},
          .set_up = set_up,
          .account_fields = {{"sequence", "stamps"}},
          .gauges = {{"greeting_size", "Its letters.", [](const Policy&) { return greeting_size; }}},
          .explain = [](const Refusal&, ByteView, const Policy&,
                        NodeProgram::Answer& answer) { answer.numbers["tries"] = 3; },
          .openapi = R"({"title": "notes"})"};
}

}  // namespace

int main(int argc, char** argv) {
  if (std::getenv("NOTE_PROGRAM") != nullptr) return run_node(argc, argv, full_program());
  const Notes notes({'n', 'o', 't', 'e'});
  if (std::getenv("NOTE_ACCOUNTS") == nullptr) return run_node(argc, argv, notes);
  NodeProgram program = NodeProgram::of(notes);
  program.set_up = [&](std::string_view, const auto&) { return NodeProgram::Setup{&notes, true}; };
  return run_node(argc, argv, program);
}
