#include "chain/larkspur_chain.hpp"

#include <boost/container/small_vector.hpp>

#include "larkspur/ed25519.hpp"

namespace larkspur {
namespace {

Layout larkspur_layout() {
  using enum Field::Kind;
  return {{{kSteady, 5},   // version and network
           {kKey, 32},     // payer
           {kKey, 32},     // payee
           {kSmall, 8},    // amount
           {kSmall, 8},    // fee
           {kSmall, 8},    // nonce
           {kClose, 4},    // expiry
           {kSmall, 2}}};  // memo length
}

ed25519::Signed signed_part(const RawTx& transaction) {
  const ByteView bytes = transaction.bytes();
  const std::size_t signed_size = bytes.size() - layout::kSignatureSize;
  return {load<PublicKey>(bytes, layout::kPayer),
          load<decltype(ed25519::Signed::signature)>(bytes, signed_size), bytes.first(signed_size)};
}

// Apart, so that whoever overrides `LarkspurChain::verify` has overridden all checking.
class ChainWithLanes final : public LarkspurChain {
 public:
  using LarkspurChain::LarkspurChain;

  std::size_t lanes() const override { return ed25519::lanes(); }
  void verify_many(std::span<const RawTx> transactions, std::span<bool> verdicts) const override {
    boost::container::small_vector<ed25519::Signed, ed25519::kMostLanes> all;
    for (const RawTx& transaction : transactions) all.push_back(signed_part(transaction));
    ed25519::verify({all.data(), all.size()}, verdicts);
  }
};

}  // namespace

std::string_view name(Network network) { return network == Network::kLark ? "lark" : "test"; }

std::optional<Network> parse_network(std::string_view text) {
  for (const Network network : {Network::kLark, Network::kTest}) {
    if (text == name(network)) return network;
  }
  return std::nullopt;
}

LarkspurChain::LarkspurChain(Network network, std::size_t max_size)
    : AccountChain({.network = {name(network)[0], name(network)[1], name(network)[2], name(network)[3]},
                    .min_size = layout::kMinSize,
                    .max_size = max_size,
                    .id_covers_all_bytes = true,
                    .layout = larkspur_layout()}) {}

std::optional<Header> LarkspurChain::read(ByteView bytes) const {
  const std::size_t size = layout::kMinSize + load<std::uint16_t>(bytes, layout::kMemoLength);
  if (size > bytes.size()) return std::nullopt;
  return Header{
      .id = TxId::of(bytes.first(size)),
      .sender = load<PublicKey>(bytes, layout::kPayer),
      .conflict_key = load<std::uint64_t>(bytes, layout::kNonce),
      .expiry = load<Minute>(bytes, layout::kExpiry),
      .size = static_cast<std::uint32_t>(size),
      .terms = {load<std::uint64_t>(bytes, layout::kAmount), load<std::uint64_t>(bytes, layout::kFee)}};
}

std::optional<Invalid> LarkspurChain::check(const RawTx& transaction) const {
  const ByteView bytes = transaction.bytes();
  if (bytes[0] != layout::kCurrentVersion || amount_of(transaction) == 0 || AccountChain::check(transaction))
    return Invalid::kMalformed;
  if (load<NetworkName>(bytes, layout::kNetwork) != traits().network) return Invalid::kWrongNetwork;
  return std::nullopt;
}

bool LarkspurChain::verify(const RawTx& transaction) const {
  bool good = false;
  ed25519::verify(std::array{signed_part(transaction)}, {&good, 1});
  return good;
}

const LarkspurChain& larkspur_chain(Network network) {
  static const ChainWithLanes kLark(Network::kLark);
  static const ChainWithLanes kTest(Network::kTest);
  return network == Network::kLark ? kLark : kTest;
}

}  // namespace larkspur
