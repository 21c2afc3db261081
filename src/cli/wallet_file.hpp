// A wallet on disk: a secret key, and a line for each nonce that it has used (cli/nonces.hpp).
//
// Only its owner may read it, and it is only ever appended to, so no crash can lose the key. A nonce is
// synced, under a lock, before anything is signed with it, so neither a crash nor a second command at the
// same time can use it again. A copy of the file can: spend from one copy only.
#pragma once

#include <filesystem>
#include <tl/expected.hpp>

#include "chain/signing_key.hpp"
#include "cli/nonces.hpp"

namespace larkspur {

// Errors are sentences for the user.
tl::expected<SigningKey, std::string> create_wallet(const std::filesystem::path& file);
tl::expected<SigningKey, std::string> create_wallet(const std::filesystem::path& file,
                                                    const SigningKey::Seed& seed);
tl::expected<SigningKey, std::string> read_wallet(const std::filesystem::path& file);
tl::expected<std::uint64_t, std::string> take_nonce(const std::filesystem::path& file,
                                                    const NonceQuery& query, Minute expiry);
tl::expected<void, std::string> free_nonce(const std::filesystem::path& file, std::uint64_t nonce);

}  // namespace larkspur
