#include "lab/testnet/chain/chain_news.hpp"

#include <array>
#include <bit>
#include <cstring>
#include <utility>

namespace larkspur::lab {
namespace {

// Words come before their news, each in a unit of its own. So a reader may start at any unit.
constexpr TxIndex kWordOfNews = kUnknownTx - 3;

struct NewsUnit {
  std::uint32_t value = 0;
  TxIndex what = 0;
};

}  // namespace

std::string ChainNews::bytes() const {
  std::string out;
  const auto append = [&](NewsUnit unit) {
    out.append(std::bit_cast<std::array<char, sizeof unit>>(unit).data(), sizeof unit);
  };
  for (const std::uint32_t word : words) append({word, kWordOfNews});
  append({std::bit_cast<std::uint32_t>(at), what});
  return out;
}

std::vector<ChainNews> ChainNewsReader::read(std::string_view bytes) {
  std::vector<ChainNews> news;
  for (NewsUnit unit; bytes.size() >= sizeof unit; bytes.remove_prefix(sizeof unit), read_ += sizeof unit) {
    std::memcpy(&unit, bytes.data(), sizeof unit);
    if (unit.what == kWordOfNews) {
      words_.push_back(unit.value);
    } else {
      news.push_back({std::bit_cast<ChainNews::Time>(unit.value), unit.what, std::exchange(words_, {})});
    }
  }
  return news;
}

}  // namespace larkspur::lab
