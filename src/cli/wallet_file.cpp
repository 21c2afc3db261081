#include "cli/wallet_file.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <boost/algorithm/string/case_conv.hpp>
#include <iterator>
#include <sstream>

#include "cli/wallet_descriptor.hpp"
#include "cli/wallet_line.hpp"
#include "program/text_file.hpp"

namespace larkspur {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFirstWord = "larkspur-secret-v2";
constexpr std::string_view kOldFirstWord = "larkspur-secret-key";

tl::unexpected<std::string> cannot(std::string_view verb, const fs::path& file) {
  return tl::unexpected(
      fmt::format("cannot {} the wallet {}: {}", verb, file.string(), std::strerror(errno)));
}

struct WalletText {
  SigningKey key;
  std::string lines;  // with the key's left blank, so that they keep their numbers
  bool is_old = false;
};

tl::expected<std::string, std::string> text_through(const WalletDescriptor& locked, const fs::path& file) {
  auto bytes = locked.read_all();
  return bytes ? text_in(file, std::move(*bytes)) : cannot("read", file);
}

tl::expected<WalletText, std::string> parse_wallet(const fs::path& file,
                                                   tl::expected<std::string, std::string> text) {
  if (!text) {
    const bool has_zeros = text.error().find("UTF-16") != std::string::npos;
    return tl::unexpected(text.error() +
                          (has_zeros ? ". If a power cut has left zero bytes in it, delete those" : ""));
  }
  std::istringstream in(*text);
  std::string word;
  std::string hex;
  in >> word >> hex;
  if (word != kFirstWord && word != kOldFirstWord)
    return tl::unexpected(
        fmt::format("{} is not a wallet: its first word is not {}", file.string(), kFirstWord));
  const auto seed = from_hex(hex);
  if (!seed || seed->size() != sizeof(SigningKey::Seed))
    return tl::unexpected(file.string() + " is not a wallet: its key is not 64 hex digits");
  text->erase(text->find(hex, text->find(word) + word.size()), hex.size())
      .erase(text->find(word), word.size());
  return WalletText{SigningKey(load<SigningKey::Seed>(*seed, 0)), std::move(*text), word == kOldFirstWord};
}

// An editor may change all else.
std::vector<std::string> words_in(const std::string& lines) {
  std::istringstream in(boost::to_lower_copy(lines));
  return {std::istream_iterator<std::string>(in), {}};
}

}  // namespace

tl::expected<SigningKey, std::string> create_wallet(const fs::path& file) {
  SigningKey::Seed seed;
  randombytes_buf(seed.data(), seed.size());
  return create_wallet(file, seed);
}

tl::expected<SigningKey, std::string> create_wallet(const fs::path& file, const SigningKey::Seed& seed) {
  const WalletDescriptor out(file, O_WRONLY | O_CREAT | O_EXCL);
  if (!out.is_open() && errno == EEXIST) {
    return tl::unexpected(file.string() + " exists, and is never overwritten; name another with --wallet");
  }
  if (!out.is_open() || !out.append(fmt::format("{} {}\n", kFirstWord, to_hex(seed))) ||
      !WalletDescriptor(fs::absolute(file).parent_path(), O_RDONLY).sync()) {
    auto failure = cannot("create", file);
    if (std::error_code ignored; out.is_open()) fs::remove(file, ignored);  // nobody has been told its key
    return failure;
  }
  return SigningKey(seed);
}

tl::expected<SigningKey, std::string> read_wallet(const fs::path& file) {
  if (std::error_code error; !fs::exists(file, error) && !error)
    return tl::unexpected("there is no wallet at " + file.string() + "; make one with `larkspur wallet new`");
  auto text = read_text_file(file);
  // On SMB it must wait for a command that is paying.
  if (std::error_code ignored; !text && fs::is_regular_file(file, ignored)) {
    const WalletDescriptor in(file, O_RDONLY);
    if (in.is_open() && in.lock(LOCK_SH)) text = text_through(in, file);
  }
  return parse_wallet(file, std::move(text)).map([](const WalletText& read) { return read.key; });
}

tl::expected<LockedWallet, std::string> LockedWallet::open(const fs::path& file) {
  LockedWallet wallet;
  wallet.file_ = file;
  do {
    wallet.out_ = std::make_shared<WalletDescriptor>(file, O_RDWR);
    if (!wallet.out_->is_open() || !wallet.out_->lock()) return cannot("update", file);
  } while (!wallet.out_->is_at(file));
  // The last command may have died between a write and its sync, and an editor may not sync its rename.
  const WalletDescriptor folder(fs::canonical(file).parent_path(), O_RDONLY);
  if (!wallet.out_->sync() || (folder.is_open() && !folder.sync())) return cannot("update", file);
  auto text = parse_wallet(file, text_through(*wallet.out_, file));
  if (!text) return tl::unexpected(text.error());
  auto cut_short = check_wallet_lines(text->lines);
  if (!cut_short) {
    return tl::unexpected(
        fmt::format("in the wallet {}, {}. Without its history the wallet could pay twice, so it has "
                    "signed nothing. Undo the change, or see docs/shops-and-wallets/wallet.md",
                    file.string(), cut_short.error()));
  }
  wallet.text_ = std::move(text->lines);
  wallet.payer_ = text->key.public_key();
  wallet.is_old_ = text->is_old;
  wallet.cut_short_ = std::move(*cut_short);
  wallet.torn_ = !wallet.text_.ends_with('\n');
  if (wallet.torn_) wallet.text_ += '\n';
  return wallet;
}

tl::expected<void, std::string> LockedWallet::add(const std::string& line) {
  for (bool is_there = false; !is_there;) {
    errno = ENOSPC;  // a short write sets none
    if (is_old_ && !shut_out_older_programs()) return cannot("update", file_);
    torn_ = !out_->append(torn_ ? '\n' + line : line);
    if (torn_) return cannot("update", file_);
    if (out_->is_at(file_)) {
      text_ += line;
      break;
    }
    auto saved = open(file_);
    if (!saved) return tl::unexpected(saved.error());
    is_there = words_in(saved->text_) == words_in(text_ + line);
    if (saved->payer_ != payer_ || (!is_there && words_in(saved->text_) != words_in(text_)))
      return tl::unexpected(fmt::format("the wallet {} was changed while this command ran", file_.string()));
    *this = std::move(*saved);
  }
  return {};
}

bool LockedWallet::shut_out_older_programs() {
  const std::size_t offset = out_->read_all().value_or("").find(kOldFirstWord);
  if (!out_->is_at(file_)) return true;  // `add` will turn to the new file
  is_old_ = offset == std::string::npos ||
            !out_->overwrite(offset, fmt::format("{:{}}", kFirstWord, kOldFirstWord.size()));
  return !is_old_;
}

}  // namespace larkspur
