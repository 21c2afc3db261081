#include "link/congestion_control.hpp"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace larkspur {
namespace {

TEST(CongestionControl, ASocketChangesToBbrWhereThatIsAllowed) {
  boost::asio::io_context events;
  boost::asio::ip::tcp::socket socket(events, boost::asio::ip::tcp::v4());
  const auto choose = [&](std::string_view name) {
    return ::setsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CONGESTION, name.data(), name.size()) == 0;
  };
  const bool allowed = choose("bbr");
  ASSERT_TRUE(choose("reno"));

  prefer_bbr(socket.native_handle());
  std::array<char, kLongestCongestionName + 1> name{};
  socklen_t size = kLongestCongestionName;
  ::getsockopt(socket.native_handle(), IPPROTO_TCP, TCP_CONGESTION, name.data(), &size);
  EXPECT_STREQ(name.data(), allowed ? "bbr" : "reno");
}

}  // namespace
}  // namespace larkspur
