#include "lab/testnet/clients/pool_reader.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/json.hpp>

#include "larkspur/protocol/tuning.hpp"

namespace larkspur::lab {
namespace {

namespace json = boost::json;
using namespace std::chrono_literals;

constexpr Duration kReadEvery = 500ms;
// Small enough that parsing one doesn't hold up the live streams that share the thread.
constexpr std::size_t kPageSize = 2000;
constexpr std::size_t kEventMemory = 1024;

}  // namespace

PoolReader::PoolReader(const Shared& shared, NodeIndex node, asio::io_context& loop, bool live)
    : shared_(shared), node_(node), live_(live), client_(loop), timer_(loop), history_(shared.plan, node) {
  if (shared.share.recall) shared.share.recall(node, history_);
  if (shared.share.on_pool_step) history_.tell_steps_to(std::bind_front(shared.share.on_pool_step, node));
  if (shared.share.rejoins) history_.restarted();
  timer_.expires_after(kReadEvery * node / shared.plan.nodes.size());
  timer_.async_wait([this](ErrorCode) { take_turn(); });
}

void PoolReader::running(std::uint16_t port) {
  const std::lock_guard lock(mutex_);
  port_ = port;
  history_.resumed(shared_.stopwatch.now());
  hurry();
}

void PoolReader::paused() {
  const std::lock_guard lock(mutex_);
  port_ = 0;
  stopped_at_ = shared_.stopwatch.now();
  history_.resumed(kForever);
}

void PoolReader::killed(bool wiped) {
  const std::lock_guard lock(mutex_);
  port_ = 0;
  stopped_at_ = shared_.stopwatch.now();
  ++life_;
  epoch_.clear();
  wiped ? history_.wiped() : history_.restarted();
}

void PoolReader::hurry() {
  asio::post(client_.loop(), [this] {
    const std::lock_guard lock(mutex_);
    if (port_ != 0 && !reading_) read_page();
    if (port_ != 0 && live_ && !following_ && !epoch_.empty()) follow();
  });
}

void PoolReader::forget_before(Duration at) {
  const std::lock_guard lock(mutex_);
  history_.forget_before(at);
}

std::optional<std::string> PoolReader::complaint() const {
  const std::lock_guard lock(mutex_);
  return complaint_;
}

void PoolReader::take_turn() {
  hurry();
  timer_.expires_after(kReadEvery);
  timer_.async_wait([this](ErrorCode) { take_turn(); });
}

// `at_ms` is by the clock that the node goes by. If its own is far off, that may be the chain's, which is
// seconds slow. An entry whose claim fits the chain's time counts from when it was first seen here. Any other
// claim is held to the node's own clock.
Duration PoolReader::true_time(std::uint64_t seq, Duration claimed) {
  const Duration skew = shared_.plan.nodes[node_].clock_skew;
  if (shared_.plan.scenario.chain.interval == 0 || std::chrono::abs(skew) < tuning::kClocksAgreeAgain)
    return claimed - skew;
  const Duration now = shared_.stopwatch.now(), read_through = read_through_;
  const bool by_the_chain =
      claimed < now + tuning::kChainTimeJitter && claimed + tuning::kClocksAgreeAgain / 2 > read_through;
  const bool was_unread = read_through > Duration::min() && read_through < stopped_at_ &&
                          claimed < stopped_at_ && claimed + tuning::kChainTimeJitter > read_through;
  const Duration seen = was_unread ? stopped_at_ : now;
  return first_seen_.try_emplace({seq, claimed}, by_the_chain ? seen : claimed - skew).first->second;
}

std::pair<PoolHistory::Entry, TxId> PoolReader::parse(const json::value& entry) {
  const TxId id = TxId::parse(entry.at("id").as_string()).value();
  const Duration claimed = std::chrono::milliseconds(entry.at("at_ms").to_number<std::int64_t>());
  const auto seq = entry.at("seq").to_number<std::uint64_t>();
  const Duration at = true_time(seq, claimed - shared_.stopwatch.wall_clock_at_start());
  return {{seq, shared_.sent.find(id), at}, id};
}

void PoolReader::read_page() {
  reading_ = true;
  client_.get(port_,
              epoch_.empty()
                  ? "/v1/pool?limit=1&epoch="
                  : fmt::format("/v1/pool?after={}&epoch={}&limit={}&hex=false&terms=false&settled=true",
                                history_.cursor(), epoch_, kPageSize),
              [this, life = life_, asked = shared_.stopwatch.now()](std::optional<ApiClient::Reply> reply) {
                const std::lock_guard lock(mutex_);
                reading_ = false;
                if (reply && life == life_) epoch_.empty() ? take_epoch(*reply) : take_page(*reply, asked);
              });
}

void PoolReader::take_epoch(const ApiClient::Reply& reply) try {
  epoch_ = json::parse(reply.body).at("epoch").as_string();
  hurry();
} catch (const std::exception&) {
  complaint_ = fmt::format("answered GET /v1/pool with {} {:.200}", reply.status, reply.body);
}

void PoolReader::take_page(const ApiClient::Reply& reply, Duration asked) {
  std::vector<PoolHistory::Entry> page;
  std::map<std::uint64_t, TxId> news;
  try {
    json::monotonic_resource memory;
    const json::value answer = json::parse(reply.body, &memory);
    for (const json::value& text : answer.at("entries").as_array()) {
      const auto [entry, id] = parse(text);
      page.push_back(entry);
      if (shared_.on_delivery && entry.seq > history_.last_seq()) news.emplace(entry.seq, id);
    }
  } catch (const std::exception&) {
    complaint_ = fmt::format("answered GET /v1/pool with {} {:.200}", reply.status, reply.body);
    return;
  }
  const bool complete = page.size() < kPageSize;
  history_.read(page, asked, complete);
  for (const auto& [seq, id] : news) shared_.on_delivery(node_, id, history_.believed(seq));
  if (complete) {
    read_through_ = asked;
  } else {
    hurry();
  }
}

void PoolReader::follow() {
  following_ = true;
  client_.follow(
      port_,
      fmt::format("/v1/pool?after={}&epoch={}&hex=false&terms=false&settled=true", history_.last_seq(),
                  epoch_),
      [this, life = life_](std::string_view data) {
        const std::lock_guard lock(mutex_);
        if (life == life_) take_event(data);
        return life == life_;
      },
      [this] { following_ = false; });
}

void PoolReader::take_event(std::string_view data) {
  try {
    std::array<unsigned char, kEventMemory> buffer;  // NOLINT(*member-init)
    json::monotonic_resource memory(buffer.data(), buffer.size());
    const auto [entry, id] = parse(json::parse(data, &memory));
    const Duration now = shared_.stopwatch.now(), awake_since = shared_.stopwatch.awake_since();
    if (awake_since > history_.running_since()) history_.resumed(awake_since);
    const bool is_news = entry.seq > history_.last_seq();
    if (const auto lag = history_.shown(entry, now)) shared_.live_lag.add(*lag);
    if (is_news && shared_.on_delivery) shared_.on_delivery(node_, id, history_.believed(entry.seq));
  } catch (const std::exception&) {
    complaint_ = fmt::format("streamed the event {:.200}", data);
  }
}

}  // namespace larkspur::lab
