// `LarkspurChain::rival_in`, on any bytes and on changed copies of true evidence.
#include "chain/signing_key.hpp"
#include "fuzz/input.hpp"

namespace larkspur::fuzz {

void run(Input input) {
  static const SigningKey kPayer({1});
  static const RawTx kHeld = kPayer.sign({.nonce = 5, .expiry = 9});
  const LarkspurChain& chain = larkspur_chain(Network::kTest);
  if (input.flag()) return require(!chain.rival_in(input.rest(), kHeld), "no proof is found by chance");

  // No mutation finds a signature, so the input may ask for one.
  const RawTx other = kPayer.sign({.amount = input.below(3),
                                   .nonce = 4 + input.below(3),
                                   .expiry = input.flag() ? 9 : input.number<Minute>(),
                                   .memo = Bytes(input.flag() ? 0 : input.below(900))});
  const bool is_rival =
      other.readable() && !chain.check(other) && other.header().conflict_key == 5 && other.id() != kHeld.id();
  if (!other.readable()) return;
  const Bytes made = chain.evidence_of(other);
  Bytes evidence = made;
  for (std::size_t changes = input.below(4); changes > 0; --changes) {
    const std::size_t place = input.below(evidence.size());
    evidence[place] = input.number<std::uint8_t>();
  }
  if (input.flag()) evidence.resize(input.below(2 * layout::kMaxSize));
  const std::optional<Minute> expiry = chain.rival_in(evidence, kHeld);
  require(expiry.has_value() == (is_rival && evidence == made), "only true evidence of a rival is accepted");
  require(!expiry || expiry == other.header().expiry, "it gives the rival's expiry");
}

}  // namespace larkspur::fuzz
