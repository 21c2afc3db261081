// A public node's lasting key. Whoever has been given its public half can *pin* it to the node's address, and
// a dial then succeeds only if that very node answers: secure_channel.hpp.
#pragma once

#include <sodium.h>

#include <array>
#include <cstdint>
#include <map>
#include <string>

namespace larkspur {

using LinkKey = std::array<std::uint8_t, crypto_kx_PUBLICKEYBYTES>;
using PinnedKeys = std::map<std::string, LinkKey>;  // by `Address::text`

struct LinkKeyPair {
  static LinkKeyPair from_secret(std::string_view text) {
    std::array<std::uint8_t, crypto_kx_SEEDBYTES> seed{};
    crypto_generichash(seed.data(), seed.size(), reinterpret_cast<const std::uint8_t*>(text.data()),
                       text.size(), nullptr, 0);
    LinkKeyPair pair;
    crypto_kx_seed_keypair(pair.key.data(), pair.secret.data(), seed.data());
    return pair;
  }

  LinkKey key{};
  LinkKey secret{};
};

}  // namespace larkspur
