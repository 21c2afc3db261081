#include "link/peer_links.hpp"

#include <gtest/gtest.h>
#include <netinet/tcp.h>

#include "chain/larkspur_chain.hpp"
#include "gated_chain.hpp"

#include <deque>
#include <thread>

namespace larkspur {
namespace {

using namespace std::chrono_literals;

// Sends each peer `to_send` numbered messages, and notes all that happens. Each id after the first costs
// work.
struct Counter : Endpoint {
  Duration standing_of(Time, const NetAddress& remote) const override {
    return remote.ip == old_peer.ip ? 1h : 0h;
  }
  void connected(Now, PeerId peer, LinkInfo link) override {
    links[peer] = link;
    if (admits) other_to_send = wire::Hello{};
  }
  void disconnected(Now, PeerId peer) override {
    links.erase(peer);
    std::erase(stalled, peer);
  }
  void receive(Now, PeerId peer, wire::Message&& message) override {
    if (peer == throws_at) throw std::length_error("a bug");
    if (!std::holds_alternative<wire::Offer>(message)) return others_received.push_back(std::move(message));
    EXPECT_EQ(std::get<wire::Offer>(message).ids.at(0), ShortId{received[peer]++});
    const Time start = monotonic_time();
    std::this_thread::sleep_for(work_per_id * (std::get<wire::Offer>(message).ids.size() - 1));
    worked[links.at(peer).direction] += monotonic_time() - start;
  }
  void tick(Now) override {
    peers_heard_at_tick = received.size();
    next_tick = kNever;
  }
  Time deadline() const override { return next_tick; }
  std::optional<PeerId> poll_ready() override {
    if (ready.empty()) return std::nullopt;
    const PeerId peer = ready.back();
    ready.pop_back();
    return peer;
  }
  std::optional<wire::Message> poll_transmit(Now, PeerId peer) override {
    if (other_to_send) return std::exchange(other_to_send, std::nullopt);
    if (sent[peer] >= to_send) return std::nullopt;
    std::this_thread::sleep_for(work_per_message_sent);
    const std::uint32_t number = sent[peer]++;
    return wire::Offer{std::vector(ids_in_each.value_or(1 + number * 37 % 4096), ShortId{number})};
  }
  std::optional<Drop> poll_drop() override { return std::exchange(drop, std::nullopt); }
  bool wants_receipt(Time, PeerId) override { return ++receipts_owed > 0; }
  void acknowledged(Time, PeerId, Duration took) override {
    --receipts_owed;
    slowest_receipt = std::max(slowest_receipt, took);
  }
  bool wasteful(PeerId) const override { return finds_waste; }
  std::span<const PeerId> replaceable() const override { return stalled; }

  NetAddress old_peer;
  bool admits = false;  // it greets a new link
  int receipts_owed = 0;
  Duration slowest_receipt{};
  bool finds_waste = false;
  std::uint32_t to_send = 0;
  std::optional<std::size_t> ids_in_each;
  std::chrono::nanoseconds work_per_id{};
  Duration work_per_message_sent{};
  std::optional<wire::Message> other_to_send;
  std::vector<wire::Message> others_received;
  std::map<Direction, Duration> worked;
  std::map<PeerId, LinkInfo> links;
  std::map<PeerId, std::uint32_t> sent, received;
  std::vector<PeerId> ready, stalled;
  std::optional<Drop> drop;
  std::optional<PeerId> throws_at;
  Time next_tick = kNever;
  std::optional<std::size_t> peers_heard_at_tick;
};

struct Host {
  explicit Host(LinkOptions options = {}, const Address& at = {"127.0.0.1", 0})
      : links(io, endpoint, noting_endings(std::move(options))), address(links.listen(at).value()) {}
  LinkOptions noting_endings(LinkOptions options) {
    if (options.chain == nullptr) options.chain = &larkspur_chain(Network::kTest);
    options.closed = [this](const LinkStatus&, CloseReason why) {
      ++endings[why];
      if (on_ending) on_ending();
    };
    return options;
  }

  boost::asio::io_context io;
  Counter endpoint;
  std::map<CloseReason, int> endings;
  std::function<void()> on_ending;
  PeerLinks links;
  Address address;
};

// Runs these hosts, and so freezes all others.
bool run_until(std::initializer_list<Host*> hosts, const std::function<bool()>& done, Duration limit = 20s) {
  for (const Time end = monotonic_time() + limit; !done() && monotonic_time() < end;) {
    for (Host* host : hosts) host->io.run_for(1ms);
  }
  return done();
}

TEST(PeerLinks, DeliverEveryMessageInOrderAndCountTheSameBytesAtBothEnds) {
  Host server;
  Host client({.connect = {{"localhost", server.address.port}}});
  server.endpoint.to_send = client.endpoint.to_send = 1000;
  ASSERT_TRUE(run_until({&server, &client}, [&] {
    return server.endpoint.received[PeerId{}] == 1000 && client.endpoint.received[PeerId{}] == 1000;
  }));
  EXPECT_EQ(server.endpoint.links.at(PeerId{}).direction, Direction::kInbound);
  EXPECT_EQ(client.endpoint.links.at(PeerId{}).address, (Address{"localhost", server.address.port}.key()));
  EXPECT_GT(client.links.traffic().sent, 1'000'000U);
  EXPECT_EQ(client.links.traffic().sent, server.links.status(PeerId{})->traffic.received);
}

// Of this process's socket that has dialled the host.
std::size_t window_clamp_towards(const Host& host) {
  for (int socket = 0; socket < 1024; ++socket) {
    Tcp::endpoint remote;
    auto size = static_cast<socklen_t>(remote.capacity());
    if (::getpeername(socket, remote.data(), &size) != 0 || remote.port() != host.address.port) continue;
    int clamp = 0;
    size = sizeof clamp;
    if (::getsockopt(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, &clamp, &size) == 0)
      return static_cast<std::size_t>(clamp);
  }
  return 0;
}

TEST(PeerLinks, LimitAPeersWindowOnlyWhileItIsWasteful) {
  Host server;
  Host client({.connect = {server.address}});
  ASSERT_TRUE(run_until({&server, &client}, [&] { return server.endpoint.links.size() == 1; }));
  const auto clamp_after = [&](std::uint32_t messages) {
    server.endpoint.ids_in_each = 50;
    server.endpoint.to_send += messages;
    server.endpoint.ready = {PeerId{}};
    server.links.wake();
    EXPECT_TRUE(run_until({&server, &client},
                          [&] { return client.endpoint.received[PeerId{}] == server.endpoint.to_send; }));
    return window_clamp_towards(server);
  };
  client.endpoint.finds_waste = true;
  EXPECT_EQ(clamp_after(1), ReceiveWindow::kLeast);
  client.endpoint.finds_waste = false;
  EXPECT_GT(clamp_after(100), ReceiveWindow::kLeast);
}

TEST(PeerLinks, PullNoMoreForAFrozenPeerUntilItReadsAgain) {
  Host server;
  Host client({.connect = {server.address}});
  ASSERT_TRUE(run_until({&server, &client}, [&] { return server.endpoint.links.size() == 1; }));
  server.endpoint.to_send = 2000;
  server.endpoint.ready = {PeerId{}};
  server.links.wake();
  EXPECT_FALSE(run_until({&server}, [&] { return server.endpoint.sent[PeerId{}] > 500; }, 300ms));
  EXPECT_TRUE(run_until({&server, &client}, [&] { return client.endpoint.received[PeerId{}] == 2000; }));
}

TEST(PeerLinks, GiveAReceiptForEachWriteOnceTheFarKernelHasTakenIt) {
  Host server;
  Host client({.connect = {server.address}});
  ASSERT_TRUE(run_until({&server, &client}, [&] { return server.endpoint.links.size() == 1; }));
  server.endpoint.to_send = 2000;
  server.endpoint.ready = {PeerId{}};
  server.links.wake();
  run_until({&server}, [] { return false; }, 500ms);
  EXPECT_GT(server.endpoint.receipts_owed, 0);
  EXPECT_TRUE(run_until({&server, &client}, [&] {
    return client.endpoint.received[PeerId{}] == 2000 && server.endpoint.receipts_owed == 0;
  }));
  EXPECT_GT(server.endpoint.slowest_receipt, Receipts::kBetweenLooks);
}

TEST(PeerLinks, AnExceptionOverOnePeersMessageClosesThatLinkAlone) {
  int reported = 0;
  Host server({.threw = [&](const std::exception&) { ++reported; }});
  Host unlucky({.connect = {server.address}});
  ASSERT_TRUE(run_until({&server, &unlucky}, [&] {
    return unlucky.endpoint.links.size() == 1 && server.endpoint.links.size() == 1;
  }));
  Host other({.connect = {server.address}});
  ASSERT_TRUE(run_until({&server, &other}, [&] {
    return other.endpoint.links.size() == 1 && server.endpoint.links.size() == 2;
  }));
  server.endpoint.throws_at = PeerId{0};
  for (Host* host : {&unlucky, &other}) {
    host->endpoint.to_send = 10;
    host->endpoint.ready = {PeerId{}};
    host->links.wake();
  }
  ASSERT_TRUE(run_until({&server, &unlucky}, [&] { return reported > 0; }));
  EXPECT_EQ(server.endings[CloseReason::kException], 1);
  EXPECT_FALSE(server.endpoint.links.contains(PeerId{0}));
  EXPECT_TRUE(run_until({&server, &other}, [&] { return server.endpoint.received[PeerId{1}] == 10; }));
}

TEST(PeerLinks, NeverKeepALinkToThemselves) {
  const Address address = Host().address;
  Host host({.connect = {address}}, address);
  ASSERT_TRUE(run_until({&host}, [&] { return host.endings[CloseReason::kSelf] == 2; }));
  EXPECT_TRUE(host.endpoint.sent.empty());
}

TEST(PeerLinks, KeepOneLinkToAPeerListedUnderTwoNames) {
  Host server;
  Host client({.connect = {server.address, server.address, {"localhost", server.address.port}}});
  ASSERT_TRUE(run_until({&server, &client}, [&] { return client.endings[CloseReason::kDuplicate] == 1; }));
  EXPECT_EQ(client.endpoint.links.size(), 1U);
}

TEST(PeerLinks, RefuseAnotherNetwork) {
  Host server({.chain = &larkspur_chain(Network::kLark)});
  Host client({.connect = {server.address}});
  EXPECT_TRUE(run_until({&server, &client}, [&] { return client.endings[CloseReason::kOtherNetwork] == 1; }));
}

TEST(PeerLinks, TalkToOlderAndNewerNodesEachInTheHighestCommonVersion) {
  Host server({.versions = {2, 4}});
  Host older({.versions = {1, 3}, .connect = {server.address}});
  Host newer({.versions = {3, 9}, .connect = {server.address}});
  Host too_old({.versions = {1, 1}, .connect = {server.address}});
  server.endpoint.to_send = 10;
  ASSERT_TRUE(run_until({&server, &older, &newer, &too_old}, [&] {
    return older.endpoint.received[PeerId{}] == 10 && newer.endpoint.received[PeerId{}] == 10 &&
           too_old.endings[CloseReason::kOtherVersion] == 1;
  }));
  EXPECT_EQ(older.endpoint.links.at(PeerId{}).version, 3);
  EXPECT_EQ(newer.endpoint.links.at(PeerId{}).version, 4);
}

TEST(PeerLinks, TakeNoMoreThanMaxInbound) {
  Host server({.max_inbound = 1});
  Host first({.connect = {server.address}}), second({.connect = {server.address}});
  ASSERT_TRUE(run_until({&server, &first}, [&] { return server.endpoint.links.size() == 1; }));
  ASSERT_TRUE(run_until({&server, &second}, [&] { return second.endings[CloseReason::kHungUp] > 0; }));
  EXPECT_EQ(server.endpoint.links.size(), 1U);
}

// The client is frozen while its connection is made, which it can't tell from a long round trip.
TEST(PeerLinks, GiveAHandshakeItsWholeTimeHoweverLongTheConnectionTook) {
  const Host silent;
  Host client({.connect = {silent.address}});
  client.io.run_one();
  std::this_thread::sleep_for(200ms);
  const Time connected = monotonic_time();
  ASSERT_TRUE(run_until({&client}, [&] { return client.endings[CloseReason::kTimedOut] > 0; }));
  EXPECT_GE(monotonic_time() - connected, Dialer::kDialTimeout);
}

TEST(PeerLinks, LetAnHonestPeerPastIdleSocketsAndThenTimeThoseOut) {
  Host server({.max_handshakes = 4, .handshake_timeout = 1s});
  std::vector<Tcp::socket> idle;
  for (int count = 0; count < 10; ++count) idle.emplace_back(server.io).connect(*server.address.literal());
  Host client({.connect = {server.address}});
  ASSERT_TRUE(run_until({&server, &client}, [&] { return server.endpoint.links.size() == 1; }));
  EXPECT_GE(server.endings[CloseReason::kNoRoom], 6);
  EXPECT_TRUE(run_until({&server}, [&] {
    return server.endings[CloseReason::kNoRoom] + server.endings[CloseReason::kTimedOut] == 10;
  }));
}

TEST(PeerLinks, LetOneHostsIdleSocketsPushOutOnlyEachOther) {
  Host server({.max_handshakes = 4, .handshake_timeout = 1min});
  Host client({.connect = {server.address}, .dial_from = boost::asio::ip::make_address("127.0.0.2")});
  ASSERT_TRUE(run_until({&client, &server}, [&] { return server.links.traffic().sent > 0; }));
  std::vector<Tcp::socket> idle;
  for (int count = 0; count < 20; ++count) idle.emplace_back(server.io).connect(*server.address.literal());
  ASSERT_TRUE(run_until({&server}, [&] { return server.endings[CloseReason::kNoRoom] >= 17; }));
  ASSERT_TRUE(run_until({&server, &client}, [&] { return server.endpoint.links.size() == 1; }));
  EXPECT_EQ(client.endings[CloseReason::kHungUp], 0);
}

TEST(PeerLinks, LetNoIdleSocketsOfManyHostsPushOutAPeerThatReturns) {
  Host server({.max_handshakes = 4, .handshake_timeout = 1min});
  server.endpoint.old_peer = NetAddress::v4({127, 0, 0, 2}, 0);
  Host client({.connect = {server.address}, .dial_from = boost::asio::ip::make_address("127.0.0.2")});
  ASSERT_TRUE(run_until({&client, &server}, [&] { return server.links.traffic().sent > 0; }));
  std::vector<Tcp::socket> idle;
  for (unsigned host = 0; host < 20; ++host) {
    idle.emplace_back(server.io, Tcp::endpoint(boost::asio::ip::address_v4(0x7f000101 + host), 0))
        .connect(*server.address.literal());
  }
  ASSERT_TRUE(run_until({&server}, [&] { return server.endings[CloseReason::kNoRoom] >= 17; }));
  ASSERT_TRUE(run_until({&server, &client}, [&] { return server.endpoint.links.size() == 1; }));
  EXPECT_EQ(client.endings[CloseReason::kHungUp], 0);
}

TEST(PeerLinks, LetSeveralHandshakesFromOneHostPastAnotherHostsIdleSockets) {
  Host server({.max_handshakes = 8, .handshake_timeout = 1min});
  std::vector<Tcp::socket> idle;
  for (int count = 0; count < 9; ++count) idle.emplace_back(server.io).connect(*server.address.literal());
  ASSERT_TRUE(run_until({&server}, [&] { return server.endings[CloseReason::kNoRoom] == 1; }));
  const auto exit = boost::asio::ip::make_address("127.0.0.2");
  Host first({.connect = {server.address}, .dial_from = exit});
  Host second({.connect = {server.address}, .dial_from = exit});
  for (Host* slow : {&first, &second}) {
    ASSERT_TRUE(run_until({slow}, [&] { return slow->links.traffic().sent > 0; }));
    const auto ended = server.endings[CloseReason::kNoRoom];
    ASSERT_TRUE(run_until({&server}, [&] { return server.endings[CloseReason::kNoRoom] > ended; }));
  }
  ASSERT_TRUE(run_until({&server, &first, &second}, [&] { return server.endpoint.links.size() == 2; }));
  EXPECT_EQ(first.endings[CloseReason::kHungUp], 0);
}

// Links `client` to `server`, and leaves messages in the server's socket that will each cost it `cost`.
void queue_work(Host& server, Host& client, std::uint32_t messages, std::chrono::milliseconds cost) {
  const std::size_t links = server.endpoint.links.size() + 1;
  server.endpoint.work_per_id = 1ms;
  client.endpoint.ids_in_each = 1 + cost.count();
  ASSERT_TRUE(run_until({&server, &client}, [&] {
    return server.endpoint.links.size() == links && client.endpoint.links.size() == 1;
  }));
  client.endpoint.to_send = messages;
  client.endpoint.ready = {PeerId{}};
  client.links.wake();  // it sends when it is next run
}

void deliver(Host& client) {
  ASSERT_TRUE(
      run_until({&client}, [&] { return client.endpoint.sent[PeerId{}] == client.endpoint.to_send; }));
}

// Eight inbound links, whose messages each take many times an inbound share.
std::deque<Host> costly_strangers(Host& server) {
  std::deque<Host> strangers;
  while (strangers.size() < 8) {
    queue_work(server, strangers.emplace_back(LinkOptions{.connect = {server.address}}), 200, 20ms);
  }
  return strangers;
}

TEST(PeerLinks, GiveAllInboundLinksTogetherLessTimeThanOneBusyOutboundLink) {
  Host dialled;
  Host server({.connect = {dialled.address}});
  queue_work(server, dialled, 1000, 1ms);
  std::deque<Host> strangers = costly_strangers(server);
  deliver(dialled);
  for (Host& stranger : strangers) deliver(stranger);
  while (server.endpoint.received[PeerId{}] < 1000) server.io.run_one();
  const double ratio =
      1.0 * server.endpoint.worked[Direction::kInbound] / server.endpoint.worked[Direction::kOutbound];
  // Reading is a third of their share.
  EXPECT_LT(ratio, 1);  // 10 or more if each turn took one of their messages
  EXPECT_GT(ratio, 0.15);
}

TEST(PeerLinks, ServeACheapInboundLinkAheadOfCostlyOnes) {
  Host server;
  Host cheap({.connect = {server.address}});
  queue_work(server, cheap, 500, 0ms);
  std::deque<Host> strangers = costly_strangers(server);
  for (Host& stranger : strangers) deliver(stranger);
  deliver(cheap);
  auto& received = server.endpoint.received;
  ASSERT_TRUE(run_until({&server}, [&] { return received[PeerId{}] == 500; }));
  EXPECT_LT(received[PeerId{1}], 20U);
}

TEST(PeerLinks, KeepWritingToInboundLinksWhileOthersAreCostlyToRead) {
  Host server;
  std::deque<Host> strangers = costly_strangers(server);
  for (Host& stranger : strangers) deliver(stranger);
  server.endpoint.ids_in_each = 4096;  // a whole write
  server.endpoint.work_per_message_sent = 1ms;
  server.endpoint.to_send = 3;  // which every socket has room for
  for (std::uint16_t peer = 0; peer < 8; ++peer) server.endpoint.ready.push_back(PeerId{peer});
  const auto total = [](const auto& counts) {
    std::uint32_t sum = 0;
    for (const auto& [peer, count] : counts) sum += count;
    return sum;
  };
  while (total(server.endpoint.sent) < 8 * 3) server.io.run_one();
  EXPECT_LT(total(server.endpoint.received), 16U);  // 24 if each turn had one step of each kind
}

TEST(LinkScheduler, LetsInboundWritesUseWhatNewcomersAndInboundReadsLeave) {
  const auto steps_in_a_turn = [](bool others_are_busy) {
    using enum LinkWork;
    LinkScheduler<int> scheduler;
    int steps = 0;
    scheduler.begin_turn();
    for (const LinkWork work : {kNewcomers, kInboundReads, kInboundWrites}) {
      if (others_are_busy || work == kInboundWrites) scheduler.push(work, 0);
      steps = 0;
      scheduler.serve(work, [&](int link, Now now) {
        while (monotonic_time() < now.time + 50us) continue;
        scheduler.push(work, link);
        ++steps;
      });
    }
    return steps;
  };
  int most_beside_others = 0;
  for (int turn = 0; turn < 20; ++turn)
    most_beside_others = std::max(most_beside_others, steps_in_a_turn(true));
  EXPECT_LE(most_beside_others, 14);  // a third of 2 ms
  int most_alone = 0;                 // a turn that is interrupted has fewer
  EXPECT_TRUE(
      run_until({}, [&] { return (most_alone = std::max(most_alone, steps_in_a_turn(false))) > 28; }));
}

TEST(PeerLinks, HandOverAnInboundLinksLongBatchOfTransactionsInPartsAndInOrder) {
  std::vector<RawTx> batch;
  for (std::uint8_t number = 0; number < 70; ++number) {
    Bytes bytes(layout::kMinSize);
    bytes.back() = number;
    batch.push_back(larkspur_tx(std::move(bytes)));
  }
  const auto check = [&]<typename Kind>(const Kind& whole) {
    Host server;
    Host client({.connect = {server.address}});
    client.endpoint.other_to_send = whole;
    client.endpoint.to_send = 1;
    ASSERT_TRUE(run_until({&server, &client}, [&] { return server.endpoint.received[PeerId{}] == 1; }));
    std::size_t next = 0;
    for (const wire::Message& part : server.endpoint.others_received) {
      if constexpr (std::is_same_v<Kind, wire::Stem>) {
        EXPECT_EQ(std::get<Kind>(part).hops, whole.hops);
      } else {
        const bool last = &part == &server.endpoint.others_received.back();
        EXPECT_EQ(std::get<Kind>(part).ends, last ? whole.ends : wire::Bodies::Ends::kNothing);
      }
      EXPECT_LE(std::get<Kind>(part).transactions.size(), 32U);
      for (const RawTx& raw : std::get<Kind>(part).transactions) EXPECT_EQ(raw.id(), batch.at(next++).id());
    }
    EXPECT_EQ(next, batch.size());
  };
  check(wire::Stem{batch, 2});
  check(wire::Bodies{batch, wire::Bodies::Ends::kFreshRequest});
}

// A server whose checks are stuck, and a client that sends it a body and then `later` more messages.
struct StuckCheck {
  explicit StuckCheck(std::uint32_t later) {
    chain.hold(0);
    chain.hold(1);
    blocker.push(0, 0, std::vector(WorkerPool::kJobSize + 1, chain.make(0)));
    client->endpoint.other_to_send = wire::Bodies{{chain.make(1)}};
    client->endpoint.to_send = later;
  }
  ~StuckCheck() { chain.release(); }

  bool run_server_until(const std::function<bool()>& done, Duration limit = 20s) {
    const auto polling = [&] {
      workers_io.restart();
      workers_io.poll();
      return done();
    };
    return client ? run_until({&server, &*client}, polling, limit) : run_until({&server}, polling, limit);
  }

  GatedChain chain;
  boost::asio::io_context workers_io;
  WorkerPool workers{workers_io, chain, 3};  // the third opens frames
  CheckQueue<int> blocker{workers, WorkerPool::Party::kWallets, 1, [] {}};
  Host server{{.chain = &chain, .workers = &workers, .would_check = [](auto&&...) { return true; }}};
  std::optional<Host> client{LinkOptions{.chain = &chain, .connect = {server.address}}};
};

TEST(PeerLinks, HandOverWhatAPeerSentBeforeHangingUpThoughItsChecksEndLater) {
  StuckCheck world(3);
  ASSERT_TRUE(world.run_server_until([&] { return world.client->endpoint.sent[PeerId{}] == 3; }));
  world.run_server_until([] { return false; }, 100ms);
  world.client.reset();
  EXPECT_FALSE(world.run_server_until([&] { return !world.server.endings.empty(); }, 100ms));
  world.chain.release();
  ASSERT_TRUE(world.run_server_until([&] { return world.server.endings[CloseReason::kHungUp] == 1; }));
  EXPECT_EQ(world.server.endpoint.others_received.size(), 1U);
  EXPECT_EQ(world.server.endpoint.received[PeerId{}], 3U);
}

TEST(PeerLinks, HandOverTheWholeMessagesThatWaitWhenAWriteFails) {
  StuckCheck world(1000);
  world.client->endpoint.ids_in_each = 100;
  ASSERT_TRUE(world.run_server_until([&] {
    return world.server.links.waiting_input() > Inbox::kMostInboundBytes + 8000 &&
           world.server.links.traffic().received > Inbox::kMostInboundBytes / 2;
  }));
  world.run_server_until([] { return false; }, 100ms);
  world.client.reset();
  Counter& endpoint = world.server.endpoint;
  endpoint.to_send = 1000;
  endpoint.ready = {PeerId{}};
  world.server.links.wake();
  world.run_server_until([] { return false; }, 100ms);
  world.chain.release();
  ASSERT_TRUE(world.run_server_until([&] { return world.server.endings[CloseReason::kHungUp] == 1; }));
  const std::size_t frame = wire::encoded_size(wire::Offer{std::vector<ShortId>(100)}) + wire::kFrameOverhead;
  // The handshake, the body and half a frame make up the rest.
  EXPECT_GE(endpoint.received[PeerId{}] + 3, world.server.links.traffic().received / frame);
}

TEST(PeerLinks, StopReadingALinkWhoseChecksAreBehind) {
  StuckCheck world(1000);
  ASSERT_TRUE(world.run_server_until(
      [&] { return world.server.links.traffic().received > Inbox::kMostInboundBytes; }));
  EXPECT_FALSE(world.run_server_until(
      [&] { return world.server.links.traffic().received > 2 * Inbox::kMostInboundBytes; }, 200ms));
  world.chain.release();
  EXPECT_TRUE(world.run_server_until([&] { return world.server.endpoint.received[PeerId{}] == 1000; }));
}

TEST(PeerLinks, ServeLinksThatAreUpDuringAStormOfConnections) {
  int answered = 0;
  Host server({.max_handshakes = 1});
  Host dialler({.connect = {server.address}});
  queue_work(server, dialler, 3, 0ms);
  server.on_ending = [&] {  // each newcomer pushes out the last
    ++answered;
    std::this_thread::sleep_for(5ms);
  };
  std::vector<Tcp::socket> storm;
  while (storm.size() < 200) storm.emplace_back(server.io).connect(*server.address.literal());
  deliver(dialler);
  while (server.endpoint.received[PeerId{}] < 3) server.io.run_one();
  EXPECT_LT(answered, 30);
  EXPECT_TRUE(run_until({&server}, [&] { return answered >= 199; }));
}

TEST(PeerLinks, LetTheRestOfTheLoopRunBetweenAnOutboundPeersCostlyMessages) {
  Host dialled;
  Host server({.connect = {dialled.address}});
  server.endpoint.work_per_id = 60ms;  // longer than any turn
  dialled.endpoint.ids_in_each = 2;
  dialled.endpoint.to_send = 5;
  const std::uint32_t& received = server.endpoint.received[PeerId{}];
  for (const Time end = monotonic_time() + 20s; received < 5 && monotonic_time() < end;) {
    dialled.io.run_for(1ms);
    const std::uint32_t before = received;
    server.io.poll_one();
    ASSERT_LE(received, before + 1);
  }
  EXPECT_EQ(received, 5U);
}

TEST(PeerLinks, ReplaceADroppedPeerWithABackupAndKeepTheExtraLinkOutOfTheSlots) {
  Host first, backup, supernode;
  first.endpoint.admits = backup.endpoint.admits = supernode.endpoint.admits = true;
  Host client(
      {.connect = {first.address, backup.address}, .outbound = 1, .dial_as_inbound = {supernode.address}});
  ASSERT_TRUE(run_until({&client, &first}, [&] { return client.endpoint.links.size() == 1; }));
  ASSERT_TRUE(run_until({&client, &backup, &supernode}, [&] { return client.endpoint.links.size() == 2; }));
  EXPECT_EQ(client.endpoint.links.at(PeerId{1}).direction, Direction::kInbound);
  EXPECT_TRUE(backup.endpoint.links.empty());

  client.endpoint.drop = Drop{PeerId{0}, Drop::Why::kSilent};
  client.links.wake();
  EXPECT_TRUE(run_until({&client, &backup}, [&] { return backup.endpoint.links.size() == 1; }));
}

// The client's link to that host, if it has one.
std::optional<PeerId> link_to(const Host& client, const Host& server) {
  for (const auto& [peer, link] : client.endpoint.links) {
    if (link.address == server.address.key()) return peer;
  }
  return std::nullopt;
}

TEST(PeerLinks, CloseAStalledLinkOnlyOnceABackupIsUpAndSpareTheFirstHop) {
  Host trusted, listed, backup;
  trusted.endpoint.admits = listed.endpoint.admits = backup.endpoint.admits = true;
  Host client({.first_hop = trusted.address, .connect = {listed.address, backup.address}, .outbound = 1});
  const auto& greetings = client.endpoint.others_received;
  ASSERT_TRUE(run_until({&client, &trusted, &listed}, [&] { return greetings.size() == 2; }));
  const PeerId first_hop = link_to(client, trusted).value();
  client.endpoint.stalled = {link_to(client, listed).value(), first_hop};
  client.links.wake();
  // The backup is frozen, so its dial can only time out.
  ASSERT_TRUE(run_until({&client}, [&] { return client.endings[CloseReason::kTimedOut] > 0; }));
  EXPECT_EQ(client.endpoint.links.size(), 2U);

  ASSERT_TRUE(
      run_until({&client, &backup}, [&] { return link_to(client, backup) && greetings.size() == 3; }));
  EXPECT_EQ(client.endings[CloseReason::kSilent], 1);
  EXPECT_EQ(link_to(client, listed), std::nullopt);
  EXPECT_EQ(link_to(client, trusted), first_hop);

  // A peer that stalls on purpose only gets its own slot back.
  ASSERT_TRUE(
      run_until({&client, &listed}, [&] { return link_to(client, listed) && greetings.size() == 4; }));
  EXPECT_EQ(link_to(client, backup), std::nullopt);
  EXPECT_EQ(link_to(client, trusted), first_hop);
}

TEST(PeerLinks, KeepABackupWhileItsPrimaryOnlyShakesHands) {
  Host primary, backup;
  backup.endpoint.admits = true;
  Host client({.connect = {primary.address, backup.address}, .outbound = 1});
  const auto turn_away = [&] {
    if (!primary.endpoint.links.empty()) primary.endpoint.drop = Drop{PeerId{}, Drop::Why::kUnwanted};
    primary.endpoint.links.clear();
    primary.links.wake();
    return client.endings[CloseReason::kHungUp] >= 4 && !client.endpoint.others_received.empty();
  };
  ASSERT_TRUE(run_until({&client, &primary, &backup}, turn_away));
  EXPECT_EQ(client.endings[CloseReason::kNoRoom], 0);
  EXPECT_TRUE(link_to(client, backup));
}

TEST(Receipts, AreGivenEvenIfTheKernelWillNotSayWhatIsOut) {
  Receipts receipts;
  receipts.owe(Time{}, 100);
  receipts.owe(Time{}, 200);
  int given = 0;
  receipts.look(Time{}, /*socket=*/-1, 150, [&](Duration) { ++given; });
  EXPECT_EQ(given, 1);
}

TEST(PeerLinks, ReadWhatIsWaitingBeforeTickingAfterAStall) {
  Host server;
  Host client({.connect = {server.address}});
  ASSERT_TRUE(run_until({&server, &client}, [&] { return server.endpoint.links.size() == 1; }));
  server.endpoint.next_tick = monotonic_time() + 500ms;
  server.links.wake();
  server.io.poll();
  server.links.wake();  // this turn comes before any socket is polled

  client.endpoint.to_send = 1;
  client.endpoint.ready = {PeerId{}};
  client.links.wake();
  std::this_thread::sleep_for(900ms);
  client.io.poll();
  ASSERT_TRUE(run_until({&server}, [&] { return server.endpoint.peers_heard_at_tick.has_value(); }));
  EXPECT_EQ(server.endpoint.peers_heard_at_tick, 1U);
}

}  // namespace
}  // namespace larkspur
