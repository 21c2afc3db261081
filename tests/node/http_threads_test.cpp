// `HttpServer` with its sockets on a second thread, as a node has them.
#include <gmock/gmock.h>

#include "node/http/http_server.hpp"
#include "node/http/loop_thread.hpp"
//
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

namespace larkspur {
namespace {

// A stream that says one word, and counts its kind.
class CountedStream final : public BodySource {
 public:
  explicit CountedStream(int& alive) : alive_(alive) { ++alive_; }
  ~CountedStream() override {
    EXPECT_EQ(std::this_thread::get_id(), maker_);
    --alive_;
  }

  Next produce(std::string& out) override {
    EXPECT_EQ(std::this_thread::get_id(), maker_);
    out += std::exchange(word_, "");
    return Next::kLater;
  }

 private:
  int& alive_;
  std::string word_ = "first;";
  std::thread::id maker_ = std::this_thread::get_id();
};

class HttpOnTwoThreads : public testing::Test {
 protected:
  PreparedRequest prepare(const HttpRequest& request) {
    ++prepared;
    if (request.path == "/secret") return tl::unexpected(HttpResponse{.status = 401, .body = "no;"});
    return [this](const HttpRequest& same, HttpReply reply) { held.emplace(same.path, std::move(reply)); };
  }
  HttpResponse stream() {
    return {.content_type = "text/event-stream", .source = std::make_unique<CountedStream>(streams)};
  }

  Tcp::socket ask(const std::string& path) {
    Tcp::socket client(io);
    client.connect(address);
    boost::asio::write(client, boost::asio::buffer("GET " + path + " HTTP/1.1\r\n\r\n"));
    return client;
  }
  static std::string read(Tcp::socket& client) {
    std::string heard;
    boost::asio::read_until(client, boost::asio::dynamic_buffer(heard), ';');
    return heard;
  }
  bool run_until(const std::function<bool()>& done) {
    const Time end = monotonic_time() + std::chrono::seconds(20);
    while (!done() && monotonic_time() < end) io.run_one_for(std::chrono::milliseconds(1));
    return done();
  }

  int streams = 0;
  std::atomic<int> prepared = 0;
  boost::asio::io_context io;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> busy{io.get_executor()};
  boost::asio::io_context sockets;
  HttpServer server{io, sockets, 256, {std::bind_front(&HttpOnTwoThreads::prepare, this)}};
  std::map<std::string, HttpReply> held;
  Tcp::endpoint address = server.listen({"127.0.0.1", 0}).value().literal().value();
  LoopThread thread{sockets, io, "http"};
};

TEST_F(HttpOnTwoThreads, AStrangerIsRefusedThoughTheNodesLoopNeverRuns) {
  Tcp::socket stranger = ask("/secret");
  EXPECT_THAT(read(stranger), testing::StartsWith("HTTP/1.1 401 "));
}

TEST_F(HttpOnTwoThreads, EachOfManyWaitingClientsGetsItsOwnAnswer) {
  std::map<std::string, Tcp::socket> clients;
  for (int number = 0; number < 200; ++number) {
    const std::string path = std::to_string(number).insert(0, 1, '/');
    clients.emplace(path, ask(path));
  }
  ASSERT_TRUE(run_until([&] { return held.size() == clients.size(); }));
  for (const auto& [path, reply] : held) reply({.body = path + ";"});
  for (auto& each : clients) {
    ASSERT_TRUE(run_until([&] { return each.second.available() > 0; }));
    EXPECT_THAT(read(each.second), testing::EndsWith("\r\n" + each.first + ";"));
  }
}

TEST_F(HttpOnTwoThreads, AStreamLivesAndEndsOnTheNodesLoop) {
  Tcp::socket reader = ask("/stream");
  ASSERT_TRUE(run_until([&] { return !held.empty(); }));
  held.at("/stream")(stream());
  ASSERT_TRUE(run_until([&] { return reader.available() > 0; }));
  EXPECT_THAT(read(reader), testing::HasSubstr("first;"));
  reader.close();
  EXPECT_TRUE(run_until([&] { return streams == 0; }));
}

TEST_F(HttpOnTwoThreads, ARequestThatIsOnItsWayWhenTheServerStopsIsStillAnswered) {
  Tcp::socket wallet = ask("/pay");
  while (prepared == 0) std::this_thread::yield();
  bool stopped = false;
  server.stop([&] { stopped = true; });
  ASSERT_TRUE(run_until([&] { return !held.empty(); }));
  held.at("/pay")({.body = "taken;"});
  ASSERT_TRUE(run_until([&] { return stopped; }));
  EXPECT_THAT(read(wallet), testing::EndsWith("taken;"));
}

TEST_F(HttpOnTwoThreads, AnExceptionThatEndsTheSocketsThreadReachesTheNodesLoop) {
  boost::asio::post(sockets, [] { throw std::length_error("a bug"); });
  EXPECT_THROW(run_until([] { return false; }), std::length_error);
}

}  // namespace
}  // namespace larkspur
