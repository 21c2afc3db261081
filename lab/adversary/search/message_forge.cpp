#if 0
#include "lab/adversary/search/message_forge.hpp"

#include <boost/hana/functional/overload_linearly.hpp>
#include <ranges>

#include "larkspur/protocol/codec.hpp"

namespace larkspur::lab {
namespace {

using Form = Contents::Form;
using Source = Contents::Source;

constexpr std::size_t kMostHeard = 65'536;
constexpr std::size_t kCollidingIds = 4;
constexpr std::size_t kMostBodyBytes = wire::kMaxMessageSize - 8;

TxId padded(ShortId id) {
  TxId full;
  std::memcpy(full.bytes.data(), &id, sizeof id);
  return full;
}

std::uint64_t hash_of(const TxId& id) { return salted_hash(id.fingerprint(), MessageForge::kSalt); }

// Fills whichever lists of transactions the message has.
template <typename M>
void name_transactions(M& message, const auto& chosen, Form form, Random& random) {
  if constexpr (requires { message.transactions; }) {
    std::size_t bytes = 0;
    for (const auto& known : chosen) {
      if (!known.body) continue;
      bytes += known.body->size();
      if (bytes > kMostBodyBytes || message.transactions.size() == wire::kMaxBodies) break;
      message.transactions.push_back(*known.body);
    }
  }
  if constexpr (requires { message.short_ids; }) {
    if (form != Form::kFull) {
      for (const auto& known : chosen) message.short_ids.push_back(known.id.short_id());
    }
  }
  if constexpr (requires { message.ids; }) {
    if (form == Form::kShort) return;
    for (const auto& known :
         chosen | std::views::take(form == Form::kColliding ? kCollidingIds : wire::kMaxFullIds)) {
      TxId& id = message.ids.emplace_back(known.id);
      if (form == Form::kColliding) id.bytes[8] = id.bytes[31] = static_cast<std::uint8_t>(random.bits());
    }
  }
}

}  // namespace

std::optional<MessageType> reply_to(MessageType type) {
  using namespace wire;
  switch (type) {
    case kTypeOf<Offer>:
      return kTypeOf<Request>;
    case kTypeOf<Request>:
      return kTypeOf<Bodies>;
    case kTypeOf<Tally>:
      return kTypeOf<Itemize>;
    case kTypeOf<ResyncHint>:
      return kTypeOf<GetSummary>;
    case kTypeOf<GetSummary>:
      return kTypeOf<Summary>;
    case kTypeOf<Summary>:
      return kTypeOf<Digests>;
    case kTypeOf<GetConfirmed>:
      return kTypeOf<Confirmed>;
    case kTypeOf<GetFullIds>:
    case kTypeOf<Itemize>:
    case kTypeOf<Digests>:
    case kTypeOf<NextPage>:
      return kTypeOf<Offer>;
    default:
      return std::nullopt;
  }
}

MessageForge::MessageForge(std::uint8_t seed, OwnSupply supply)
    : random_({seed}), supply_(std::move(supply)) {}

MessageForge::Cue MessageForge::overhear(const wire::Message& message) {
  Cue cue{.type = message.index()};
  if (heard_.size() >= kMostHeard) return cue;
  const auto note = [&](const TxId& id) -> Known& {
    cue.named.push_back(id.short_id());
    const auto [entry, added] = known_.try_emplace(id.short_id(), Known{id});
    if (added) heard_.push_back(id.short_id());
    cue.news |= added;
    return entry->second;
  };
  std::visit(
      [&]<typename M>(const M& said) {
        // A request only repeats what we offered, which may be invented.
        if constexpr (std::is_same_v<M, wire::Request> || std::is_same_v<M, wire::GetFullIds>) {
          cue.named = said.short_ids;
          if constexpr (requires { said.ids; }) {
            for (const TxId& id : said.ids) cue.named.push_back(id.short_id());
          }
        } else if constexpr (requires { said.transactions; }) {
          for (const RawTx& raw : said.transactions) {
            if (Known& known = note(raw.id()); !known.body) known = {raw.id(), raw};
          }
        } else if constexpr (requires { said.ids; }) {
          for (const ShortId id : said.short_ids) note(padded(id));
          for (const TxId& id : said.ids) note(id).id = id;
        }
      },
      message);
  return cue;
}

MessageForge::Known MessageForge::recall(ShortId id) const {
  const auto found = known_.find(id);
  return found == known_.end() ? Known{padded(id)} : found->second;
}

MessageForge::Known MessageForge::invent(std::uint32_t number) const {
  constexpr std::uint32_t kScatter = 2'654'435'761;
  return {padded(ShortId{(number + 1) * kScatter})};
}

MessageForge::Chosen MessageForge::choose(Now now, MessageType type, const Contents& contents,
                                          const Cue& cue) {
  const std::size_t count = contents.repeated ? 1 : contents.count;
  Chosen chosen;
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
        chosen.push_back(known_[own_.back()] = {raw->id(), raw});
      }
      break;
    case Source::kEarlierOwn:
      recall_first(own_ | std::views::reverse);
      break;
  }
  if (contents.repeated && !chosen.empty()) chosen.resize(contents.count, chosen.front());
  return chosen;
}

wire::Message MessageForge::make(Now now, MessageType type, const Contents& contents, const Cue& cue) {
  using namespace wire;
  Message message = boost::mp11::mp_with_index<std::variant_size_v<Message>>(
      type, [](auto index) { return Message(std::in_place_index<index>); });
  const Chosen chosen = choose(now, type, contents, cue);
  std::visit([&](auto& said) { name_transactions(said, chosen, contents.form, random_); }, message);

  const unsigned variant = contents.variant;
  const auto bit = [&](unsigned place) { return (variant >> place & 1) == 1; };
  // One minute, or every minute that a node accepts.
  const auto minutes = std::views::iota(now.minute + (bit(0) ? 30 : 1), now.minute + (bit(0) ? 31 : 71));
  const auto other_fields = boost::hana::overload_linearly(
      [&](Offer& offer) {
        offer.kind = static_cast<Offer::Kind>(bit(2) ? variant % 4 : 0);
        if (cue.type == kTypeOf<Digests> || cue.type == kTypeOf<NextPage>)
          offer.kind = bit(0) ? Offer::Kind::kPage : Offer::Kind::kLastPage;
        if (offer.short_ids.empty()) return;
        offer.checksum = bit(3) && bit(4) ? 1 : 0;
        for (const Known& known : chosen) offer.checksum ^= static_cast<std::uint32_t>(hash_of(known.id));
      },
      [&](Full& report) { report.full = bit(0); }, [&](Request& request) { request.backlog = bit(0); },
      [&](Subscribe& subscription) {
        subscription = {bit(0) ? kAllSlices : 0, bit(1) ? kAllSlices : 0, bit(2), contents.variant};
      },
      [&](Tally& tally) {
        tally = {++tallies_, kSalt, std::vector<std::uint64_t>(bit(0) ? 1 : contents.count)};
        for (const Known& known : chosen)
          tally.buckets[bucket_of(known.id.fingerprint(), tally.buckets.size())] ^= hash_of(known.id);
      },
      [&](Itemize& itemize) {
        itemize.number = static_cast<std::uint8_t>(variant % 8);
        for (std::size_t bucket = 0; bucket < contents.count; ++bucket)
          itemize.buckets.push_back(static_cast<std::uint16_t>(contents.repeated ? 0 : bucket));
      },
      [&](Summary& summary) {
        const auto count = static_cast<std::uint32_t>(bit(1) ? contents.count : UINT32_MAX);
        for (const Minute minute : minutes) summary.rows.push_back({minute, count, random_.bits()});
      },
      [&](Digests& digests) {
        const std::size_t buckets = std::min(contents.count, kMaxDigests / minutes.size());
        for (const Minute minute : minutes)
          digests.rows.push_back({minute, std::vector<std::uint32_t>(buckets)});
      },
      [&](Unknown& unknown) { unknown.fields.resize(contents.count); }, [](auto&) {});
  std::visit(other_fields, message);
  return message;
}

}  // namespace larkspur::lab
#endif
