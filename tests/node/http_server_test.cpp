#include "node/http/http_server.hpp"

#include <gmock/gmock.h>
#include <linux/filter.h>

#include <boost/asio/write.hpp>

namespace larkspur {
namespace {

using namespace std::literals;
using testing::EndsWith;
using testing::StartsWith;

constexpr std::size_t kLargeBody = 1 << 20;
constexpr std::size_t kLongAnswer = 8 << 20;

struct Throwing final : BodySource {
  Next produce(std::string& /*out*/) override { throw std::length_error("a bug"); }
};

struct Heartbeats final : BodySource {
  explicit Heartbeats(std::shared_ptr<int> given) : place(std::move(given)) {}
  Next produce(std::string& out) override {
    out += "beat";
    return Next::kLater;
  }
  std::shared_ptr<int> place;
};

// Three large bodies fit at once. What a request gets depends on its path.
struct Server {
  explicit Server(std::size_t connections = 64, Duration untaken_for = HttpServer::Hooks().untaken_for)
      : http(io, io, connections,
             {.prepare =
                  [this](const HttpRequest&) { return HttpHandler(std::bind_front(&Server::handle, this)); },
              .gate = [](const HttpRequest&) { return BodyLimits{kLargeBody, 4 * kLargeBody}; },
              .untaken_for = untaken_for}) {}

  void handle(const HttpRequest& request, HttpReply reply) {
    ++requests;
    if (request.path == "/throws") throw std::length_error("a bug");
    if (request.path == "/throws-later") return reply({.source = std::make_unique<Throwing>()});
    if (request.path == "/events")
      return reply({.content_type = "text/event-stream", .source = std::make_unique<Heartbeats>(places)});
    if (request.path == "/held") return held.push_back(std::move(reply));
    if (request.path == "/secret") return reply(HttpResponse::problem(401, "unauthorized", ""));
    reply({.body = std::string(request.path == "/long" ? kLongAnswer : 0, 'x') + "end"});
  }

  bool run_until(const std::function<bool()>& done) {
    for (const Time end = monotonic_time() + 20s; !done() && monotonic_time() < end;) io.run_one_for(1ms);
    return done();
  }

  boost::asio::io_context io;
  int requests = 0;
  std::shared_ptr<int> places = std::make_shared<int>();  // each stream has a copy
  HttpServer http;
  std::vector<HttpReply> held;
  Tcp::endpoint address = http.listen({"127.0.0.1", 0}).value().literal().value();
};

struct Client {
  explicit Client(Server& given) : server(given), socket(given.io) {
    socket.connect(server.address);
    socket.set_option(Tcp::no_delay(true));
    socket.non_blocking(true);
  }

  Client& send(std::string_view bytes) {
    server.run_until([&] {
      boost::system::error_code error;
      bytes.remove_prefix(socket.write_some(boost::asio::buffer(bytes), error));
      return bytes.empty() || (error && error != boost::asio::error::would_block);
    });
    server.io.poll();
    return *this;
  }
  Client& get(const std::string& path) { return send("GET " + path + " HTTP/1.1\r\n\r\n"); }
  // Returns the go-ahead for a large body, or the refusal.
  std::string announce(const std::string& path) {
    send("POST " + path +
         " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: " + std::to_string(kLargeBody) + "\r\n\r\n");
    return read("\r\n\r\n");
  }

  // Up to that text, or to the end of the connection.
  std::string read(std::string_view last = "end") {
    std::string heard, piece(64 << 10, '\0');
    server.run_until([&] {
      boost::system::error_code error;
      heard.append(piece, 0, socket.read_some(boost::asio::buffer(piece), error));
      closed = error && error != boost::asio::error::would_block;
      return closed || heard.ends_with(last);
    });
    return heard;
  }

  Server& server;
  Tcp::socket socket;
  bool closed = false;
};

TEST(HttpServer, CountsHeadersHoweverTheyAreCutUp) {
  Server server;
  Client client(server);
  client.send("GET / HTTP/1.1\r\na:");
  for (int field = 0; field < 20; ++field) client.send(std::string(1000, 'x') + "\r\na:");
  EXPECT_THAT(client.send("\r\n\r\n").read(), StartsWith("HTTP/1.1 431 "));
}

TEST(HttpServer, RefusesThousandsOfEmptyFields) {
  Server server;
  std::string request = "GET / HTTP/1.1\r\n";
  for (int field = 0; field < 2000; ++field) request += "a:\r\n";
  EXPECT_THAT(Client(server).send(request + "\r\n").read(), StartsWith("HTTP/1.1 431 "));
}

TEST(HttpServer, RefusesALongTrailerAndTakesAShortOne) {
  Server server;
  const std::string start = "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nx\r\n0\r\nX: ";
  Client client(server);
  client.send(start + std::string(15'000, 'x'));
  EXPECT_THAT(client.send(std::string(51'000, 'x') + "\r\n\r\n").read(), StartsWith("HTTP/1.1 400 "));
  EXPECT_THAT(Client(server).send(start + "x\r\n\r\n").read(), StartsWith("HTTP/1.1 200 "));
}

TEST(HttpServer, AnExceptionClosesOneConnectionAndNoMore) {
  Server server;
  Client bystander(server);
  for (const char* path : {"/throws", "/throws-later"}) {
    Client client(server);
    EXPECT_EQ(client.get(path).read(), "");
    EXPECT_TRUE(client.closed);
  }
  EXPECT_THAT(bystander.get("/").read(), StartsWith("HTTP/1.1 200 "));
}

TEST(HttpServer, AStreamWhoseMachineHasVanishedGivesUpItsPlaceAndAQuietOneKeepsIt) {
  Server server(64, 1s);
  Client vanished(server);
  Client quiet(server);
  for (Client* client : {&vanished, &quiet}) client->get("/events").read("beat\r\n");
  ASSERT_EQ(server.places.use_count(), 3);
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_all};
  ASSERT_EQ(
      ::setsockopt(vanished.socket.native_handle(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  EXPECT_TRUE(server.run_until([&] { return server.places.use_count() == 2; }));
  quiet.read("beat\r\n");
  EXPECT_THAT(quiet.read("beat\r\n"), EndsWith("beat\r\n"));
}

TEST(HttpServer, ClientsThatLeaveTheirAnswersUnreadKeepNobodyOut) {
  Server server(2);
  Client first(server), second(server);
  first.get("/long");
  second.get("/long");
  ASSERT_TRUE(server.run_until([&] { return server.requests == 2; }));
  EXPECT_THAT(Client(server).get("/").read(), StartsWith("HTTP/1.1 200 "));
}

TEST(HttpServer, AFloodOfIdleConnectionsDoesNotPushOutAClientThatHasBeenServed) {
  Server server(4);
  Client wallet(server);
  ASSERT_THAT(wallet.get("/").read(), StartsWith("HTTP/1.1 200 "));
  std::deque<Client> flood;
  while (flood.size() < 8) flood.emplace_back(server);
  for (const char* request : {"GET /secret", "OPTIONS /"}) {
    for (int count = 0; count < 4; ++count)
      flood.emplace_back(server).send(request + std::string(" HTTP/1.1\r\n\r\n")).read();
  }
  EXPECT_THAT(wallet.get("/").read(), StartsWith("HTTP/1.1 200 "));
}

TEST(HttpServer, IdleClientsThatHaveBeenServedLeaveNewcomersHalfOfTheRoom) {
  Server server(4);
  std::deque<Client> served;
  while (served.size() < 4) served.emplace_back(server).get("/").read();
  Client first(server), second(server);
  EXPECT_THAT(second.get("/").read(), StartsWith("HTTP/1.1 200 "));
  EXPECT_THAT(first.get("/").read(), StartsWith("HTTP/1.1 200 "));
}

TEST(HttpServer, WhileEveryConnectionAwaitsItsAnswerANewcomerWaitsItsTurn) {
  Server server(2);
  Client first(server), second(server);
  first.get("/held");
  second.get("/held");
  ASSERT_TRUE(server.run_until([&] { return server.held.size() == 2; }));
  Client newcomer(server);
  newcomer.get("/");
  server.io.run_for(50ms);
  EXPECT_EQ(server.requests, 2);
  server.held[0]({.body = "end"});
  EXPECT_THAT(first.read(), StartsWith("HTTP/1.1 200 "));
  EXPECT_THAT(newcomer.read(), StartsWith("HTTP/1.1 200 "));
}

TEST(HttpServer, NewcomersThatHaveSentTheirRequestsDoNotPushEachOtherOutUnread) {
  Server server(2);
  Client reader(server);
  reader.get("/held");
  ASSERT_TRUE(server.run_until([&] { return server.held.size() == 1; }));
  std::deque<Client> burst;
  while (burst.size() < 10)
    burst.emplace_back(server).socket.write_some(boost::asio::buffer("GET / HTTP/1.1\r\n\r\n"sv));
  for (Client& client : burst) EXPECT_THAT(client.read(), StartsWith("HTTP/1.1 200 "));
}

TEST(HttpServer, ACallerWithoutTheTokenGetsOneAnswerForEachConnection) {
  Server server;
  Client stranger(server);
  stranger.send("GET /secret HTTP/1.1\r\n\r\nGET / HTTP/1.1\r\n\r\n").read();
  EXPECT_TRUE(stranger.closed);
  EXPECT_EQ(server.requests, 1);
}

TEST(HttpServer, UnreadAnswersHaveOneLimitTogether) {
  Server server;
  std::deque<Client> clients;
  while (clients.size() <= HttpServer::kMostUntakenBytes / kLongAnswer) {
    clients.emplace_back(server).get("/long");
    ASSERT_TRUE(server.run_until([&] { return server.requests == std::ssize(clients); }));
  }
  EXPECT_LT(clients.front().read().size(), kLongAnswer);
  EXPECT_GT(clients.back().read().size(), kLongAnswer);
}

TEST(HttpServer, LargeBodiesOfOnePathHaveOneLimitTogetherUntilTheyAreAnswered) {
  Server server;
  std::deque<Client> clients;
  while (clients.size() < 3) {
    ASSERT_THAT(clients.emplace_back(server).announce("/held"), StartsWith("HTTP/1.1 100 "));
    clients.back().send(std::string(kLargeBody, 'x'));
    ASSERT_TRUE(server.run_until([&] { return server.held.size() == clients.size(); }));
  }
  EXPECT_THAT(Client(server).announce("/held"), StartsWith("HTTP/1.1 503 "));
  EXPECT_THAT(Client(server).announce("/other"), StartsWith("HTTP/1.1 100 "));
  server.held.front()({});
  EXPECT_THAT(Client(server).announce("/held"), StartsWith("HTTP/1.1 100 "));
}

TEST(HttpServer, ALargeBodyThatNeverComesMakesWayForOneThatDoes) {
  Server server;
  std::deque<Client> clients;
  while (clients.size() < 4)
    ASSERT_THAT(clients.emplace_back(server).announce("/"), StartsWith("HTTP/1.1 100 "));
  EXPECT_THAT(clients.back().send(std::string(kLargeBody, 'x')).read(), StartsWith("HTTP/1.1 200 "));
  EXPECT_EQ(clients.front().send(std::string(kLargeBody, 'x')).read(), "");
}

TEST(HttpServer, StopsOnlyOnceWhatItOwesIsWritten) {
  Server server;
  Client idle(server), waiting(server);
  waiting.get("/held");
  ASSERT_TRUE(server.run_until([&] { return !server.held.empty(); }));
  bool stopped = false;
  server.http.stop([&] { stopped = true; });
  EXPECT_EQ(idle.read(), "");
  EXPECT_FALSE(stopped);
  server.held.front()({.body = std::string(300'000, 'x') + "end"});
  EXPECT_THAT(waiting.read(), EndsWith("end"));
  EXPECT_TRUE(server.run_until([&] { return stopped; }));
}

TEST(HttpServer, StopsThoughAnAnswerNeverComes) {
  Server server;
  Client waiting(server);
  waiting.get("/held");
  ASSERT_TRUE(server.run_until([&] { return !server.held.empty(); }));
  bool stopped = false;
  server.http.stop([&] { stopped = true; });
  EXPECT_TRUE(server.run_until([&] { return stopped; }));
}

}  // namespace
}  // namespace larkspur
