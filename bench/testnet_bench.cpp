// The link emulator alone, under the traffic of a testnet but without the nodes' CPU: public hosts send to
// home hosts, and each message's delay is measured from outside, less the latency.
#include <benchmark/benchmark.h>
#include <sys/resource.h>

#include "lab/testnet/links/link_emulator.hpp"
//
#include <boost/asio/post.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/write.hpp>

namespace larkspur::lab {
namespace {

using namespace std::chrono_literals;

constexpr auto kLatency = 50ms, kSendEvery = 50ms;
constexpr std::size_t kLinksEach = 8, kTransactionBytes = 300;

struct Feed {
  void send() {
    timer.expires_at(timer.expiry() + kSendEvery);
    timer.async_wait([this](ErrorCode) {
      const auto now = Clock::now();
      std::memcpy(out.data(), &now, sizeof now);
      asio::async_write(sender, asio::buffer(out), [this](ErrorCode, std::size_t) { send(); });
    });
  }
  void receive() {
    asio::async_read(receiver, asio::buffer(in), [this](ErrorCode error, std::size_t) {
      extra.add(Clock::now() - Clock::time_point(Clock::duration(load<Clock::rep>(in, 0))) - kLatency);
      if (!error) receive();
    });
  }

  Socket sender, receiver;
  asio::steady_timer timer;
  Bytes out, in;
  Lateness& extra;
};

void carry(benchmark::State& state) {
  const std::size_t publics = state.range(0), homes = state.range(1), rate = state.range(2);
  const Bytes message(rate * kTransactionBytes / kLinksEach / (1s / kSendEvery));
  rlimit files{};
  ::getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  ::setrlimit(RLIMIT_NOFILE, &files);

  std::vector<LinkEmulator::Host> hosts(publics, {25e6, 25e6});
  hosts.resize(publics + homes, {3.125e6, 0.625e6});
  LinkEmulator links({.hosts = hosts, .latency = [](auto, auto) { return kLatency; }}, 8);
  Lateness extra;
  Workers workers(4);
  std::deque<Feed> feeds;
  for (std::size_t home = 0; home < homes; ++home) {
    asio::io_context& loop = workers.next();
    Tcp::acceptor listener(loop, {asio::ip::address_v4::loopback(), 0});
    links.set_port(publics + home, listener.local_endpoint().port());
    for (std::size_t link = 0; link < kLinksEach; ++link) {
      Feed& feed =
          feeds.emplace_back(Socket(loop), Socket(loop), asio::steady_timer(loop), message, message, extra);
      feed.sender.connect(*links.route((home + link) % publics, publics + home).literal());
      feed.sender.set_option(Tcp::no_delay(true));
    }
    for (Feed& feed : std::ranges::subrange(feeds.end() - kLinksEach, feeds.end()))
      listener.accept(feed.receiver);
  }
  for (std::size_t index = 0; Feed & feed : feeds) {
    // Each home's links take turns, as do each public host's, so that little of the delay is honest queueing.
    const std::size_t turn = index % kLinksEach * homes + index / kLinksEach;
    feed.timer.expires_after(kLatency + Clock::duration(kSendEvery) * turn / feeds.size());
    ++index;
    asio::post(feed.timer.get_executor(), [&feed] {
      feed.send();
      feed.receive();
    });
  }
  for ([[maybe_unused]] auto run : state) std::this_thread::sleep_for(5s);
  workers.stop();

  std::uint64_t bytes = 0;
  for (std::size_t home = 0; home < homes; ++home) bytes += links.traffic(publics + home).received;
  state.SetBytesProcessed(static_cast<std::int64_t>(bytes));
  const auto in_ms = [](Clock::duration time) {
    return std::chrono::duration<double, std::milli>(time).count();
  };
  state.counters["extra_p50_ms"] = in_ms(extra.quantile(0.5));
  state.counters["extra_p99_ms"] = in_ms(extra.quantile(0.99));
  state.counters["timers_p99_ms"] = in_ms(links.lateness().quantile(0.99));
}

// Public hosts, home hosts, and transactions a second.
BENCHMARK(carry)
    ->Args({10, 60, 400})
    ->Args({10, 60, 9000})
    ->Iterations(1)
    ->UseRealTime()
    ->MeasureProcessCPUTime()
    ->Unit(benchmark::kSecond);

}  // namespace
}  // namespace larkspur::lab
