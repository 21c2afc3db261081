#include "lab/adversary/saboteur.hpp"

#include <numeric>

#include "relay/fluff/tallies/tally.hpp"
#include "relay/links/body_batch.hpp"
#include "relay/links/long_id.hpp"

namespace larkspur::lab {
namespace {

using enum Treatment::Edit;

constexpr std::size_t kEchoesKept = 256;
// A false offer names what a true one named this many ids ago.
constexpr std::size_t kOfferLag = 2048;
// Few enough to be fetched as fresh, ahead of a backlog.
constexpr std::size_t kInventedInAPage = 100;
// Later than any wallet's payment, and within what a peer takes.
constexpr Minute kFalseRowAhead = 65;
// The delay of pushes grows by a quarter of the time that passes, and by this much at most with each.
constexpr Duration kMostDelayAdded = 25ms;

bool left_out(Treatment treatment, ShortId id) {
  return treatment.edit == kEmpty ||
         (treatment.edit == kThin && static_cast<std::uint32_t>(id) / 256 % 5 < 2);
}

void leave_out(Treatment treatment, std::vector<RawTx>& bodies) {
  std::erase_if(bodies, [&](const RawTx& raw) { return left_out(treatment, raw.id().short_id()); });
}

}  // namespace

std::vector<Saboteur::Output> Saboteur::hear(Now now, const wire::Message& message, const Stock& stock,
                                             Random& random) {
  if (const auto* request = std::get_if<wire::Request>(&message)) return answer(*request, stock);
  if (const auto* hello = std::get_if<wire::Hello>(&message)) {
    their_salt_ = hello->salt;
    takes_dates_ = (hello->features & wire::kWatermarks) != 0;
  } else if (const auto* subscription = std::get_if<wire::Subscribe>(&message)) {
    if (!std::exchange(pushing_, subscription->push != 0)) push_delay_ = {};
  } else if (const auto* question = std::get_if<wire::GetTally>(&message)) {
    whole_ = question->whole;
    own_tally_ = sabotage_.tallies.edit >= kEmpty;
    if (own_tally_) return {edit_tally(now.minute, {}, random)};
  } else if (std::holds_alternative<wire::Itemize>(message) && own_tally_) {
    return {edit_page({}, random)};
  }
  return {};
}

std::vector<Saboteur::Output> Saboteur::answer(const wire::Request& request, const Stock& stock) const {
  const Treatment treatment = sabotage_.answers;
  std::vector<RawTx> bodies;
  for (const ShortId id : request.ids) {
    if (left_out(treatment, id)) continue;
    const std::size_t before = bodies.size();
    stock(id, bodies);
    if (bodies.size() > before) continue;
    const auto echoed = std::ranges::find(echoed_, id, [](const RawTx& raw) { return raw.id().short_id(); });
    if (echoed != echoed_.end()) bodies.push_back(*echoed);
  }
  if (treatment.edit == kFalsify && !bodies.empty()) std::ranges::fill(bodies, RawTx(bodies.front()));

  std::vector<Output> messages;
  BodyBatch batch;
  for (RawTx& raw : bodies) {
    if (batch.full()) messages.push_back({wire::Bodies{std::exchange(batch, {}).take()}, treatment.delay});
    batch.add(std::move(raw));
  }
  using Ends = wire::Bodies::Ends;
  messages.push_back(
      {wire::Bodies{batch.take(), request.backlog ? Ends::kBacklogRequest : Ends::kFreshRequest},
       treatment.delay});
  return messages;
}

std::optional<Saboteur::Output> Saboteur::edit(Now now, wire::Message&& message, Random& random) {
  if (auto* offer = std::get_if<wire::Offer>(&message)) return edit_offer(std::move(*offer));
  // The relay hears no requests, so all its bodies are pushes.
  if (auto* bodies = std::get_if<wire::Bodies>(&message)) return edit_push(now.time, std::move(*bodies));
  if (auto* tally = std::get_if<wire::Tally>(&message))
    return edit_tally(now.minute, std::move(*tally), random);
  if (auto* page = std::get_if<wire::Inventory>(&message);
      page != nullptr && page->kind != wire::Inventory::Kind::kUnasked)
    return edit_page(std::move(*page), random);
  if (auto* status = std::get_if<wire::Status>(&message)) {
    status->full |= sabotage_.claims_to_be_full;
    if (sabotage_.claims_to_be_near) status->distance_centiseconds = 0;
  }
  return Output{std::move(message)};
}

void Saboteur::date(Time now, wire::Message& message) {
  if (std::holds_alternative<wire::Hello>(message)) greeted_at_ = now;
  if (!takes_dates_ || sabotage_.dates == Sabotage::Dates::kTrue) return;
  const Duration age = now - greeted_at_;
  // A slow one stops short of wrapping around, where it would seem prompt.
  const Duration claimed =
      sabotage_.dates == Sabotage::Dates::kFast ? 2 * age : std::max(age / 2, age - 1min);
  const auto watermark = static_cast<wire::Watermark>(claimed / wire::kWatermarkUnit);
  if (auto* bodies = std::get_if<wire::Bodies>(&message)) bodies->watermark = watermark;
  if (auto* offer = std::get_if<wire::Offer>(&message)) offer->watermark = watermark;
}

std::optional<Saboteur::Output> Saboteur::edit_push(Time now, wire::Bodies&& bodies) {
  const Treatment treatment = sabotage_.pushes;
  if (treatment.delay == Treatment::kNeverSent) return std::nullopt;
  const Duration added = std::min((now - std::exchange(pushed_at_, now)) / 4, kMostDelayAdded);
  push_delay_ = std::min(push_delay_ + added, treatment.delay);
  leave_out(treatment, bodies.transactions);
  if (bodies.transactions.empty()) return edit_offer({{}, bodies.watermark});
  if (treatment.edit != kFalsify) return Output{std::move(bodies), push_delay_};
  wire::Offer offer{{}, bodies.watermark};
  for (const RawTx& raw : bodies.transactions) offer.ids.push_back(raw.id().short_id());
  return Output{std::move(offer), push_delay_};
}

std::optional<Saboteur::Output> Saboteur::edit_offer(wire::Offer&& offer) {
  const Treatment treatment = sabotage_.offers;
  std::erase_if(offer.ids, [&](ShortId id) { return left_out(treatment, id); });
  // It keeps talking, or its silence would cost it its slices.
  if (offer.ids.empty()) return offer.watermark != 0 ? std::optional(Output{std::move(offer)}) : std::nullopt;
  if (treatment.edit != kFalsify) return Output{std::move(offer), treatment.delay};
  for (ShortId& id : offer.ids) {
    unoffered_.push(id);
    id = unoffered_.size() > kOfferLag ? *unoffered_.pop() : unoffered_.front();
  }
  return Output{std::move(offer), treatment.delay};
}

Saboteur::Output Saboteur::edit_tally(Minute now, wire::Tally&& tally, Random& random) {
  if (sabotage_.tallies.edit == kFalsify) {
    // A row that expires too soon or too late would be ignored.
    tally = {{{whole_ ? now + kFalseRowAhead : 0, wire::kMaxBuckets}},
             std::vector<std::uint64_t>(wire::kMaxBuckets)};
    std::iota(tally.buckets.begin(), tally.buckets.end(), random.bits());
  }
  tallied_.clear();
  if (untallied_ == 0) return {std::move(tally), sabotage_.tallies.delay};

  if (tally.rows.empty()) {
    tally = {{{whole_ ? echoed_.back().header().expiry : 0, 1}}, {0}};
    own_tally_ = true;
  }
  const TallyLayout layout(whole_, tally.rows);
  for (const RawTx& raw : std::span(echoed_.begin(), echoed_.end()).last(std::exchange(untallied_, 0))) {
    const Fingerprint id = raw.id().fingerprint();
    if (const auto bucket = layout.bucket_of({id, raw.header().expiry})) {
      tally.buckets[*bucket] ^= salted_hash(id, their_salt_);
      tallied_.push_back(long_id(id, their_salt_));
    }
  }
  return {std::move(tally), sabotage_.tallies.delay};
}

Saboteur::Output Saboteur::edit_page(wire::Inventory&& page, Random& random) {
  const Treatment treatment = sabotage_.pages;
  std::erase_if(page.ids, [&](wire::LongId id) { return left_out(treatment, wire::short_id(id)); });
  if (treatment.edit == kFalsify) {
    page = {wire::Inventory::Kind::kPage, std::vector<wire::LongId>(kInventedInAPage)};
    for (wire::LongId& id : page.ids) id = wire::LongId{random.bits()};
  }
  for (const wire::LongId id : std::exchange(tallied_, {})) {
    if (page.ids.size() < wire::kMaxIds) page.ids.push_back(id);
  }
  return {std::move(page), treatment.delay};
}

std::vector<wire::Message> Saboteur::echo(const RawTx& raw, bool pushed) {
  echoed_.push(raw);
  if (echoed_.size() > kEchoesKept) echoed_.pop();
  untallied_ = std::min(untallied_ + 1, kEchoesKept);
  std::vector<wire::Message> messages;
  if (pushed) messages.emplace_back(wire::Bodies{{raw}});
  messages.emplace_back(wire::Offer{{raw.id().short_id()}});
  messages.emplace_back(
      wire::Inventory{wire::Inventory::Kind::kUnasked, {long_id(raw.id().fingerprint(), their_salt_)}});
  return messages;
}

}  // namespace larkspur::lab
