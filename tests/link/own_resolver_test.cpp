#include "link/own_resolver.hpp"

#include <gtest/gtest.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/udp.hpp>
#include <thread>

namespace larkspur {
namespace {

using Udp = boost::asio::ip::udp;

// The only name server that is asked. It knows seed.test, which has an address of each family.
class OwnResolver : public testing::Test {
 public:
  ~OwnResolver() override { io_.stop(); }

 protected:
  std::vector<std::string> resolve(const std::string& name) {
    std::vector<std::string> found;
    for (const Tcp::endpoint& each : resolve_without_modules({name, 7400}, server_.c_str()))
      found.push_back(Address::of(each).text());
    std::ranges::sort(found);
    return found;
  }

 private:
  static std::string answer(std::string query) {
    using std::string_literals::operator""s;
    const std::size_t name_end = query.find('\0', 12);
    query.resize(name_end + 5);
    const bool known = query.substr(12, name_end - 12) == "\4seed\4test";
    query.replace(2, 10, known ? "\x81\x80\0\1\0\1\0\0\0\0"s : "\x81\x83\0\1\0\0\0\0\0\0"s);
    if (!known) return query;
    const std::string address = query[name_end + 2] == 1 ? "\x7f\0\0\x09"s : std::string(15, '\0') + "\1";
    return query + "\xc0\x0c" + query.substr(name_end + 1) + "\0\0\0\5\0"s +
           static_cast<char>(address.size()) + address;
  }
  void serve() {
    socket_.async_receive_from(boost::asio::buffer(query_), asker_, [this](auto /*error*/, std::size_t size) {
      socket_.send_to(boost::asio::buffer(answer({query_.data(), size})), asker_);
      serve();
    });
  }

  boost::asio::io_context io_;
  Udp::socket socket_{io_, {boost::asio::ip::address_v4::loopback(), 0}};
  std::string server_ = "127.0.0.1:" + std::to_string(socket_.local_endpoint().port());
  std::array<char, 512> query_{};
  Udp::endpoint asker_;
  std::jthread thread_{[this] {
    serve();
    io_.run();
  }};
};

TEST_F(OwnResolver, FindsBothFamiliesOfAName) {
  EXPECT_EQ(resolve("seed.test"), (std::vector<std::string>{"127.0.0.9:7400", "[::1]:7400"}));
}

TEST_F(OwnResolver, FindsNothingForANameThatIsUnknownOrMalformed) {
  EXPECT_TRUE(resolve("other.test").empty());
  EXPECT_TRUE(resolve("a..b").empty());
}

TEST_F(OwnResolver, KnowsLocalhostWithoutAServer) {
  EXPECT_EQ(std::ranges::count(resolve("localhost"), "127.0.0.1:7400"), 1);
}

}  // namespace
}  // namespace larkspur
