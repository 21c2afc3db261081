#include "lab/testnet/links/link_emulator.hpp"

#include <gtest/gtest.h>
#include <poll.h>

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <random>

#include "tests/testnet/reserved_ports.hpp"

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

// Only lower bounds on time are checked here, so a busy machine can't fail them.
constexpr auto kLatency = 20ms;
constexpr auto kSilence = 400ms;
constexpr auto kPatience = 20s;

template <typename Waited>
bool stirs_within(Waited& socket, std::chrono::milliseconds time, short event = POLLIN) {
  pollfd wanted{socket.native_handle(), event, 0};
  return ::poll(&wanted, 1, static_cast<int>(time.count())) == 1;
}

// Empty if the connection has ended.
std::string next_from(Socket& socket) {
  if (!stirs_within(socket, kPatience)) return "nothing";
  std::string text(100, ' ');
  ErrorCode ended;
  text.resize(socket.read_some(asio::buffer(text), ended));
  return text;
}

void say(Socket& socket, std::string_view text) { asio::write(socket, asio::buffer(text)); }

std::size_t written_until_full(Socket& socket) {
  socket.set_option(Socket::send_buffer_size(16384));
  socket.non_blocking(true);
  const Bytes block(4096);
  std::size_t written = 0;
  for (ErrorCode full; written < 2'000'000 && stirs_within(socket, kSilence, POLLOUT);) {
    written += socket.write_some(asio::buffer(block), full);
  }
  return written;
}

// Host 0 listens. Hosts 1 and 2 dial it, and host 2 is not counted.
class Emulated : public testing::Test {
 protected:
  Emulated() { links.set_port(0, listener.local_endpoint().port()); }

  Socket dial(LinkEmulator::HostIndex from) {
    Socket socket(loop);
    socket.connect(*links.route(from, 0).literal());
    return socket;
  }
  Socket answer() {
    if (!stirs_within(listener, kPatience)) throw std::runtime_error("the dial never came");
    return listener.accept();
  }

  asio::io_context loop;
  Tcp::acceptor listener{loop, {asio::ip::address_v4::loopback(), 0}};
  LinkEmulator links{{.hosts = {{1e8, 1e8}, {1e8, 2e6}, {1e8, 1e8, false}},
                      .latency = [](auto, auto) { return kLatency; },
                      .jitter = 0.5},
                     2};
};

TEST(EmulatedAddresses, SufficeForDiscoveryAtFullSize) {
  const Placement cluster{.machines = std::vector<Tcp::endpoint>(200)};
  EXPECT_TRUE(LinkEmulator::has_addresses_for(14'000, cluster, true));
  EXPECT_FALSE(LinkEmulator::has_addresses_for(17'000, cluster, true));
}

TEST_F(Emulated, TheFirstByteTakesARoundTripToDialAndOneLatencyMore) {
  const auto start = Clock::now();
  Socket dialler = dial(1);
  say(dialler, "hello");
  Socket dialled = answer();
  EXPECT_EQ(next_from(dialled), "hello");
  EXPECT_GE(Clock::now() - start, 3 * kLatency);
}

TEST_F(Emulated, BytesArriveWholeAndInOrderNoFasterThanTheCapAndAreCounted) {
  Bytes sent(1'000'000), received;
  std::ranges::generate(sent, std::minstd_rand());
  const auto start = Clock::now();
  const std::jthread sender([&] {
    Socket dialler = dial(1);
    asio::write(dialler, asio::buffer(sent));
  });
  Socket dialled = answer();
  ErrorCode ended;
  asio::read(dialled, asio::dynamic_buffer(received), ended);
  EXPECT_TRUE(received == sent);
  EXPECT_GE(Clock::now() - start, 500ms);
  EXPECT_EQ(links.traffic(1).sent, sent.size());
  EXPECT_EQ(links.traffic(0).received, sent.size());
  EXPECT_EQ(links.traffic(0).sent, 0);
  EXPECT_GE(links.traffic(0).packets, packets_for_write(sent.size()));
  EXPECT_EQ(links.traffic(1).packets, links.traffic(0).packets);
}

TEST_F(Emulated, EachEndCanTellWhoTheOtherIs) {
  Socket dialler = dial(2), dialled = answer();
  EXPECT_EQ(links.host_at(Address::of(dialler.remote_endpoint())), 0);
  EXPECT_EQ(links.host_at(Address::of(dialled.remote_endpoint())), 2);
}

TEST_F(Emulated, TheLinksOfAnUncountedHostCountForNobody) {
  Socket dialler = dial(2), dialled = answer();
  say(dialled, "fluff");
  EXPECT_EQ(next_from(dialler), "fluff");
  EXPECT_EQ(links.traffic(0).sent, 0);
}

TEST_F(Emulated, AReceiverThatDoesNotReadStopsTheSender) {
  Socket dialler = dial(1), dialled = answer();
  EXPECT_LT(written_until_full(dialler), 600'000);
}

TEST_F(Emulated, NothingCrossesAPartitionAndConnectionsCarryOnAfterIt) {
  Socket dialler = dial(1), dialled = answer();
  links.set_side(1, 7);
  say(dialler, "up");
  say(dialled, "down");
  EXPECT_FALSE(stirs_within(dialled, kSilence) || stirs_within(dialler, 0ms));
  links.set_side(0, 7);
  EXPECT_EQ(next_from(dialled), "up");
  EXPECT_EQ(next_from(dialler), "down");
}

TEST_F(Emulated, ACloseDoesNotCrossAPartition) {
  Socket dialler = dial(1), dialled = answer();
  links.set_side(1, 1);
  dialler.close();
  EXPECT_FALSE(stirs_within(dialled, kSilence));
  links.set_side(1, 0);
  EXPECT_EQ(next_from(dialled), "");
}

TEST_F(Emulated, ADialAcrossAPartitionIsNeitherAnsweredNorRefused) {
  links.set_side(1, 1);
  Socket dialler = dial(1);
  EXPECT_FALSE(stirs_within(listener, kSilence) || stirs_within(dialler, 0ms));
  Socket same_side = dial(2);
  EXPECT_NO_THROW(answer());
}

TEST_F(Emulated, AHostThatLosesPowerFallsSilentAndWhatItHadSentIsLost) {
  Socket dialler = dial(1), dialled = answer();
  links.set_power(1, false);
  say(dialler, "last words");
  dialler.close();
  EXPECT_FALSE(stirs_within(dialled, kSilence));
  links.set_power(1, true);
  EXPECT_EQ(next_from(dialled), "");
}

TEST_F(Emulated, ADialToACrashedHostIsRefused) {
  listener.close();
  Socket stale = dial(1);
  EXPECT_EQ(next_from(stale), "");
  links.set_port(0, std::nullopt);
  Socket known = dial(1);
  EXPECT_EQ(next_from(known), "");
  EXPECT_EQ(links.failures(), 0);
}

// Host 0 listens on one machine, and host 1 dials it from another.
class TwoMachines : public testing::Test {
 protected:
  TwoMachines() { far.set_port(0, listener.local_endpoint().port()); }

  LinkEmulator::Shape shape(std::size_t index, std::uint64_t run = 1) const {
    return {.hosts = {{1e8, 1e8}, {4e6, 2e6}},
            .latency = [](auto, auto) { return kLatency; },
            .placement = {machines, index, run}};
  }
  Socket dial() {
    Socket socket(loop);
    socket.connect(*near->route(1, 0).literal());
    return socket;
  }
  Socket answer() {
    if (!stirs_within(listener, kPatience)) throw std::runtime_error("the dial never came");
    return listener.accept();
  }

  asio::io_context loop;
  Tcp::acceptor listener{loop, {asio::ip::address_v4::loopback(), 0}};
  ReservedPorts ports;
  std::vector<Tcp::endpoint> machines{ports.reserve("127.0.0.10"), ports.reserve("127.0.0.11")};
  LinkEmulator far{shape(0), 1};
  std::optional<LinkEmulator> near{std::in_place, shape(1), 1};
};

TEST_F(TwoMachines, ADialTakesARoundTripAndEachMessageALatency) {
  const auto start = Clock::now();
  Socket dialler = dial();
  say(dialler, "hello");
  Socket dialled = answer();
  EXPECT_EQ(next_from(dialled), "hello");
  const auto heard = Clock::now();
  EXPECT_GE(heard - start, 3 * kLatency);
  say(dialled, "welcome");
  EXPECT_EQ(next_from(dialler), "welcome");
  EXPECT_GE(Clock::now() - heard, kLatency - 1ms);
  EXPECT_EQ(far.host_at(Address::of(dialled.remote_endpoint())), 1);
}

TEST_F(TwoMachines, AHostsOwnMachineHoldsItToBothItsCapsAndCountsItsBytes) {
  Socket dialler = dial(), dialled = answer();
  Bytes sent(1'000'000), received(sent.size());
  std::ranges::generate(sent, std::minstd_rand());
  for (const auto& [from, to, takes] :
       {std::tuple(&dialler, &dialled, 500ms), std::tuple(&dialled, &dialler, 250ms)}) {
    const auto start = Clock::now();
    const std::jthread sender([&sent, socket = from] { asio::write(*socket, asio::buffer(sent)); });
    asio::read(*to, asio::buffer(received));
    EXPECT_GE(Clock::now() - start, takes);
    EXPECT_TRUE(received == sent);
  }
  EXPECT_EQ(near->traffic(1).sent, sent.size());
  EXPECT_EQ(far.traffic(0).received, sent.size());
}

TEST_F(TwoMachines, AMachineOfAnotherRunIsTurnedAway) {
  near.emplace(shape(1, 2), 1);
  Socket dialler = dial();
  EXPECT_FALSE(stirs_within(listener, 5 * kSilence));
  EXPECT_FALSE(stirs_within(dialler, 0ms));
}

TEST_F(TwoMachines, ALabThatRestartsLosesItsLinksAndCanDialAgain) {
  Socket dialler = dial(), dialled = answer();
  near.emplace(shape(1), 1);
  EXPECT_EQ(next_from(dialled), "");
  Socket again = dial();
  say(again, "hello");
  Socket answered = answer();
  EXPECT_EQ(next_from(answered), "hello");
}

TEST_F(TwoMachines, NewLinksTakeTheNewestTrunkAndOldOnesKeepTheirs) {
  Socket old_dialler = dial(), old_dialled = answer();
  // To machine 0, a second lab with the same index is a second trunk.
  LinkEmulator::Shape twin_shape = shape(1);
  twin_shape.placement.machines[1] = ports.reserve("127.0.0.11");
  LinkEmulator twin(twin_shape, 1);
  Tcp::acceptor at_twin(loop, {asio::ip::address_v4::loopback(), 0});
  twin.set_port(1, at_twin.local_endpoint().port());
  Socket from_twin(loop), from_far(loop);
  from_twin.connect(*twin.route(1, 0).literal());
  const Socket trunk_is_up = answer();

  from_far.connect(*far.route(0, 1).literal());
  EXPECT_TRUE(stirs_within(at_twin, kPatience));
  say(old_dialler, "hello");
  EXPECT_EQ(next_from(old_dialled), "hello");
}

TEST_F(TwoMachines, ACloseCrossesMachinesBehindTheLastBytes) {
  Socket dialler = dial(), dialled = answer();
  say(dialled, "bye");
  dialled.close();
  EXPECT_EQ(next_from(dialler), "bye");
  EXPECT_EQ(next_from(dialler), "");
}

TEST_F(TwoMachines, AReceiverThatDoesNotReadStopsTheSender) {
  Socket dialler = dial(), dialled = answer();
  EXPECT_LT(written_until_full(dialled), 1'000'000);
}

TEST_F(TwoMachines, AMachineThatFallsSilentIsDialledAfreshAndOnlyItsTrunksWithLinksAreKept) {
  Tcp::acceptor mute(loop, {machines[0].address(), 0});
  machines[0] = mute.local_endpoint();
  near.emplace(shape(1), 1);
  const auto next_trunk = [&] {
    if (!stirs_within(mute, kPatience)) throw std::runtime_error("no trunk was dialled");
    return mute.accept();
  };
  Socket used = next_trunk(), dialler = dial();
  const std::string heartbeat(32, '\0');
  say(dialler, "hello");
  const auto gives_up = Clock::now() + kPatience;
  for (std::string heard; heard.find("hello") == std::string::npos;) {
    say(used, heartbeat);
    const std::string more = next_from(used);
    ASSERT_TRUE(!more.empty() && Clock::now() < gives_up);
    heard += more;
  }
  Socket unused = next_trunk();
  EXPECT_TRUE(stirs_within(unused, kPatience, POLLRDHUP));
  EXPECT_FALSE(stirs_within(used, 0ms, POLLRDHUP));
}

}  // namespace
}  // namespace larkspur::lab
