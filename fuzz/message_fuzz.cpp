// The codec: whatever decodes has exactly one encoding, so nothing can be smuggled beside a message.
#include "chain/larkspur_chain.hpp"
#include "fuzz/input.hpp"
#include "larkspur/protocol/codec.hpp"

namespace larkspur::fuzz {

void run(Input input) {
  const ByteView bytes = input.rest();
  const auto message = wire::decode(larkspur_chain(), bytes);
  if (!message) return;
  Bytes again;
  wire::encode(*message, again);
  require(std::ranges::equal(again, bytes), "a message encodes to the bytes that it came from");
  require(wire::encoded_size(*message) == bytes.size(), "its size is counted rightly");
}

}  // namespace larkspur::fuzz
