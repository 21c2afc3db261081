#include "lab/testnet/chain/chain_news.hpp"

#include <gtest/gtest.h>

namespace larkspur::lab {
namespace {

TEST(ChainNews, ItReadsTheSameHoweverItIsCut) {
  using Time = ChainNews::Time;
  const std::vector<ChainNews> sent{{Time{-5}, ChainNews::kMakerKey, {1, 2, 3, kUnknownTx}},
                                    {Time{7}, 42},
                                    {Time{8}, ChainNews::kDraft, {0, 3, 1}},
                                    {Time{9}}};
  std::string bytes;
  for (const ChainNews& news : sent) bytes += news.bytes();
  for (std::size_t cut = 0; cut <= bytes.size(); ++cut) {
    ChainNewsReader reader;
    std::vector<ChainNews> read = reader.read(bytes.substr(0, cut));
    for (const ChainNews& news : reader.read(bytes.substr(reader.bytes_read()))) read.push_back(news);
    EXPECT_EQ(read, sent) << cut;
  }
}

}  // namespace
}  // namespace larkspur::lab
