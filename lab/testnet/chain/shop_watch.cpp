#include "lab/testnet/chain/shop_watch.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/json.hpp>

#include "lab/scenario/plan/payers.hpp"

namespace larkspur::lab {
namespace {

using enum ShopEvent::What;

std::optional<ShopEvent::What> state_after(std::string_view type) {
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
    for (std::uint32_t shop = 0; shop < kShops; ++shop) watches_.push_back({node, shop});
    shops_.events[node->index()] = {};
    alerts_[node->index()] = {};
    if (plan.settings.chain_ledger)
      pollers_.try_emplace(node->index(), plan, stopwatch, node->index(), client_.loop());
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
  for (const auto& [node, poller] : pollers_) record.shops.vigils[node] = poller.vigil();
}

void ShopWatch::take_turn() {
  for (Watch& watch : watches_) {
    const std::uint16_t port = network_.wallets().port(watch.node->index());
    if (port != 0 && !watch.following) follow(watch, port);
  }
  for (auto& [node, poller] : pollers_) poller.step(network_.wallets().port(node));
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

TxIndex ShopWatch::find(std::string_view hex_id) const {
  return network_.sent().find(TxId::parse(hex_id).value());
}

// An event that the shop can't read tells it nothing, and the judge will miss it.
void ShopWatch::take_event(Watch& watch, std::string_view data) try {
  const boost::json::value event = boost::json::parse(data);
  const NodeIndex node = watch.node->index();
  const auto note = [&](TxIndex tx, ShopEvent::What what) {
    if (tx != kUnknownTx)
      shops_.events[node].push_back({stopwatch_.now(), tx, static_cast<std::uint16_t>(watch.disk), what});
  };
  watch.cursor = event.at("cursor").as_string();
  const std::string_view type = event.at("type").as_string();
  if (const auto state = state_after(type)) {
    const std::string_view id = event.at("id").as_string();
    const TxIndex tx = find(id);
    note(tx, *state);
    if (const auto poller = pollers_.find(node); poller != pollers_.end() && tx < plan_.transactions())
      *state == kCovered ? poller->second.covered(tx, id) : poller->second.uncovered(tx);
  } else if (type == "conflict") {
    alerts_[node].try_emplace(find(event.at("id").as_string()), stopwatch_.now());
  } else if (type == "gap" && watch.shop == 0) {  // every shop is told of the same gaps
    for (const boost::json::value& id : event.at("ids").as_array()) note(find(id.as_string()), kGap);
  }
} catch (const std::exception&) {
  return;
}

}  // namespace larkspur::lab
