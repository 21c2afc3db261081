#include "node/api/health.hpp"

#include <algorithm>

#include "node/api/drafts.hpp"
#include "node/api/exposition.hpp"
#include "program/version.hpp"

namespace larkspur {
namespace {

namespace json = boost::json;

json::object to_json(Traffic traffic) { return {{"sent", traffic.sent}, {"received", traffic.received}}; }

std::uint64_t count(const RelayStatus& status, Direction direction) {
  return static_cast<std::uint64_t>(std::ranges::count(status.peers, direction, &PeerStatus::direction));
}

// On a quiet node an exact count would show each stem that passes, and its size.
std::uint64_t blurred(std::uint64_t bytes) {
  constexpr std::uint64_t kStep = 64 << 10;
  return bytes - bytes % kStep;
}

void add_chain(Exposition& out, const ChainHead& head, const Relay& relay) {
  out.add("chain_height", "The last block that the chain has posted.", head.height);
  out.add("chain_final_height", "The last block that no fork can drop.", head.final_height);
  out.add("chain_block_time_seconds", "The last block's time, in Unix time, or 0.",
          head.time ? head.time->time_since_epoch() / 1s : 0);
  // As a label, each block would make a new series.
  out.add("chain_hash_prefix",
          "The first 48 bits of the last block's hash, by which nodes on different forks differ.",
          std::stoull(to_hex(head.hash).substr(0, 12), nullptr, 16));
  out.add("chain_blocks_behind_peers", "How far the ledger is below that of most outbound peers.",
          std::max(relay.peers_height(), head.height) - head.height);
  std::map<std::string, Duration> ages;
  std::uint64_t unheard = 0;
  for (const auto& [key, age] : relay.pledge_status(read_clocks()).makers) {
    if (age) ages.emplace(to_hex(key), *age);
    unheard += age ? 0 : 1;
  }
  out.add_seconds("maker_sheet_age_seconds",
                  "Since each maker's last sheet came. Nodes that need no pledges may get none.", "maker",
                  ages);
  out.add("makers_unheard", "Makers of whom no sheet has come.", unheard);
}

json::object to_json(const SendProxy& proxy) {
  const ProxiedPayments::Status status = proxy.status();
  json::object document{
      {"up", !status.proxy_down}, {"waiting", status.waiting}, {"recipients", status.recipients}};
  if (const auto problem = proxy.problem()) document["problem"] = *problem;
  return document;
}

// All are zero without a send proxy.
void add_send_proxy(Exposition& out, const ProxiedPayments::Status& status) {
  out.add("send_proxy_down", "1 if wallets are refused because the send proxy does not work.",
          status.proxy_down);
  out.add("send_proxy_waiting_payments", "Own payments for the send proxy that have not come back.",
          status.waiting);
  out.add("send_proxy_recipients", "Public nodes that own payments may be taken to.", status.recipients);
  out.add("send_proxy_visits_total", "Connections through the send proxy, by result.", "result",
          {{"answered", status.visits_answered}, {"failed", status.visits_failed}});
  out.add("send_proxy_circuits_total", "Circuits that the send proxy was asked for.", status.circuits);
}

}  // namespace

bool Health::awaits_ledger(const RelayStatus& status) const {
  return settings.chain_ledger && store.head().height == 0 && status.declined > 0;
}

RelayStatus Health::relay_status(Now now) const {
  RelayStatus status = relay.status(now);
  status.ready &= !awaits_ledger(status);
  return status;
}

std::optional<bool> Health::is_ledger_current() const {
  if (settings.chain_ledger) return watch.ledger_age().is_recent(read_clocks().time);
  return store.head().height > 0 ? std::optional(watch.ledger_age().has_newest()) : std::nullopt;
}

HttpResponse Health::status() const {
  const RelayStatus now = relay_status(read_clocks());
  json::object document{
      {"ready", now.ready},
      {"watching", watch.watching(read_clocks())},
      {"behind", now.behind},
      {"behind_ms", now.behind_by / 1ms},
      {"line_too_thin", relay.line_too_thin()},
      {"missed_payments", 0},  // released clients read it
      {"minute", relay.agreed(read_clocks()).minute},
      {"closed_minutes", relay.closed_minutes(read_clocks())},
      {"network", config.network},
      {"peers",
       {{"outbound", count(now, Direction::kOutbound)}, {"inbound", count(now, Direction::kInbound)}}},
      {"pool", {{"transactions", pool.count()}, {"bytes", pool.bytes()}}}};
  for (const NodeProgram::Gauge& gauge : program.gauges) document[gauge.name] = gauge.read(relay.policy());
  if (draining) document["draining"] = true;
  const ChainHead head = store.head();
  document["chain"] = {{"ledger", settings.chain_ledger ? "chain" : "open"},
                       {"height", head.height},
                       {"hash", to_hex(head.hash)},
                       {"final", head.final_height}};
  if (const auto current = is_ledger_current()) document["chain"].as_object()["current"] = *current;
  const ClockStatus clock = relay.clock(read_clocks());
  if (clock.dated) document["clock"] = {{"source", clock.instead ? "chain" : "wall"}};
  if (clock.in_doubt) document["clock"].as_object()["in_doubt"] = true;
  if (clock.wall_ahead) document["clock"].as_object()["wall_ahead_seconds"] = *clock.wall_ahead / 1s;
  if (send_proxy != nullptr) document["send_proxy"] = to_json(*send_proxy);
  describe_makers(relay.pledge_status(read_clocks()), document);
  document["traffic"] = to_json(links.traffic());
  return HttpResponse::json(200, document);
}

HttpResponse Health::peers() const {
  const Now now = read_clocks();
  json::array table;
  for (const PeerStatus& peer : relay.status(now).peers) {
    const auto link = links.status(peer.id);
    if (!link) continue;
    table.push_back({{"address", link->address.text()},
                     {"direction", peer.direction == Direction::kOutbound ? "outbound" : "inbound"},
                     {"listens", peer.listens},
                     {"connected_seconds", (now.time - link->since) / std::chrono::seconds(1)},
                     {"slices_pushed", peer.slices_pushed},
                     {"catching_up", peer.catching_up},
                     {"traffic", to_json(link->traffic)}});
  }
  json::array hops;
  for (const PeerId peer : discovery.quiet_links()) {
    const auto link = links.status(peer);
    if (!link) continue;
    hops.push_back({{"address", link->address.text()}, {"connected_seconds", (now.time - link->since) / 1s}});
    if (discovery.is_reserve(peer)) hops.back().as_object()["reserve"] = true;
  }
  return HttpResponse::json(200, json::object{{"peers", table}, {"quiet_links", hops}});
}

HttpResponse Health::readiness(const HttpRequest& request) const {
  const std::string_view must_watch = request.parameter("watching").value_or("false");
  if (must_watch != "true" && must_watch != "false")
    return HttpResponse::bad_field("watching", "must be true or false");
  if (draining) return public_readiness();
  const Now clocks = read_clocks();
  const RelayStatus now = relay_status(clocks);
  if (send_proxy != nullptr && send_proxy->status().proxy_down && !disk_failed)
    return HttpResponse::problem(503, code(Refusal(Busy::kProxyDown)), send_proxy->problem().value_or(""));
  const auto not_ready = [](std::string_view why) { return HttpResponse::problem(503, "not-ready", why); };
  if (disk_failed || (now.ready && (must_watch == "false" || watch.watching(clocks)))) return liveness();
  if (relay.line_too_thin())
    return not_ready("Payments are made faster than the node can take them in. Its line may be too thin.");
  if (now.ready && relay.keeps_up(clocks))
    return not_ready("The node is not watching, since its ledger may lack the chain's newest block.");
  if (now.ready)
    return not_ready("The node is not watching, since it is behind its peers or has met too few.");
  if (now.peers.empty()) return not_ready("The node has no peers.");
  if (awaits_ledger(now))
    return not_ready("The node has had no block, so it can't take the payments that its peers hold.");
  if (!pool.takes_more())
    return not_ready("The node's disk is almost full, or is far behind with its writes.");
  if (relay.closed_minutes(clocks) > 0)
    return not_ready(
        "The node's clock is or was wrong, or its pool was damaged, so the pool can't take every payment "
        "yet.");
  return not_ready("The node has not caught up with its peers, or most of them are silent.");
}

HttpResponse Health::public_readiness() const {
  if (draining)
    return HttpResponse::problem(503, code(Refusal(Busy::kDraining)), "The node is about to stop.");
  return !disk_failed && relay_status(read_clocks()).ready
             ? liveness()
             : HttpResponse::problem(503, "not-ready", "The node is not ready.");
}

HttpResponse Health::liveness() const {
  if (disk_failed)
    return HttpResponse::problem(503, "disk-failed", "The disk failed, and the node will stop.");
  return HttpResponse::json(200, json::object{{"ok", true}});
}

HttpResponse Health::metrics() const {
  const RelayStatus now = relay_status(read_clocks());
  const Traffic traffic = links.traffic();
  Exposition out;
  out.add_info("info", "What this node is.",
               {{"version", release()},
                {"commit", commit()},
                {"network", config.network},
                {"ledger", settings.chain_ledger ? "chain" : "open"},
                {"kind", settings.listens ? "public" : "home"}});
  out.add("ready", "1 if the node has peers and has caught up.", now.ready);
  out.add("watching", "1 if shops can rely on what the node says.", watch.watching(read_clocks()));
  out.add("draining", "1 if the node is about to stop.", draining);
  out.add("behind", "1 if the node has long known of transactions that it cannot fetch.", now.behind);
  out.add("behind_seconds", "The node holds all that half of its peers held this long ago.",
          static_cast<std::uint64_t>(now.behind_by / 1s));
  out.add("line_too_thin", "1 if the node cannot take payments in as fast as they are made.",
          relay.line_too_thin());
  out.add("pool_closed_seconds", "How long until the pool takes all payments again, after a wrong clock.",
          std::uint64_t{60} * relay.closed_minutes(read_clocks()));
  out.add("clock_wrong", "1 if the node goes by chain time, since its own clock is over a minute away.",
          relay.clock(read_clocks()).instead.has_value());
  out.add("peers", "Established links.", "direction",
          {{"outbound", count(now, Direction::kOutbound)}, {"inbound", count(now, Direction::kInbound)}});
  out.add(
      "peer_slots", "Links that the node would keep.", "direction",
      {{"outbound", discovery.options().peers()}, {"inbound", settings.listens ? config.max_inbound : 0}});
  out.add("link_endings_total", "Links that ended and dials that failed, by reason.", "reason",
          link_log.endings());
  out.add("known_addresses", "Public nodes in the address book.", discovery.book().tried().size());
  out.add("peer_bytes_total", "Socket bytes on peer links, in steps of 64 KiB.", "direction",
          {{"sent", blurred(traffic.sent)}, {"received", blurred(traffic.received)}});
  out.add("pool_transactions", "Unsettled transactions in the pool.", pool.count());
  out.add("pool_bytes", "Transaction bytes in the pool.", pool.bytes());
  out.add("pool_limit_bytes", "Transaction bytes that the pool may hold.", settings.pool_bytes);
  for (const NodeProgram::Gauge& gauge : program.gauges)
    out.add(gauge.name, gauge.help, gauge.read(relay.policy()));
  add_chain(out, store.head(), relay);
  out.add("banned_ranges", "Ranges on the ban list.", config.banned.count());
  out.add("own_return_seconds", "From an own payment's acknowledgement until a peer showed it.",
          traces.returns());
  out.add("declined_transactions", "Peers' transactions that are known and were not taken.", now.declined);
  out.add("deliveries_total", "Transactions that ever entered this folder's pool.", pool.end());
  out.add("submissions_total", "Wallets' submissions, by answer.", "answer", submissions.answers());
  out.add("acknowledgement_seconds", "How long new payments waited for the disk.", submissions.waits());
  out.add("disk_available_bytes", "Room left where the data folder is.", disk.available());
  add_send_proxy(out, send_proxy != nullptr ? send_proxy->status() : ProxiedPayments::Status{});
  out.add_process();
  return {.content_type = "text/plain; version=0.0.4", .body = out.text()};
}

}  // namespace larkspur
