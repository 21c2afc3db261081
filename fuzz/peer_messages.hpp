// Turns a few bytes of input into a message that gets past the codec, and is often true.
//
// Transactions come from a fixed stock, so that an offer, a request and a body can all mean the same one.
#pragma once

#include "chain/larkspur_chain.hpp"
#include "fuzz/input.hpp"
#include "larkspur/protocol/messages.hpp"
#include "relay/fluff/tallies/tally.hpp"
#include "relay/links/long_id.hpp"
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

  // `salt` is the receiver's.
  wire::Message message(std::uint64_t salt) {
    using namespace wire;
    // The later types take few of the values, so that the corpus keeps its meaning.
    const std::uint8_t kind = byte();
    if (kind == 246) return Behind{byte() % 2 == 0};
    if (kind == 247) return Bodies{bodies(), {}, input_.number<Watermark>()};
    if (kind == 248) return Offer{short_ids(), input_.number<Watermark>()};
    if (kind == 249) return pulse();
    if (kind > 249) return WantSheets{byte(), static_cast<WantSheets::Pace>(byte() % 3)};
    switch (kind % 12) {
      case 0:
        return Stem{bodies(), static_cast<std::uint8_t>(input_.below(kMaxStemHops + 1))};
      case 1:
        return Bodies{bodies()};
      case 2:
        return Bodies{bodies(), static_cast<Bodies::Ends>(input_.below(3))};
      case 3:
        return Subscribe{slices(), slices()};
      case 4:
        return Offer{short_ids()};
      case 5:
        return Request{input_.flag(), short_ids()};
      case 6:
        return GetTally{input_.flag()};
      case 7:
        return tally(input_.flag(), salt);
      case 8:
        return Itemize{list([&] { return static_cast<std::uint16_t>(word()); })};
      case 9:
        return inventory(input_.below(3), salt);
      case 10:
        return Status{input_.flag(), byte()};
      default:
        return ResyncHint{};
    }
  }

  wire::Inventory inventory(std::size_t kind, std::uint64_t salt) {
    wire::Inventory made{static_cast<wire::Inventory::Kind>(kind)};
    if (input_.below(8) == 1) ++salt;
    for (const RawTx& raw : transactions(wire::kMaxIds))
      made.ids.push_back(long_id(raw.id().fingerprint(), salt));
    return made;
  }

  wire::Tally tally(bool whole, std::uint64_t salt) {
    const auto buckets = [&] { return static_cast<std::uint16_t>(input_.below(input_.flag() ? 512 : 4)); };
    wire::Tally made{whole ? list([&] { return wire::Tally::Row{minute(), buckets()}; })
                           : std::vector{wire::Tally::Row{0, buckets()}}};
    if (input_.below(8) != 1) std::ranges::sort(made.rows, {}, &wire::Tally::Row::expiry);
    const TallyLayout layout(whole, made.rows);
    made.buckets.resize(layout.size());
    for (const RawTx& raw : transactions(4096)) {
      const Fingerprint id = raw.id().fingerprint();
      if (const auto bucket = layout.bucket_of({id, raw.header().expiry}))
        made.buckets[*bucket] ^= salted_hash(id, salt);
    }
    return made;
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
  std::vector<ShortId> short_ids() {
    std::vector<ShortId> made;
    for (const RawTx& raw : transactions(wire::kMaxIds)) made.push_back(raw.id().short_id());
    return made;
  }
  wire::Pulse pulse() {
    wire::Pulse made{static_cast<std::uint32_t>(word()), static_cast<std::uint32_t>(word()), byte(), byte()};
    for (const RawTx& raw : transactions(wire::kMaxSamples)) made.ids.push_back(raw.id().short_id());
    return made;
  }
  wire::Slices slices() { return input_.flag() ? wire::kAllSlices : word(); }

  Input& input_;
};

}  // namespace larkspur::fuzz
