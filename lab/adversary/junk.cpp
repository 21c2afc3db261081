#include "lab/adversary/junk.hpp"

#include "chain/signing_key.hpp"

namespace larkspur::lab {
namespace {

constexpr std::size_t kJunkAtOnce = 48;
// A frame has room for this much, and a scenario may have larger payments than Larkspur's.
constexpr std::size_t kMostRepeatedBytes = kJunkAtOnce * layout::kMaxSize;

}  // namespace

void Junk::remember(const wire::Bodies& bodies) {
  for (const RawTx& raw : bodies.transactions) {
    if (seen_.size() < kJunkAtOnce) {
      seen_.push_back(raw);
    } else {
      seen_[random_.below(kJunkAtOnce)] = raw;
    }
  }
}

// Right in everything but the signature, so that it costs its receiver the most.
wire::Message Junk::invalid(Now now) {
  static const SigningKey key({});
  const RawTx model = key.sign({.expiry = now.minute + 20, .memo = Bytes(137)});
  std::vector<RawTx> transactions;
  for (std::size_t count = 0; count < kJunkAtOnce; ++count) {
    Bytes bytes(model.bytes().begin(), model.bytes().end());
    const std::uint64_t nonce = random_.bits() | 1;
    std::memcpy(&bytes[layout::kNonce], &nonce, sizeof nonce);
    transactions.push_back(larkspur_tx(std::move(bytes)));
  }
  if (random_.below(2) == 0) return wire::Stem{std::move(transactions)};
  return wire::Bodies{std::move(transactions)};
}

wire::Message Junk::repeats() const {
  wire::Bodies bodies;
  for (std::size_t bytes = 0; const RawTx& raw : seen_) {
    if ((bytes += raw.size()) > kMostRepeatedBytes) break;
    bodies.transactions.push_back(raw);
  }
  return bodies;
}

wire::Message Junk::false_offer() {
  // Random ids would cost more to draw than to refuse. These are just as unknown, and as scattered.
  auto next = static_cast<std::uint32_t>(random_.bits());
  const auto stride = static_cast<std::uint32_t>(random_.bits()) | 1;
  wire::Offer offer;
  offer.ids.resize(wire::kMaxIds);
  for (ShortId& id : offer.ids) id = ShortId{next += stride};
  if (random_.below(2) == 0) return offer;
  // A public node ignores a stranger's offers, but not its inventories.
  wire::Inventory inventory{wire::Inventory::Kind::kUnasked};
  for (const ShortId id : offer.ids) inventory.ids.push_back(wire::LongId{static_cast<std::uint32_t>(id)});
  return inventory;
}

wire::Message Junk::make(Now now, Diet diet) {
  if (diet == Diet::kEverything) diet = draw_diet();
  if (diet == Diet::kEverything) return invalid(now);
  if (diet == Diet::kRepeats && !seen_.empty()) return repeats();
  return false_offer();
}

}  // namespace larkspur::lab
