#include "cli/wallet_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sodium.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>
#include <functional>

namespace larkspur {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFirstWord = "larkspur-secret-key";

class Descriptor {
 public:
  Descriptor(const fs::path& path, int flags) : number_(::open(path.c_str(), flags | O_CLOEXEC, 0600)) {}
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;
  ~Descriptor() {
    if (is_open()) ::close(number_);
  }

  bool is_open() const { return number_ >= 0; }
  bool lock() const { return ::flock(number_, LOCK_EX) == 0; }
  bool sync() const { return ::fsync(number_) == 0; }
  bool append(std::string_view text) const {
    return ::write(number_, text.data(), text.size()) == std::ssize(text) && sync();
  }

 private:
  int number_;
};

tl::unexpected<std::string> cannot(std::string_view verb, const fs::path& file) {
  return tl::unexpected(
      fmt::format("cannot {} the wallet {}: {}", verb, file.string(), std::strerror(errno)));
}

// Appends what `next_line` makes of the lines after the key, and lets nobody else in between.
tl::expected<void, std::string> add_line(const fs::path& file,
                                         const std::function<std::string(std::string_view)>& next_line) {
  const Descriptor out(file, O_WRONLY | O_APPEND);
  if (!out.is_open() || !out.lock()) return cannot("update", file);
  std::ifstream in(file);
  std::string text(std::istreambuf_iterator<char>(in), {});
  if (text.empty()) return cannot("read", file);
  const std::string mend = text.ends_with('\n') ? "" : "\n";
  text += mend;
  if (!out.append(mend + next_line(std::string_view(text).substr(text.find('\n') + 1))))
    return cannot("update", file);
  return {};
}

}  // namespace

tl::expected<SigningKey, std::string> create_wallet(const fs::path& file) {
  SigningKey::Seed seed;
  randombytes_buf(seed.data(), seed.size());
  return create_wallet(file, seed);
}

tl::expected<SigningKey, std::string> create_wallet(const fs::path& file, const SigningKey::Seed& seed) {
  const Descriptor out(file, O_WRONLY | O_CREAT | O_EXCL);
  if (!out.is_open() && errno == EEXIST) {
    return tl::unexpected(file.string() + " exists, and is never overwritten; name another with --wallet");
  }
  if (!out.is_open() || !out.append(fmt::format("{} {}\n", kFirstWord, to_hex(seed))) ||
      !Descriptor(fs::absolute(file).parent_path(), O_RDONLY).sync()) {
    return cannot("create", file);
  }
  return SigningKey(seed);
}

tl::expected<SigningKey, std::string> read_wallet(const fs::path& file) {
  std::ifstream in(file);
  if (!in && errno == ENOENT) {
    return tl::unexpected("there is no wallet at " + file.string() + "; make one with `larkspur wallet new`");
  }
  if (!in) return cannot("read", file);
  std::string word;
  std::string hex;
  in >> word >> hex;
  const auto seed = from_hex(hex);
  if (word != kFirstWord || !seed || seed->size() != sizeof(SigningKey::Seed)) {
    return tl::unexpected(file.string() + " is not a wallet");
  }
  return SigningKey(load<SigningKey::Seed>(*seed, 0));
}

tl::expected<std::uint64_t, std::string> take_nonce(const fs::path& file, const NonceQuery& query,
                                                    Minute expiry) {
  std::uint64_t nonce = 0;
  const auto use = [&](std::string_view lines) {
    nonce = choose_nonce(lines, query);
    return used_nonce_line(nonce, expiry);
  };
  return add_line(file, use).map([&] { return nonce; });
}

tl::expected<void, std::string> free_nonce(const fs::path& file, std::uint64_t nonce) {
  return add_line(file, [&](std::string_view) { return free_nonce_line(nonce); });
}

}  // namespace larkspur
