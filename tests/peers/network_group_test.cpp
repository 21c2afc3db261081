#include "peers/network_group.hpp"

#include <arpa/inet.h>
#include <gtest/gtest.h>

namespace larkspur {
namespace {

NetAddress at(const std::string& ip, std::uint16_t port = 7400) {
  NetAddress address{.port = port};
  const std::string text = ip.find(':') == std::string::npos ? "::ffff:" + ip : ip;
  EXPECT_EQ(inet_pton(AF_INET6, text.c_str(), address.ip.data()), 1) << ip;
  return address;
}

TEST(NetworkGroup, OnTheInternetIsAnIpv4Slash16OrAnIpv6Slash32) {
  EXPECT_EQ(network_group(at("8.8.1.1", 1)), network_group(at("8.8.200.9", 2)));
  EXPECT_NE(network_group(at("8.8.1.1")), network_group(at("8.9.1.1")));
  EXPECT_EQ(network_group(at("2a01:4f8:1::1")), network_group(at("2a01:4f8:ffff::2")));
  EXPECT_NE(network_group(at("2a01:4f8::1")), network_group(at("2a01:4f9::1")));
}

TEST(NetworkGroup, OfATunnelledAddressIsThatOfItsIpv4Address) {
  EXPECT_EQ(network_group(at("2002:808:505::1")), network_group(at("8.8.1.1")));
  EXPECT_EQ(network_group(at("2001:0:1:2:3:4:f7f7:fafa")), network_group(at("8.8.1.1")));
}

TEST(NetworkGroup, OfANat64AddressIsThatOfTheAddressThatOthersKnow) {
  EXPECT_EQ(untranslated(at("64:ff9b::808:101")), at("8.8.1.1"));
  EXPECT_EQ(network_group(at("64:ff9b::808:505")), network_group(at("8.8.1.1")));
  EXPECT_EQ(machine_of(at("64:ff9b::808:101")), machine_of(at("8.8.1.1")));
  EXPECT_FALSE(may_share(at("64:ff9b::a00:1"), at("8.8.8.8")));
}

TEST(NetworkGroup, OffTheInternetIsOneAddressAndPort) {
  for (const char* ip :
       {"127.0.0.1", "::1", "10.1.2.3", "172.20.0.1", "192.168.1.1", "198.18.0.1", "fd00::1"}) {
    EXPECT_NE(network_group(at(ip, 1)), network_group(at(ip, 2))) << ip;
    EXPECT_EQ(caller_group(at(ip, 1)), caller_group(at(ip, 2))) << ip;
  }
}

TEST(Scope, AnAddressIsSharedNoFartherThanItMeansTheSameMachine) {
  EXPECT_TRUE(may_share(at("8.8.8.8"), at("127.0.0.1")));
  EXPECT_TRUE(may_share(at("10.0.0.1"), at("192.168.0.1")));
  EXPECT_TRUE(may_share(at("::1"), at("127.0.0.1")));
  EXPECT_FALSE(may_share(at("10.0.0.1"), at("8.8.8.8")));
  EXPECT_FALSE(may_share(at("127.0.0.1"), at("10.0.0.1")));
  EXPECT_FALSE(may_share(at("10.0.0.1"), {}));
  EXPECT_TRUE(may_share(at("8.8.8.8"), {}));
  for (const NetAddress& nowhere :
       {at("0.0.0.0"), at("::"), at("224.0.0.1"), at("fe80::1"), at("8.8.8.8", 0)}) {
    EXPECT_FALSE(may_share(nowhere, at("127.0.0.1")));
  }
}

}  // namespace
}  // namespace larkspur
