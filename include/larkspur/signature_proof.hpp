// Shows that an Ed25519 key has signed a message, without showing the signature. It is what a chain needs for
// `Chain::evidence_of`.
//
// A signature is a point R and a number s, with sB = R + hA. Here B is the base point, A the key, and h a
// hash of R, A and the message. Anybody can work out the right-hand side from R, so all that a signer adds is
// its logarithm, s. Treat S = 8(R + hA) as a public key, whose secret is 8s. The proof is R, and an ordinary
// Ed25519 signature by S. libsodium checks that like any other.
//
//   - Nobody can make a proof for what A has not signed. A Schnorr signature shows that its maker knows the
//     secret. He would then know 8s, and so a signature by A, which would be a forgery.
//   - Nobody can get the signature back. A Schnorr signature shows nothing about its secret, so finding s is
//     as hard as with R alone: a discrete logarithm.
//   - Whatever libsodium accepts as a signature has a proof. It accepts keys with a part of small order, and
//     won't multiply them. The factor of 8 removes that part.
//
// Two valid signatures with one key, message and R are the same. So two proofs are of different signatures
// just if they differ in the message or in R. journal/evidence.md has the argument in full.
#pragma once

#include "larkspur/tx_id.hpp"

namespace larkspur {

using Ed25519Key = std::array<std::uint8_t, 32>;
using Ed25519Signature = std::array<std::uint8_t, 64>;
// It begins with R, as the signature does.
using SignatureProof = std::array<std::uint8_t, 96>;

// The signature must be valid. Everybody who has it makes the same proof.
SignatureProof prove_signature(const Ed25519Key& key, ByteView message, const Ed25519Signature& signature);
// Any bytes will do. It takes about five times as long as checking a signature.
bool proves_signature(const Ed25519Key& key, ByteView message, const SignatureProof& proof);

}  // namespace larkspur
