#include "lab/testnet/chain/local_chain.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/json.hpp>

namespace larkspur::lab {
namespace {

constexpr Duration kChainStep = 10ms;
constexpr Duration kReadPoolsEvery = 250ms;
constexpr std::size_t kPoolPageSize = 2000;

}  // namespace

LocalChain::LocalChain(const Plan& plan, const Stopwatch& stopwatch, LocalNetwork& network)
    : placement_(network.placement()),
      chain_(plan),
      shared_{plan, stopwatch, network, chain_, std::bind_front(&LocalChain::fail, this)} {
  for (const HonestNode* node : network.honest()) feeds_.emplace_back(shared_, *node, client_.loop());
  asio::post(client_.loop(), [this] { take_turn(); });
}

void LocalChain::take_turn() {
  const Step::Time now = step_time();
  read_stream(now);
  if (placement_.index != 0) {
    for (const Step& step : steps_from(0)) take(step);
  } else if (followed_.first != kNoNode && !placement_.here(followed_.first)) {
    for (const Step& seen : steps_from(placement_.machine_with(followed_.first))) take({now, seen.tx});
  }
  while (placement_.index == 0 && chain_.next_block_at() <= now) take({now});
  next_block_at_ = chain_.next_block_at();
  for (BlockFeed& feed : feeds_) feed.step();
  timer_.expires_after(kChainStep);
  timer_.async_wait([this](ErrorCode) { take_turn(); });
}

void LocalChain::take(const Step& step) {
  if (placement_.index == 0 && !placement_.alone()) publish(step);
  if (step.tx != kUnknownTx) return chain_.saw(step.tx, shared_.network.sent().id_of(step.tx), step.at);
  chain_.follow(step.at);
  // On one machine, the first block comes before the stopwatch knows when time 0 is.
  const Block block = chain_.make_block(
      step.at, placement_.alone() ? unix_time() - step.at : shared_.stopwatch.unix_time_at_start());
  shared_.blocks.push_back({block.height, boost::json::serialize(block_to_json(block))});
  for (HostileNode* node : shared_.network.gang().members) node->hear(block);
}

void LocalChain::publish(const Step& step) {
  const auto bytes = std::bit_cast<std::array<char, sizeof step>>(step);
  shared_.network.links().publish({bytes.data(), bytes.size()});
}

std::vector<LocalChain::Step> LocalChain::steps_from(std::size_t machine) {
  const std::string bytes =
      shared_.network.links().read_bulletin(machine, steps_read_[machine] * sizeof(Step));
  std::vector<Step> steps(bytes.size() / sizeof(Step));
  asio::buffer_copy(asio::buffer(steps), asio::buffer(bytes));
  steps_read_[machine] += steps.size();
  return steps;
}

void LocalChain::read_stream(Duration now) {
  const NodeIndex node = chain_.successor(followed_.first, now);
  if (node == kNoNode) return;
  const std::pair followed(node, shared_.timetable.in_touch_since(node, now));
  // A read of a node that has been paused may hang for long.
  if (std::exchange(followed_, followed) != followed) std::tie(cursor_, reading_) = std::pair(0, false);
  const std::uint16_t port = shared_.network.wallets().port(node);
  if (reading_ || port == 0 || now < read_at_) return;
  reading_ = true;
  read_at_ = now + kReadPoolsEvery;
  client_.get(port,
              fmt::format("/v1/pool?after={}&epoch={}&limit={}&hex=false", cursor_, epoch_, kPoolPageSize),
              [this, followed](std::optional<ApiClient::Reply> reply) {
                if (followed != followed_) return;
                reading_ = false;
                if (reply) take_page(*reply);
              });
}

void LocalChain::take_page(const ApiClient::Reply& reply) try {
  if (reply.status == 409) {  // the node has begun a new log
    cursor_ = 0;
    return;
  }
  const boost::json::value page = boost::json::parse(reply.body);
  epoch_ = page.at("epoch").as_string();
  const boost::json::array& entries = page.at("entries").as_array();
  for (const boost::json::value& entry : entries) {
    const TxId id = TxId::parse(entry.at("id").as_string()).value();
    const Step seen{step_time(), shared_.network.sent().find(id)};
    if (seen.tx != kUnknownTx) placement_.index == 0 ? take(seen) : publish(seen);
    cursor_ = entry.at("seq").to_number<std::uint64_t>();
  }
  if (entries.size() == kPoolPageSize) read_at_ = {};
} catch (const std::exception&) {
  fail(fmt::format("node {} answered the chain with {} {:.200}", followed_.first, reply.status, reply.body));
}

void LocalChain::fail(std::string why) {
  const std::lock_guard lock(mutex_);
  if (!failure_) failure_ = std::move(why);
}

void LocalChain::check_health() const {
  const std::lock_guard lock(mutex_);
  if (failure_) throw std::runtime_error(*failure_);
}

void LocalChain::add_to(Settlements& settlements, std::vector<Witnessed>& witnessed) const {
  settlements = chain_.settlements();
  settlements.heard.resize(shared_.plan.nodes.size());
  for (const BlockFeed& feed : feeds_) settlements.heard[feed.node()] = feed.heard();
  std::ranges::copy(shared_.witnessed, std::back_inserter(witnessed));
}

}  // namespace larkspur::lab
