#include "lab/testnet/links/trunk.hpp"

#include <gtest/gtest.h>

#include <boost/beast/core/buffers_to_string.hpp>
#include <random>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

// Two labs on one thread. Their steady clocks are a day apart.
class Trunks : public testing::Test {
 protected:
  static constexpr auto kApart = 24h;

  Trunks() {
    Tcp::acceptor listener(loop, {asio::ip::address_v4::loopback(), 0});
    Socket socket(loop);
    socket.connect(listener.local_endpoint());
    near = std::make_shared<Trunk>(near_site, 0, std::move(socket), true);
    far = std::make_shared<Trunk>(far_site, 1, listener.accept(), false);
    near->start();
    far->start();
  }

  bool comes_true(const std::function<bool()>& condition) {
    for (const auto end = Clock::now() + 20s; !condition() && Clock::now() < end;) loop.run_one_for(1ms);
    return condition();
  }
  // Both ends of a new channel, the caller's first.
  std::array<std::shared_ptr<Channel>, 2> open(Trunk& from, Clock::duration latency = 1ms) {
    auto channel = from.call({.from = 1, .left = Clock::now() - latency}, latency);
    EXPECT_TRUE(comes_true([&] { return called != nullptr; }));
    return {channel, std::exchange(called, nullptr)};
  }
  Channel::Piece next_piece(Channel& channel) {
    std::optional<Channel::Piece> piece;
    EXPECT_TRUE(comes_true([&] { return piece || (piece = channel.read(bytes, SIZE_MAX)); }));
    return piece.value_or(Channel::Piece{SIZE_MAX});
  }
  Trunk::Site site(Clock::time_point zero) {
    return {zero, lateness,
            [this](std::size_t, const Trunk::Call& call) {
              return call.from == 1 ? std::optional(far_latency) : std::nullopt;
            },
            [this](const auto&, auto channel, const auto&) { called = std::move(channel); }};
  }

  Lateness lateness;
  Clock::duration far_latency = 1ms;
  Trunk::Site near_site = site(Clock::time_point() + kApart), far_site = site({});
  asio::io_context loop;
  std::shared_ptr<Trunk> near, far;
  std::shared_ptr<Channel> called;
  boost::beast::flat_buffer bytes;
};

TEST_F(Trunks, BytesCarryTheTimeThatTheyLeftInTheFarMachinesClock) {
  far_latency = 2 * kApart;
  const auto [here, there] = open(*near);
  const auto left = Clock::now();
  here->write(left, asio::buffer("pay", 3));
  const Channel::Piece piece = next_piece(*there);
  EXPECT_EQ(piece.size, 3);
  EXPECT_EQ(piece.left, left - kApart);
}

TEST_F(Trunks, BytesWithTimeToSpareWaitAndGoWithTheFirstThatHaveNone) {
  const auto [slow, slow_end] = open(*near, 1h);
  const auto flushed_after = Clock::now();
  const auto [fast, fast_end] = open(*near);
  slow->write(Clock::now(), asio::buffer("slow", 4));
  loop.run_for(50ms);
  // On a busy machine the heartbeat may have taken them.
  const bool waited = !slow_end->read(bytes, 1) || Clock::now() - flushed_after >= Trunk::kHeartbeat;
  EXPECT_TRUE(waited);
  fast->write(Clock::now(), asio::buffer("fast", 4));
  EXPECT_EQ(next_piece(*fast_end).size, 4);
  EXPECT_TRUE(slow_end->read(bytes, SIZE_MAX));
}

TEST_F(Trunks, BytesThatComeAfterTheyWereDueCountAsLatenessAndMeetTheDownlinkOnlyThen) {
  far_site.zero = near_site.zero;
  const auto [here, there] = open(*near);
  const auto start = Clock::now();
  here->write(start - 30ms, asio::buffer("pay", 3));
  EXPECT_GE(next_piece(*there).left + far_latency, start);
  EXPECT_GE(lateness.greatest(), 29ms);
}

TEST_F(Trunks, BytesThatAreHeldUpForLongShowInTheGreatestLatenessButCountOnlyOnce) {
  far_site.zero = near_site.zero;
  const auto [here, there] = open(*near);
  for (int count = 0; count < 3; ++count) lateness.add(0s);
  for (int count = 0; count < 10; ++count) here->write(Clock::now() - 1min, asio::buffer("pay", 3));
  for (int count = 0; count < 10; ++count) next_piece(*there);
  EXPECT_GE(lateness.greatest(), 59s);
  EXPECT_LT(lateness.quantile(0.7), 1s);
}

// The other direction gains what this one loses, so a round trip stays as planned.
TEST_F(Trunks, BytesFromAClockThatIsALittleAheadKeepTheirTime) {
  far_site.zero = near_site.zero + 20ms;
  far_latency = 1h;
  const auto [here, there] = open(*near);
  const auto left = Clock::now();
  here->write(left, asio::buffer("pay", 3));
  EXPECT_EQ(next_piece(*there).left, left + 20ms);
}

TEST_F(Trunks, BytesThatWereWaitingForCompanyGoWhenTheTrunkIsClosed) {
  const auto [here, there] = open(*near, 1h);
  here->write(Clock::now(), asio::buffer("bye", 3));
  here->close();
  near->close();
  EXPECT_EQ(next_piece(*there).size, 3);
}

TEST_F(Trunks, AChannelThatIsNotReadTakesOneWindowAndHoldsUpNoOther) {
  const auto [stuck, stuck_end] = open(*near);
  const auto [other, other_end] = open(*near);
  const std::string plenty(2 * Channel::kWindow, 'x');
  EXPECT_EQ(stuck->write(Clock::now(), asio::buffer(plenty)), Channel::kWindow);
  other->write(Clock::now(), asio::buffer("pay", 3));
  EXPECT_EQ(next_piece(*other_end).size, 3);
  EXPECT_EQ(stuck->write(Clock::now(), asio::buffer(plenty)), 0);
  next_piece(*stuck_end);
  EXPECT_TRUE(
      comes_true([&, channel = stuck] { return channel->write(Clock::now(), asio::buffer("x", 1)); }));
}

TEST_F(Trunks, ACallThatThePlanRulesOutEndsTheTrunkAndAllItsChannels) {
  const auto [here, there] = open(*near);
  near->call({.from = 2}, 1ms);
  EXPECT_EQ(next_piece(*there).size, 0);
  EXPECT_EQ(next_piece(*here).size, 0);
  EXPECT_EQ(called, nullptr);
}

TEST_F(Trunks, AnIdleTrunkStaysLivelyUntilItsFarEndStops) {
  loop.run_for(Trunk::kSilence);
  const auto later = Clock::now() + Trunk::kSilence;
  EXPECT_TRUE(comes_true([&] { return near->lively(later); }));
  EXPECT_TRUE(near->silent(Clock::now() + 2 * Trunk::kSilence));
}

TEST_F(Trunks, ASilenceIsRememberedWhenTheFarEndIsHeardAgain) {
  std::this_thread::sleep_for(Trunk::kSilence + 1ms);
  EXPECT_TRUE(comes_true([&] { return near->lively(Clock::now()); }));
  EXPECT_TRUE(near->has_been_silent(Clock::now()));
}

TEST_F(Trunks, UnderRandomOperationsEachEndReadsWhatTheOtherWroteAndThenTheEnd) {
  struct End {
    std::shared_ptr<Channel> channel;
    std::string written;
    boost::beast::flat_buffer read;
  };
  std::mt19937 random(1);
  std::vector<End> ends;
  for (int count = 0; count < 8; ++count) {
    for (const auto& channel : open(count % 2 == 0 ? *near : *far)) ends.push_back({channel});
  }
  for (int step = 0; step < 5000; ++step) {
    End& end = ends[random() % ends.size()];
    const std::size_t size = 1 + random() % (std::size_t{2} << random() % 17);
    const std::string text(size, static_cast<char>(step));
    end.written += text.substr(0, end.channel->write(Clock::now(), asio::buffer(text)));
    End& reader = ends[random() % ends.size()];
    while (random() % 4 != 0 && reader.channel->read(reader.read, 1 + random() % Channel::kWindow)) {
    }
    if (step % 16 == 0) loop.run_for(1ms);
  }
  for (std::size_t index = 0; index < ends.size(); index += 2) {
    End &first = ends[index], &second = ends[index + 1];
    const auto has_read_all = [](End& reader, const End& writer) {
      reader.channel->read(reader.read, SIZE_MAX);
      return reader.read.size() == writer.written.size();
    };
    ASSERT_TRUE(comes_true([&] { return has_read_all(first, second); }));
    first.channel->close();
    bytes = second.read;
    while (next_piece(*second.channel).size != 0) ASSERT_FALSE(HasFailure());
    EXPECT_GT(first.written.size(), 2 * Channel::kWindow);
    EXPECT_TRUE(boost::beast::buffers_to_string(bytes.data()) == first.written);
    EXPECT_TRUE(boost::beast::buffers_to_string(first.read.data()) == second.written);
  }
  EXPECT_TRUE(near->idle() && far->idle());
}

}  // namespace
}  // namespace larkspur::lab
