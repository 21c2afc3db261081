#include "cli/nonces.hpp"

#include <fmt/format.h>

#include <map>
#include <sstream>

namespace larkspur {
namespace {

constexpr Minute kForGood = ~Minute{0};

}  // namespace

// Each line ends in a full stop, since a number that was cut short is still a number.
std::string used_nonce_line(std::uint64_t nonce, Minute expiry) {
  return fmt::format("used-nonce {} {} .\n", nonce, expiry);
}
std::string free_nonce_line(std::uint64_t nonce) { return fmt::format("free-nonce {} .\n", nonce); }

std::uint64_t choose_nonce(std::string_view lines, const NonceQuery& query) {
  std::map<std::uint64_t, Minute> used;
  std::istringstream in{std::string(lines)};
  for (std::string line; std::getline(in, line);) {
    std::istringstream words(line);
    std::string kind;
    std::uint64_t nonce = 0;
    Minute expiry = 0;
    const bool whole = line.ends_with('.') && words >> kind >> nonce;
    if (whole && kind == "free-nonce") {
      used.erase(nonce);
    } else if (whole && words >> expiry) {
      used[nonce] = expiry;
    } else {
      used[used.empty() ? 0 : used.rbegin()->first + 1] = kForGood;
    }
  }
  std::uint64_t nonce = query.next_nonce;
  while (used.contains(nonce) && used[nonce] > query.dead_through) ++nonce;
  return nonce;
}

}  // namespace larkspur
