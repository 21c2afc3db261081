#include "lab/testnet/chain/shop_watch.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/json.hpp>

#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {

bool ShopWatch::is_needed(const Plan& plan) {
  return std::ranges::any_of(plan.submissions,
                             [](const Submission& each) { return each.rival != kUnknownTx; });
}

ShopWatch::ShopWatch(const Plan& plan, const Stopwatch& stopwatch, LocalNetwork& network)
    : plan_(plan), stopwatch_(stopwatch), network_(network) {
  for (const HonestNode* node : network.honest()) {
    watches_.push_back({node});
    alerts_[node->index()] = {};
  }
  asio::post(client_.loop(), [this] { take_turn(); });
}

void ShopWatch::take_turn() {
  for (Watch& watch : watches_) {
    const std::uint16_t port = network_.wallets().port(watch.node->index());
    if (port != 0 && !watch.following) follow(watch, port);
  }
  timer_.expires_after(std::chrono::milliseconds(50));
  timer_.async_wait([this](ErrorCode) { take_turn(); });
}

void ShopWatch::follow(Watch& watch, std::uint16_t port) {
  const std::uint32_t disk = watch.node->reader().inspect(std::mem_fn(&PoolHistory::disk));
  if (std::exchange(watch.disk, disk) != disk) watch.last_seq = 0;
  watch.following = true;
  client_.follow(
      port, fmt::format("/v1/pool?payee={}&after={}&hex=false", to_hex(shop_key(plan_)), watch.last_seq),
      [this, &watch](std::string_view data) {
        take_event(watch, data);
        return true;
      },
      [&watch] { watch.following = false; });
}

// An event that the shop can't read alerts nobody, which shows in the figures.
void ShopWatch::take_event(Watch& watch, std::string_view data) try {
  const boost::json::value event = boost::json::parse(data);
  watch.last_seq = event.at("seq").to_number<std::uint64_t>();
  const boost::json::value* conflicts = event.as_object().if_contains("conflicts");
  if (conflicts == nullptr) return;
  const auto find = [&](const boost::json::value& id) {
    return network_.sent().find(TxId::parse(id.as_string()).value());
  };
  const TxIndex tx = find(event.at("id"));
  for (const boost::json::value& other : conflicts->as_array()) {
    if (tx < plan_.submissions.size() && find(other) == plan_.submissions[tx].rival)
      alerts_[watch.node->index()].try_emplace(std::min(tx, find(other)), stopwatch_.now());
  }
} catch (const std::exception&) {
  return;
}

}  // namespace larkspur::lab
