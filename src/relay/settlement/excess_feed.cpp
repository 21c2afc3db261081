#include "relay/settlement/excess_feed.hpp"

#include "relay/links/body_batch.hpp"

namespace larkspur {
namespace {

// journal/conflicts.md has the reasons for these.
constexpr Duration kByteCosts = 62us;
constexpr Duration kAtOnce = (256 << 10) * kByteCosts;
// We send a little less than we take, so that neither rounding nor the last message crosses the limits.
constexpr Duration kSentByteCosts = kByteCosts + 1us;
constexpr Duration kSentAtOnce = (240 << 10) * kSentByteCosts;
constexpr int kHomeThrift = 4;

Duration cost_of(std::size_t bytes, Duration each) { return each * static_cast<Duration::rep>(bytes); }

void set(std::vector<bool>& bits, std::size_t index, bool value) {
  if (value && index >= bits.size()) bits.resize(index + 1);
  if (index < bits.size()) bits[index] = value;
}

bool is_set(const std::vector<bool>& bits, std::size_t index) { return index < bits.size() && bits[index]; }

}  // namespace

void ExcessFeed::kept(ExcessSpends::Slot slot, bool pass_on) {
  set(passed_on_, slot, pass_on);
  for (const PeerId peer : context_.links.all()) set(readers_[peer].told, slot, false);
  reorder_ |= pass_on;
}

void ExcessFeed::pass_on(ExcessSpends::Slot slot) {
  reorder_ |= !is_set(passed_on_, slot);
  set(passed_on_, slot, true);
}

void ExcessFeed::holds(PeerId peer, ExcessSpends::Slot slot) { set(readers_[peer].told, slot, true); }

bool ExcessFeed::admits(Time now, PeerId peer, std::span<const RawTx> transactions) {
  std::size_t bytes = 0;
  for (const RawTx& raw : transactions) bytes += raw.size();
  Pace& received = readers_[peer].received;
  const bool within = !received.exceeds(now, 2 * kAtOnce);
  within ? received.spend(now, cost_of(bytes, kByteCosts)) : context_.links.wasted(now, peer, bytes);
  return within;
}

void ExcessFeed::review(Time now) {
  if (spends_.empty()) return;
  const bool reordered = std::exchange(reorder_, false);
  if (reordered) order_ = spends_.by_urgency();
  for (const PeerId peer : context_.links.all()) {
    Reader& reader = readers_[peer];
    if (reordered) reader.cursor = 0;
    // Until its `Hello`, we don't know whether it listens.
    if (context_.links[peer].greeted && reader.cursor < order_.size() &&
        !reader.sent.exceeds(now, kSentAtOnce))
      context_.links.wake(peer, Lane::kBacklog);
  }
}

bool ExcessFeed::owed(PeerId peer, ExcessSpends::Slot slot) const {
  return is_set(passed_on_, slot) && !is_set(readers_[peer].told, slot);
}

std::optional<wire::Message> ExcessFeed::poll(Time now, PeerId peer) {
  Reader& reader = readers_[peer];
  wire::Excess lone;
  for (std::size_t bytes = 0; reader.cursor < order_.size(); ++reader.cursor) {
    if (bytes >= kBodyBatchBytes || reader.sent.exceeds(now, kSentAtOnce)) break;
    const ExcessSpends::Slot slot = order_[reader.cursor];
    if (!owed(peer, slot)) continue;
    const auto& exhibit = spends_[slot];
    if (!exhibit || !(exhibit->rival || context_.links[peer].listens)) continue;
    if (exhibit->rival && bytes > 0) break;
    holds(peer, slot);
    const std::size_t size = exhibit->spend.size() + (exhibit->rival ? exhibit->rival->size() : 0);
    reader.sent.spend(now, cost_of(size, kSentByteCosts) * (context_.settings.listens ? 1 : kHomeThrift));
    if (exhibit->rival) return wire::Conflict{{exhibit->spend.raw(), exhibit->rival->raw()}};
    bytes += size;
    lone.transactions.push_back(exhibit->spend.raw());
  }
  if (lone.transactions.empty()) return std::nullopt;
  hide_order(lone.transactions);
  return lone;
}

}  // namespace larkspur
