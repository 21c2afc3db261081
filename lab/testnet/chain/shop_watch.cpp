#include "lab/testnet/chain/shop_watch.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/json.hpp>

#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

using enum ShopEvent::What;

std::optional<ShopEvent::What> event_of(std::string_view type) {
  if (type == "pledged") return kPledged;
  if (type == "covered") return kCovered;
  if (type == "confirmed") return kConfirmed;
  if (type == "replaced") return kReplaced;
  if (type == "uncovered" || type == "unsettled" || type == "expired" || type == "unknown") return kOpen;
  return std::nullopt;
}

}  // namespace

bool ShopWatch::is_needed(const Plan& plan) {
  const Scenario& scenario = plan.scenario;
  return scenario.chain.sales > 0 || scenario.chain.unrelayed > 0 || !scenario.overspenders.empty() ||
         std::ranges::any_of(plan.submissions,
                             [](const Submission& each) { return each.rival != kUnknownTx; });
}

ShopWatch::ShopWatch(const Plan& plan, const Stopwatch& stopwatch, LocalNetwork& network)
    : plan_(plan), stopwatch_(stopwatch), network_(network) {
  for (const HonestNode* node : network.honest()) {
    if (!plan.has_shop(node->index())) continue;
    for (std::uint32_t shop = 0; shop < kShops; ++shop) watches_.push_back({node, shop});
    shops_.events[node->index()] = {};
    alerts_[node->index()] = {};
  }
  for (const Told& told : network.share().told) {
    for (Watch& watch : watches_) {
      if (watch.node->index() == told.node && watch.shop == told.shop) watch.cursor = told.cursor;
    }
  }
  asio::post(client_.loop(), [this] { take_turn(); });
}

void ShopWatch::stop() {
  shops_.until = std::min(shops_.until, stopwatch_.now());
  worker_.stop();
}

void ShopWatch::add_to(Record& record) const {
  record.shop_alerts = alerts_;
  if (plan_.scenario.chain.exists()) record.shops = shops_;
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
  if (std::exchange(watch.disk, disk) != disk) watch.cursor.clear();
  watch.following = true;
  client_.follow(
      port,
      fmt::format("/v1/events?payee={}{}{}", to_hex(shop_key(plan_, watch.shop)),
                  watch.cursor.empty() ? "" : "&after=", watch.cursor),
      [this, &watch](std::string_view data) {
        take_event(watch, data);
        return true;
      },
      [&watch] { watch.following = false; });
}

// An event that the shop can't read tells it nothing, and the judge will miss it.
void ShopWatch::take_event(Watch& watch, std::string_view data) try {
  const boost::json::value event = boost::json::parse(data);
  const NodeIndex node = watch.node->index();
  watch.cursor = event.at("cursor").as_string();
  const std::string_view type = event.at("type").as_string();
  const auto what = event_of(type);
  if (!what && type != "conflict") return;
  const TxIndex tx = network_.sent().find(TxId::parse(event.at("id").as_string()).value());
  if (tx == kUnknownTx) return;
  if (!what) return void(alerts_[node].try_emplace(tx, stopwatch_.now()));
  const ShopEvent told{stopwatch_.now(), tx, static_cast<std::uint16_t>(watch.disk), *what};
  const auto& record = network_.share().on_told;
  record ? record({node, watch.shop, watch.cursor, told}) : shops_.events[node].push_back(told);
} catch (const std::exception&) {
  return;
}

}  // namespace larkspur::lab
