#include "node/proxy/send_proxy.hpp"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "link/entropy.hpp"

namespace larkspur {
namespace {

constexpr const char* kRecipientsFile = "recipients";
constexpr std::size_t kLargestRecipientsFile = 1 << 20;
constexpr Duration kTestProxyEvery = std::chrono::seconds(1);

const std::vector<Address>& seeds_of(const NodeConfig& config) {
  return config.seeds.empty() ? config.connect : config.seeds;
}

}  // namespace

SendProxy::SendProxy(boost::asio::io_context& io, const NodeConfig& config, const Relay& relay, Store& store,
                     std::size_t most_visits, std::function<void()> acted)
    : io_(io),
      proxy_(config.send_proxy.value()),
      acted_(std::move(acted)),
      payments_(
          read_clocks(),
          {.seeds = seeds_of(config).size(), .local_addresses = config.for_tests, .most_visits = most_visits},
          relay, store.pool(), store.chain(), fresh_seed(),
          {store.proxied_outbox(),
           CacheFile::read(config.data / kRecipientsFile, kLargestRecipientsFile).value_or(Bytes())}),
      visits_(io, store.chain(), proxy_, seeds_of(config),
              [this](VisitId id, const VisitResult& result) {
                payments_.visit_ended(read_clocks(), id, result);
                changed();
              }),
      recipients_(config.data / kRecipientsFile),
      alarm_(io,
             [this] {
               payments_.tick(read_clocks());
               changed();
             }),
      test_alarm_(io, [this] { test(); }) {
  visits_.pin(config.pinned_keys);
  ban(config.banned);
  if (const auto own = config.advertise ? config.advertise : config.listen; own && own->literal())
    payments_.advertise(net_address(*own->literal()));
  boost::asio::io_context first_test;
  probe_proxy(first_test, proxy_, [this](ProxyState state) { tested(state); });
  first_test.run();
}

void SendProxy::wake() {
  while (auto visit = payments_.poll_visit()) visits_.start(std::move(*visit));
  if (auto list = payments_.poll_save()) recipients_.replace(std::move(*list));
  alarm_.ring_by(payments_.deadline());
}

void SendProxy::ban(const BannedRanges& ranges) {
  payments_.ban(ranges);
  visits_.ban(ranges);
}

void SendProxy::changed() {
  acted_();
  wake();
}

void SendProxy::test() {
  recipients_.retry();
  probe_proxy(io_, proxy_, [this](ProxyState state) { tested(state); });
}

void SendProxy::tested(ProxyState state) {
  const Now now = read_clocks();
  payments_.proxy_tested(now, works(state));
  wake();
  test_alarm_.ring_by(now.time + kTestProxyEvery);
  state_ = state;
  // Not for each new cause, since those change from visit to visit.
  if (const std::pair news(state, status().proxy_down); std::exchange(logged_, news) == news) return;
  const std::optional<std::string> found = problem();
  const std::string address = Address::of(proxy_).text();
  log_event(found ? spdlog::level::warn : spdlog::level::info,
            status().proxy_down ? "proxy-down" : "proxy-up", {{"proxy", address}},
            found.value_or(fmt::format("The send proxy at {} is up.", address)));
}

std::optional<std::string> SendProxy::problem() const {
  const bool down = status().proxy_down;
  if (!down && state_ == ProxyState::kWorks) return std::nullopt;
  std::string why(describe(state_));
  if (down && works(state_)) {
    why = "nothing has got through it since it last failed";
    if (const auto last = visits_.last_failure())
      why += fmt::format(" (at the last try, {})", describe(*last));
  }
  return fmt::format("The send proxy at {} is {}: {}.", Address::of(proxy_).text(), down ? "down" : "up",
                     why);
}

void log_withheld(std::size_t count) {
  log_event(
      spdlog::level::err, "payments-withheld", {},
      fmt::format("payments that were acknowledged under --send-proxy must be sent again ({} of them), and "
                  "must not leave by a direct link. Start with --send-proxy again",
                  count));
}

tl::expected<void, std::string> claim_outbox(const NodeConfig& config, Store& store) {
  if (!config.send_proxy) {
    const Minute now = read_clocks().minute;
    std::size_t lapsed = 0;
    std::size_t unsent = 0;
    Minute last_expiry = now;
    for (const Minute expiry : store.needing_proxy()) {
      ++(expiry <= now ? lapsed : unsent);
      last_expiry = std::max(last_expiry, expiry);
    }
    if (unsent > 0) {
      return tl::unexpected(fmt::format(
          "payments that were acknowledged under --send-proxy have not been seen yet ({} of them), and must "
          "not leave by a direct link. Start with --send-proxy again, or wait {} minutes until they have "
          "expired",
          unsent, last_expiry - now));
    }
    if (lapsed > 0) {
      spdlog::warn(
          "payments that were acknowledged under --send-proxy have expired unseen ({} of them). If the "
          "clock is wrong, put it right and start with --send-proxy again",
          lapsed);
    }
  }
  store.set_outbox_proxied(config.send_proxy.has_value());
  return {};
}

}  // namespace larkspur
