#include "lab/adversary/search/attack_program.hpp"

#include <fmt/format.h>

#include <boost/core/demangle.hpp>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;
using Action = AttackStep::Action;
using Links = AttackStep::Links;
using Trigger = AttackRule::Trigger;

// A choice that is listed twice is twice as likely.
template <typename T>
T pick(std::uint8_t byte, std::initializer_list<T> choices) {
  return std::data(choices)[byte % choices.size()];
}

// Half of the time it is a type that names transactions, since those leave the most state behind.
MessageType message_type(std::uint8_t byte) {
  using namespace wire;
  // The later types share one place, so that a new one changes few of the programs that seeds stand for.
  constexpr std::size_t kShared = kTypeOf<Addresses> + 1;
  if (byte == 225 || byte == 241) return kTypeOf<Pulse>;
  if (byte == 224 || byte == 240) return kTypeOf<Behind>;
  if (byte == 209) return kTypeOf<GetGateway>;
  if (byte == 193) return kTypeOf<GatewayPort>;
  if (byte == 177) return kTypeOf<LeftOff>;
  if (byte == 161) return kTypeOf<Declined>;
  if (byte == 145) return kTypeOf<Height>;
  if (byte >= 128 && byte % (kShared + 1) < kShared) return byte % (kShared + 1);
  if (byte == 159) return kTypeOf<WantSheets>;
  if (byte == 175) return kTypeOf<SheetOffer>;
  if (byte == 191) return kTypeOf<GetSheet>;
  if (byte == 207) return kTypeOf<Sheet>;
  if (byte == 239) return kTypeOf<StemsTaken>;
  if (byte == 223) return kTypeOf<LedgerStatus>;
  if (byte == 143) return kTypeOf<Alias>;
  if (byte >= 128) return kTypeOf<Unknown>;
  return pick(byte, {kTypeOf<Offer>, kTypeOf<Offer>, kTypeOf<Inventory>, kTypeOf<Inventory>, kTypeOf<Request>,
                     kTypeOf<Bodies>, kTypeOf<Stem>});
}

AttackRule decode_trigger(ByteView bytes) {
  AttackRule rule;
  rule.trigger =
      pick(bytes[1], {Trigger::kOnce, Trigger::kPeriod, Trigger::kPeriod, Trigger::kPeriod,
                      Trigger::kConnected, Trigger::kNewId, Trigger::kMessage, Trigger::kAnyMessage});
  rule.type = message_type(bytes[2]);
  // From 20 ms to 6 s, with as many values in each doubling.
  rule.wait = std::chrono::milliseconds((32 + bytes[3] % 32) * 20 * (1 << bytes[3] / 32) / 32);
  const bool on_a_timer = rule.trigger <= Trigger::kPeriod;
  if (!on_a_timer && bytes[3] % 4 != 3) rule.wait = {};
  return rule;
}

AttackStep decode_step(ByteView bytes) {
  return {.action = pick(bytes[4],
                         {Action::kSend, Action::kSend, Action::kSend, Action::kReply, Action::kReconnect}),
          .links = static_cast<Links>(bytes[5] % 5),
          .type = message_type(bytes[6]),
          .contents = {.source = static_cast<AttackContents::Source>(bytes[7] % 8),
                       .count = pick<std::size_t>(bytes[9], {1, 4, 32, 256, 256, 1024, wire::kMaxIds}),
                       .repeated = bytes[8] >= 216,
                       .colliding = bytes[8] % 4 == 3,
                       .variant = bytes[10]},
          .times = pick<std::size_t>(bytes[11], {1, 1, 1, 1, 1, 1, 3, 16})};
}

std::string name_of(MessageType type) {
  const std::string name =
      boost::mp11::mp_with_index<std::variant_size_v<wire::Message>>(type, [](auto index) {
        return boost::core::demangle(typeid(std::variant_alternative_t<index, wire::Message>).name());
      });
  return name.substr(name.rfind(':') + 1);
}

template <typename Enum>
std::string_view word(Enum value, std::initializer_list<std::string_view> words) {
  return std::data(words)[static_cast<std::size_t>(value)];
}

std::string describe_step(const AttackStep& step) {
  const std::string_view links =
      word(step.links, {"the same link", "the node's next link", "each node's next link",
                        "all the node's links", "all links"});
  if (step.action == Action::kReconnect) return fmt::format("reconnect {}", links);
  const AttackContents& contents = step.contents;
  return fmt::format("send {} x {} on {} ({} {}{}{}, variant {})", step.times,
                     step.action == Action::kReply ? "the reply" : name_of(step.type), links, contents.count,
                     word(contents.source, {"named", "newest heard", "oldest heard", "random heard",
                                            "invented", "same invented", "new own", "earlier own"}),
                     contents.repeated ? ", repeated" : "", contents.colliding ? ", colliding" : "",
                     contents.variant);
}

}  // namespace

AttackProgram AttackProgram::decode(ByteView bytes) {
  std::array<std::uint8_t, kHeaderBytes> header{};
  std::ranges::copy(bytes.first(std::min(bytes.size(), kHeaderBytes)), header.begin());
  AttackProgram program{.traitor = header[8] % 2 == 1,
                        .sabotage = Sabotage::decode(std::span(header).last<Sabotage::kBytes>()),
                        .discreet = header[9] % 4 != 0,
                        .links_to_first = pick<std::size_t>(header[0], {1, 1, 2, 2, 4, 8, 24, 100}),
                        .links_to_others = pick<std::size_t>(header[1], {0, 1, 1, 2, 3}),
                        .claims_to_listen = header[2] % 2 == 1,
                        .bytes_per_second = header[4] >= 240 ? 256'000U : 32'000U,
                        .seed = header[5],
                        .network = {header[6], header[7]}};
  program.discreet &= program.traitor;
  program.subscription = pick<std::optional<wire::Subscribe>>(
      header[3], {std::nullopt, wire::Subscribe{.offer = wire::kAllSlices},
                  wire::Subscribe{.offer = wire::kAllSlices}, wire::Subscribe{.push = wire::kAllSlices}});

  const std::size_t end = std::min(bytes.size(), kMostBytes);
  for (std::size_t at = kHeaderBytes; at + kStepBytes <= end; at += kStepBytes) {
    const ByteView step = bytes.subspan(at, kStepBytes);
    const bool continues = step[0] % 2 == 1 && !program.rules.empty();
    if (!continues) program.rules.push_back(decode_trigger(step));
    AttackRule& rule = program.rules.back();
    rule.steps.push_back(decode_step(step));
    // Where there is always a message to answer, a reply is as likely as anything else. Elsewhere there is
    // none.
    Action& action = rule.steps.back().action;
    if (rule.trigger == Trigger::kAnyMessage && step[0] >= 128) action = Action::kReply;
    if (rule.trigger < Trigger::kNewId && action == Action::kReply) action = Action::kSend;
  }
  return program;
}

std::string AttackProgram::describe() const {
  const std::string seat =
      traitor
          ? fmt::format("a{} traitor: {}", discreet ? " discreet" : "n open", sabotage.describe())
          : fmt::format(
                "a stranger: {} links to the first node and {} to each other; claims to {}; subscribes to {}",
                links_to_first, links_to_others, claims_to_listen ? "listen" : "be a home node",
                !subscription             ? "nothing"
                : subscription->push != 0 ? "bodies"
                                          : "offers");
  std::string text = fmt::format("  {}; {} bytes a second for each rule\n", seat, bytes_per_second);
  for (const AttackRule& rule : rules) {
    text += fmt::format("{} ms {}{}:", rule.wait / 1ms,
                        word(rule.trigger, {"after the start", "apart", "after connecting", "after a new id",
                                            "after each ", "after any message"}),
                        rule.trigger == Trigger::kMessage ? name_of(rule.type) : "");
    for (const AttackStep& step : rule.steps) text += fmt::format("\n    {}", describe_step(step));
    text += '\n';
  }
  return text;
}

}  // namespace larkspur::lab
