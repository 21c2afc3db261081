#include "lab/adversary/search/message_forge.hpp"

#include <boost/hana/functional/overload_linearly.hpp>
#include <ranges>

#include "larkspur/protocol/codec.hpp"
#include "relay/fluff/tallies/tally.hpp"
#include "relay/links/long_id.hpp"

namespace larkspur::lab {
namespace {

using Source = AttackContents::Source;

constexpr std::size_t kMostHeard = 65'536;
constexpr std::array kNamingTypes{kTypeOf<wire::Stem>,   kTypeOf<wire::Offer>, kTypeOf<wire::Request>,
                                  kTypeOf<wire::Bodies>, kTypeOf<wire::Tally>, kTypeOf<wire::Inventory>};
constexpr std::size_t kMostBodyBytes = wire::kMaxMessageSize - 8;

MessageForge::Known invent(std::uint32_t number) {
  constexpr std::uint32_t kScatter = 2'654'435'761;
  return {ShortId{(number + 1) * kScatter}};
}

// Fills whichever list of transactions the message has. A long id is true only if the body is known.
template <typename M>
void name_transactions(M& message, const MessageForge::Chosen& chosen, std::uint64_t salt) {
  if constexpr (requires { message.transactions; }) {
    std::size_t bytes = 0;
    for (const auto& known : chosen) {
      if (!known.body) continue;
      bytes += known.body->size();
      if (bytes > kMostBodyBytes || message.transactions.size() == wire::kMaxBodies) break;
      message.transactions.push_back(*known.body);
    }
  } else if constexpr (std::is_same_v<M, wire::Inventory>) {
    for (const auto& [id, body] : chosen)
      message.ids.push_back(body ? long_id(body->id().fingerprint(), salt)
                                 : wire::LongId{static_cast<std::uint32_t>(id)});
  } else if constexpr (requires { message.ids; }) {
    for (const auto& known : chosen) message.ids.push_back(known.id);
  }
}

// A true tally of the chosen transactions. Those that are known only by a short id make it inexplicable.
wire::Tally tally_of(const MessageForge::Chosen& chosen, std::vector<wire::Tally::Row> rows, bool whole,
                     std::uint64_t salt) {
  const TallyLayout layout(whole, rows);
  wire::Tally tally{std::move(rows), std::vector<std::uint64_t>(layout.size())};
  for (const auto& [id, body] : chosen) {
    const auto number = static_cast<std::uint32_t>(id);
    if (!body) {
      tally.buckets[number % layout.size()] ^= number;
    } else if (const auto bucket = layout.bucket_of({body->id().fingerprint(), body->header().expiry})) {
      tally.buckets[*bucket] ^= salted_hash(body->id().fingerprint(), salt);
    }
  }
  return tally;
}

}  // namespace

std::optional<MessageType> reply_to(MessageType type) {
  using namespace wire;
  switch (type) {
    case kTypeOf<Offer>:
    case kTypeOf<Inventory>:
      return kTypeOf<Request>;
    case kTypeOf<Request>:
      return kTypeOf<Bodies>;
    case kTypeOf<ResyncHint>:
      return kTypeOf<GetTally>;
    case kTypeOf<GetTally>:
      return kTypeOf<Tally>;
    case kTypeOf<Tally>:
      return kTypeOf<Itemize>;
    case kTypeOf<Itemize>:
      return kTypeOf<Inventory>;
    default:
      return std::nullopt;
  }
}

MessageForge::MessageForge(std::uint8_t seed, OwnSupply supply)
    : random_({seed}), supply_(std::move(supply)) {}

MessageForge::Cue MessageForge::overhear(const wire::Message& message) {
  Cue cue{.type = message.index()};
  const auto note = [&](ShortId id, const RawTx* body) {
    if (heard_.size() >= kMostHeard) return;
    cue.named.push_back(id);
    const auto [entry, added] = known_.try_emplace(id);
    if (added) heard_.push_back(id);
    if (body != nullptr && !entry->second) entry->second = *body;
    cue.news |= added;
  };
  const auto read = boost::hana::overload_linearly(
      // A request only repeats what we offered, which may be invented.
      [&](const wire::Request& request) {
        cue.named = request.ids;
        cue.wide = request.backlog;
      },
      [&](const wire::GetTally& question) { cue.wide = question.whole; },
      [&](const wire::Tally& tally) { cue.buckets = tally.buckets.size(); },
      [&](const wire::Offer& offer) {
        for (const ShortId id : offer.ids) note(id, nullptr);
      },
      [&](const wire::Inventory& inventory) {
        for (const wire::LongId id : inventory.ids) note(wire::short_id(id), nullptr);
      },
      [&](const auto& said) {
        if constexpr (requires { said.transactions; }) {
          for (const RawTx& raw : said.transactions) note(raw.id().short_id(), &raw);
        }
      });
  std::visit(read, message);
  return cue;
}

std::optional<RawTx> MessageForge::own(ShortId id) const {
  const auto found = signed_.find(id);
  return found == signed_.end() ? std::nullopt : std::optional(found->second);
}

MessageForge::Known MessageForge::recall(ShortId id) const {
  const auto found = known_.find(id);
  return {id, found == known_.end() || !found->second ? own(id) : found->second};
}

MessageForge::Chosen MessageForge::choose(Now now, MessageType type, const AttackContents& contents,
                                          const Cue& cue) {
  const std::size_t count = contents.repeated ? 1 : contents.count;
  Chosen chosen;
  if (std::ranges::count(kNamingTypes, type) == 0) return chosen;
  const auto recall_first = [&](auto&& ids) {
    for (const ShortId id : ids | std::views::take(count)) chosen.push_back(recall(id));
  };
  // Three times in four, bodies that answer a request are those that it asked for.
  const bool answers =
      type == kTypeOf<wire::Bodies> && cue.type == kTypeOf<wire::Request> && contents.variant < 192;
  switch (answers ? Source::kNamed : contents.source) {
    case Source::kNamed:
      recall_first(cue.named);
      break;
    case Source::kNewestHeard:
      recall_first(heard_ | std::views::reverse);
      break;
    case Source::kOldestHeard:
      recall_first(heard_);
      break;
    case Source::kRandomHeard:
      while (chosen.size() < std::min(count, heard_.size()))
        chosen.push_back(recall(heard_[random_.below(heard_.size())]));
      break;
    case Source::kInvented:
      while (chosen.size() < count) chosen.push_back(invent(invented_++));
      break;
    case Source::kSameInvented:
      while (chosen.size() < count) chosen.push_back(invent(static_cast<std::uint32_t>(chosen.size())));
      break;
    case Source::kNewOwn:
      while (supply_ && chosen.size() < count) {
        const auto raw = supply_(now, contents.variant);
        if (!raw) break;
        own_.push_back(raw->id().short_id());
        signed_.emplace(own_.back(), *raw);
        chosen.push_back({own_.back(), raw});
      }
      break;
    case Source::kEarlierOwn:
      recall_first(own_ | std::views::reverse);
      break;
  }
  if (contents.repeated && !chosen.empty()) chosen.resize(contents.count, chosen.front());
  return chosen;
}

wire::Message MessageForge::make(Now now, MessageType type, const AttackContents& contents, const Cue& cue,
                                 const Chosen& chosen, std::uint64_t salt) {
  using namespace wire;
  Message message = boost::mp11::mp_with_index<std::variant_size_v<Message>>(
      type, [](auto index) { return Message(std::in_place_index<index>); });
  if (contents.colliding) salt = random_.bits();
  std::visit([&](auto& said) { name_transactions(said, chosen, salt); }, message);

  // A reply nearly always has the form that its question calls for, and any other message seldom has.
  const unsigned variant = contents.variant;
  const auto bit = [&](unsigned place) { return (variant >> place & 1) == 1; };
  const bool as_a_reply = (reply_to(cue.type) == type) != (variant % 32 == 31);
  const auto other_fields = boost::hana::overload_linearly(
      [&](Status& status) { status = {bit(0), bit(1) ? contents.variant : std::uint8_t{0}}; },
      [&](Pulse& pulse) {
        pulse = {variant << 24, variant << 8, contents.variant, contents.variant, {ShortId{}}};
      },
      [&](Behind& word) { word.behind = bit(0); }, [&](LedgerStatus& ledger) { ledger.lacking = bit(0); },
      [&](Height& ledger) { ledger.height = variant; },
      [&](Declined& declined) { declined.why = static_cast<Declined::Why>(variant % 3); },
      [&](Stem& stem) { stem.hops = static_cast<std::uint8_t>(variant % (kMaxStemHops + 1)); },
      [&](Subscribe& subscription) { subscription = {bit(0) ? kAllSlices : 0, bit(1) ? kAllSlices : 0}; },
      [&](Request& request) { request.backlog = bit(0); },
      [&](Bodies& bodies) {
        if (as_a_reply) bodies.ends = cue.wide ? Bodies::Ends::kBacklogRequest : Bodies::Ends::kFreshRequest;
      },
      [&](GetTally& question) { question.whole = bit(0); },
      [&](Tally& tally) {
        // A whole one has a row for each minute that a node accepts.
        const std::size_t minutes = cue.wide ? 70 : 1;
        const auto buckets =
            static_cast<std::uint16_t>(bit(0) ? 1 : std::max<std::size_t>(contents.count / minutes, 1));
        std::vector<Tally::Row> rows;
        while (rows.size() < minutes)
          rows.push_back({cue.wide ? now.minute + 1 + static_cast<Minute>(rows.size()) : 0, buckets});
        tally = tally_of(chosen, std::move(rows), cue.wide, salt);
      },
      [&](Itemize& itemize) {
        const std::size_t count = as_a_reply ? std::min(contents.count, cue.buckets)
                                  : bit(0)   ? contents.count
                                             : 0;
        for (std::size_t bucket = 0; bucket < count; ++bucket)
          itemize.buckets.push_back(static_cast<std::uint16_t>(contents.repeated ? 0 : bucket));
      },
      [&](Inventory& inventory) {
        using enum Inventory::Kind;
        inventory.kind = !as_a_reply ? kUnasked : bit(0) ? kPage : kLastPage;
      },
      [&](WantSheets& want) { want = {variant, static_cast<WantSheets::Pace>(variant % 3)}; },
      [&](Unknown& unknown) { unknown.fields.resize(contents.count); }, [](auto&) {});
  std::visit(other_fields, message);
  return message;
}

}  // namespace larkspur::lab
