// Turns a few bytes of input into a message that gets past the codec, and is often true.
//
// Transactions come from a fixed stock, so that an offer, a request and a body can all mean the same one.
#pragma once

#include "chain/larkspur_chain.hpp"
#include "fuzz/input.hpp"
#include "larkspur/protocol/messages.hpp"
#include "relay/containers/salted_hash.hpp"
#include "tests/relay/naive_pool.hpp"

namespace larkspur::fuzz {

// Two transactions with one short id, the odd ones out, and then thousands of ordinary ones.
inline const std::vector<RawTx>& stock() {
  using testing::kToday;
  using testing::make;
  static const std::vector<RawTx> kStock = [] {
    std::vector<RawTx> made;
    std::map<ShortId, std::uint64_t> seen;
    for (std::uint64_t nonce = 1 << 20; made.empty(); ++nonce) {
      const auto [earlier, fresh] = seen.emplace(testing::payment(nonce).id().short_id(), nonce);
      if (!fresh) made = {testing::payment(earlier->second), testing::payment(nonce)};
    }
    made.push_back(make({.signed_well = false}));
    made.push_back(make({.network = Network::kTest}));
    for (const Minute expiry : {0U, kToday, kToday + 1, kToday + 70, kToday + 71, UINT32_MAX})
      made.push_back(make({.expiry = expiry}));
    while (made.size() < 8192)
      made.push_back(make({.nonce = made.size(), .expiry = Minute(kToday + 10 + made.size() % 3)}));
    return made;
  }();
  return kStock;
}

class PeerMessages {
 public:
  explicit PeerMessages(Input& input) : input_(input) {}

  // Mostly a few of the first, and sometimes a long run.
  std::span<const RawTx> transactions(std::size_t most) {
    const std::span all(stock());
    if (input_.below(16) > 0) return all.subspan(input_.below(64), input_.below(4));
    return all.subspan(input_.below(4096), input_.below(most + 1));
  }

  // The peer's salt is zero.
  wire::Message message() {
    using namespace wire;
    switch (input_.below(15)) {
      case 0:
        return Stem{bodies()};
      case 1:
        return Bodies{bodies()};
      case 2:
        return Subscribe{word(), word(), input_.flag(), byte()};
      case 3:
        return offer();
      case 4:
        return Request{input_.flag(), short_ids(), ids()};
      case 5:
        return GetFullIds{short_ids()};
      case 6:
        return tally();
      case 7:
        return Itemize{byte(), list([&] { return static_cast<std::uint16_t>(word()); })};
      case 8:
        return Summary{list([&] { return Summary::Row{minute(), word(), word()}; })};
      case 9:
        return Digests{list([&] { return Digests::Row{minute(), list([&] { return word(); })}; })};
      case 10:
        return NextPage{};
      case 11:
        return GetSummary{};
      case 13:
        return input_.flag() ? Message(Full{input_.flag()}) : MoreConfirmed{};
      case 14:
        return input_.flag() ? Message(Confirmed{input_.flag(), bodies()}) : GetConfirmed{prefixes()};
      default:
        return ResyncHint{};
    }
  }

 private:
  template <typename Make>
  std::vector<std::invoke_result_t<Make>> list(Make make_one) {
    std::vector<std::invoke_result_t<Make>> items(input_.below(8));
    std::ranges::generate(items, make_one);
    return items;
  }
  std::uint8_t byte() { return input_.number<std::uint8_t>(); }
  std::uint32_t word() {
    const std::uint8_t kind = byte();
    return kind < 128 ? kind : kind < 192 ? UINT32_MAX : input_.number<std::uint32_t>();
  }
  Minute minute() { return input_.flag() ? word() : Minute(testing::kToday + input_.below(80)); }

  std::vector<RawTx> bodies() {
    const auto chosen = transactions(200);
    return {chosen.begin(), chosen.end()};
  }
  std::vector<ShortId> short_ids() { return offer_of(transactions(wire::kMaxShortIds)).short_ids; }
  std::vector<std::uint64_t> prefixes() {
    std::vector<std::uint64_t> made;
    for (const TxId& id : ids()) made.push_back(id.fingerprint().low);
    return made;
  }
  std::vector<TxId> ids() {
    std::vector<TxId> made;
    for (const RawTx& raw : transactions(wire::kMaxFullIds)) made.push_back(raw.id());
    return made;
  }

  static wire::Offer offer_of(std::span<const RawTx> chosen) {
    wire::Offer made;
    for (const RawTx& raw : chosen) {
      made.short_ids.push_back(raw.id().short_id());
      made.checksum ^= static_cast<std::uint32_t>(salted_hash(raw.id().fingerprint(), 0));
    }
    return made;
  }
  wire::Offer offer() {
    wire::Offer made = offer_of(transactions(wire::kMaxShortIds));
    made.kind = static_cast<wire::Offer::Kind>(input_.below(4));
    made.checksum ^= input_.below(8) == 1 ? 1 : 0;
    made.ids = ids();
    return made;
  }

  wire::Tally tally() {
    wire::Tally made{byte(), word()};
    made.buckets.resize(input_.flag() ? input_.below(4) : input_.below(wire::kMaxTallyBuckets + 1));
    for (const RawTx& raw : transactions(made.buckets.empty() ? 0 : 4096)) {
      const Fingerprint id = raw.id().fingerprint();
      if (!made.buckets.empty())
        made.buckets[bucket_of(id, made.buckets.size())] ^= salted_hash(id, made.salt);
    }
    return made;
  }

  Input& input_;
};

}  // namespace larkspur::fuzz
