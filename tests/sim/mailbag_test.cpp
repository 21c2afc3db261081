#include "lab/sim/stage/mailbag.hpp"

#include <gtest/gtest.h>

#include "larkspur/protocol/codec.hpp"
#include "tests/sim/small_network.hpp"

namespace larkspur::lab {
namespace {

auto contents(const Packet& packet) {
  Bytes bytes;
  wire::encode(packet.message, bytes);
  return std::tuple(packet.at, packet.to, packet.from, packet.sequence, packet.connection, packet.size,
                    packet.to_socket, packet.from_socket, packet.kind, bytes);
}

class Mail : public testing::Test {
 protected:
  Catalogue catalogue{small_plan(), std::chrono::hours(1000)};
  Mailbag mailbag{catalogue, 0, 2, 0ms, 10ms};
};

TEST_F(Mail, APacketComesOutAsItWentInWhetherOrNotTheCatalogueHasItsTransactions) {
  const RawTx known = catalogue.raw(7);
  Bytes forged(known.bytes().begin(), known.bytes().end());
  forged.back() ^= 1;
  std::vector<Packet> packets;
  for (const wire::Message& message : std::vector<wire::Message>{
           wire::KeepAlive{}, wire::Stem{{known}, 2}, wire::Bodies{{known, catalogue.raw(3)}},
           wire::Bodies{.ends = wire::Bodies::Ends::kBacklogRequest},
           wire::Stem{{known, larkspur_tx(forged)}}, wire::Offer{{ShortId{9}}}}) {
    packets.push_back({25ms, 3, 4, 5, 6, 7, PeerId{8}, PeerId{9}, Packet::Kind::kEcho, message});
  }
  mailbag.turn();
  for (const Packet& packet : packets) mailbag.post(packet);
  mailbag.turn();
  EXPECT_TRUE(mailbag.notices(0).empty());
  const std::vector notices(mailbag.notices(1).begin(), mailbag.notices(1).end());
  mailbag.turn();
  EXPECT_TRUE(mailbag.notices(1).empty());
  ASSERT_EQ(notices.size(), packets.size());
  for (std::size_t index = 0; index < packets.size(); ++index)
    EXPECT_EQ(contents(mailbag.unpack(notices[index])), contents(packets[index])) << index;
}

TEST_F(Mail, APacketThatWouldArriveInThePresentWindowIsAnError) {
  mailbag.turn();
  EXPECT_THROW(mailbag.post({.at = 9ms}), std::logic_error);
  EXPECT_NO_THROW(mailbag.post({.at = 10ms}));
}

}  // namespace
}  // namespace larkspur::lab
