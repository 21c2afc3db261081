// The compact encoding, under a layout that the input chooses. The input plays a sender that may be honest,
// and may send any bytes. Whatever is packed comes back, and whatever is accepted is what an honest sender
// makes.
#include "chain/larkspur_chain.hpp"
#include "fuzz/input.hpp"
#include "larkspur/protocol/link_codec.hpp"

namespace larkspur::fuzz {
namespace {

// The last byte of its smallest transaction says how many more follow.
struct LaidOutChain final : Chain {
  explicit LaidOutChain(const Layout& layout)
      : Chain({.min_size = layout.size(), .max_size = layout.size() + 3, .layout = layout}) {}

  std::optional<Header> read(ByteView bytes) const override {
    const std::size_t size = traits().min_size + bytes[traits().min_size - 1] % 4;
    if (size > bytes.size()) return std::nullopt;
    return Header{.size = static_cast<std::uint32_t>(size)};
  }
  bool verify(const RawTx& /*transaction*/) const override { return true; }
};

Layout any_layout(Input& input) {
  Layout layout{.big_endian = input.flag()};
  for (std::size_t left = 1 + input.below(Layout::kMostFields); left > 0; --left) {
    const auto kind = static_cast<Field::Kind>(input.below(4));
    layout.fields.push_back(
        {kind, static_cast<std::uint8_t>((kind == Field::Kind::kKey ? 3 : 1) + input.below(8))});
  }
  return layout;
}

// False once the link has ended.
bool deliver_any_bytes(const Chain& chain, ByteView bytes, wire::Keys keys, wire::History& sender,
                       wire::History& receiver) {
  const auto transactions = receiver.unpack(bytes, keys);
  if (!transactions) return false;
  Bytes again;
  std::size_t size = 0;
  for (const RawTx& raw : *transactions) {
    sender.pack(raw.bytes(), keys, again);
    size += raw.size();
  }
  require(std::ranges::equal(again, bytes), "transactions pack to the bytes that they came from");
  require(size <= bytes.size() + wire::kMaxBodies * chain.traits().layout.size(), "growth is bounded");
  return true;
}

void deliver_honestly(const Chain& chain, ByteView bytes, wire::Keys keys, wire::History& sender,
                      wire::History& receiver) {
  const auto header = chain.read_within_limits(bytes);
  if (!header) return;
  bytes = bytes.first(header->size);
  Bytes packed;
  sender.pack(bytes, keys, packed);
  require(packed.size() <= bytes.size() + 2, "a transaction grows by its mask at most");
  const auto arrived = receiver.unpack(packed, keys);
  require(arrived && arrived->size() == 1 && std::ranges::equal(arrived->front().bytes(), bytes),
          "a transaction comes back as it was");
}

}  // namespace

void run(Input input) {
  const bool larkspur = input.flag();
  const LaidOutChain other(any_layout(input));
  const Chain& chain = larkspur ? static_cast<const Chain&>(larkspur_chain()) : other;
  wire::History sender(chain);
  wire::History receiver(chain);
  while (!input.empty()) {
    const std::size_t step = input.below(4);
    const wire::Keys keys = step < 2 ? wire::Keys::kRemembered : wire::Keys::kInFull;
    if (step % 2 == 1) {
      deliver_honestly(chain, input.take(input.below(256)), keys, sender, receiver);
    } else if (!deliver_any_bytes(chain, input.piece(), keys, sender, receiver)) {
      return;
    }
  }
}

}  // namespace larkspur::fuzz
