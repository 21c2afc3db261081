// A wallet on disk: a secret key, and lines for the payments that it has signed (cli/wallet_line.hpp).
//
// Only its owner may read it, and its lines are only ever appended, so no crash can lose the key. A payment
// is synced before it is sent, and a command that pays holds a lock from start to end. So neither a crash nor
// a second command at the same time can use a nonce again. A copy of the file can: spend from one copy only.
//
// An editor may put a new file in its place at any time. So a line counts as added only once it is in the
// file that has the name, and a command goes on only if that file says what the old one did.
//
// Some older programs pass over lines that they don't know. So before it adds one, a command changes an old
// file's first word, in place, to one that they all refuse.
#pragma once

#include <filesystem>
#include <memory>
#include <tl/expected.hpp>
#include <vector>

#include "chain/signing_key.hpp"

namespace larkspur {

// Errors are sentences for the user.
tl::expected<SigningKey, std::string> create_wallet(const std::filesystem::path& file);
tl::expected<SigningKey, std::string> create_wallet(const std::filesystem::path& file,
                                                    const SigningKey::Seed& seed);
tl::expected<SigningKey, std::string> read_wallet(const std::filesystem::path& file);

class WalletDescriptor;

// Nobody else can open one on the same file while it lasts.
class LockedWallet {
 public:
  // Waits for its turn. It refuses a file with a line that it can't account for.
  static tl::expected<LockedWallet, std::string> open(const std::filesystem::path& file);

  // All but the key's. They are on disk.
  std::string_view lines() const { return text_; }
  // The numbers of those that were cut short, and so say nothing.
  const std::vector<std::size_t>& cut_short() const { return cut_short_; }
  // After an error, the next command may find the line or not.
  tl::expected<void, std::string> add(const std::string& line);

 private:
  bool shut_out_older_programs();

  std::filesystem::path file_;
  PublicKey payer_{};
  bool is_old_ = false;  // by its first word
  std::shared_ptr<const WalletDescriptor> out_;
  std::string text_;
  std::vector<std::size_t> cut_short_;
  bool torn_ = false;  // the file may end within a line
};

}  // namespace larkspur
