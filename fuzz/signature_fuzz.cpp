// larkspur/ed25519.hpp against libsodium. The input is the recipes of a batch, and is also their messages.
#include "fuzz/input.hpp"
#include "tests/tx/odd_signatures.hpp"

namespace larkspur::fuzz {

void run(Input input) {
  using testing::OddSignatures;
  std::array<bool, ed25519::kMostLanes + 1> good{};
  std::vector<ed25519::Signed> all;
  for (ByteView rest = input.rest();
       rest.size() >= sizeof(OddSignatures::Recipe) && all.size() < good.size();) {
    const auto recipe = load<OddSignatures::Recipe>(rest, 0);
    rest = rest.subspan(sizeof recipe);
    all.push_back(OddSignatures::make(recipe, rest));
  }
  for (const ed25519::Method method : {ed25519::Method::kAvx2, ed25519::Method::kAvx512}) {
    ed25519::allow_up_to(method);
    ed25519::verify(all, good);
    for (std::size_t index = 0; index < all.size(); ++index)
      require(good[index] == OddSignatures::libsodium_accepts(all[index]), "each verdict is libsodium's");
  }
}

}  // namespace larkspur::fuzz
