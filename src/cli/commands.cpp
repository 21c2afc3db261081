#include "cli/commands.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <boost/json/serialize.hpp>
#include <set>
#include <thread>

#include "cli/funds.hpp"
#include "cli/wallet_file.hpp"
#include "node/api/drain.hpp"

namespace larkspur {
namespace {

namespace json = boost::json;

Outcome show_payment(const CommandContext& context, const ApiClient& node, const std::string& id) {
  const auto answer = node.get("/v1/transactions/" + id);
  if (!answer && answer.error().code == "not-found") {
    return tl::unexpected(answer.error().message +
                          "\nIt may be paid all the same: another node may have it, and a node forgets "
                          "a payment soon after its expiry.");
  }
  if (!answer) return tl::unexpected(answer.error().message);
  const std::string state = text(answer->at("state"));
  std::string lines = fmt::format("{}{}", state, meaning(state));
  if (const json::value* is_final = answer->as_object().if_contains("final"))
    lines += *is_final == true ? "\nThat is final." : "\nThat is not final yet.";
  if (answer->as_object().contains("outcome"))
    lines +=
        "\nWARNING: it may have been made, in a block that the node lacks. Don't pay again on this answer.";
  for (const json::value& other : answer->at("conflicts").as_array()) {
    lines += "\nWARNING: it conflicts with " + text(other);
  }
  show(context, *answer, lines);
  return {};
}

void show_entry(const CommandContext& context, const json::value& entry, std::string_view watched) {
  const Bytes bytes = from_hex(text(entry.at("hex"))).value_or(Bytes());
  if (bytes.size() < layout::kMinSize) return;
  const auto payment = Transaction::checked_earlier(larkspur_tx(bytes));  // by the user's own node
  const std::string payer = to_hex(payment.sender());
  const std::string payee = to_hex(payee_of(payment.raw()));
  json::object document = entry.as_object();
  document["amount"] = amount_of(payment.raw());  // numbers, as in this program's other output
  document["fee"] = fee_of(payment.raw());
  document["nonce"] = payment.conflict_key();
  const bool is_alert = !watched.empty() && payee != watched;
  document["alert"] = is_alert;
  document.erase("epoch");
  const std::string state = text(entry.at("state"));
  std::string lines = fmt::format("#{}  {}{} from {:.16} to {:.16}  id {}{}", text(entry.at("seq")),
                                  is_alert ? "ALERT, not to you: " : "", amount_of(payment.raw()), payer,
                                  payee, payment.id().hex(), state == "seen" ? "" : "  " + state);
  if (const json::value* conflicts = document.if_contains("conflicts")) {
    for (const json::value& other : conflicts->as_array())
      lines += "\n    WARNING: a double spend; it conflicts with " + text(other);
  }
  show(context, document, lines);
}

// A stream of one payee's payments has passed by any rival that came before the payment.
std::vector<json::value> with_rivals(const ApiClient& node, const json::value& entry,
                                     const std::string& payee) {
  std::vector<json::value> entries(1, entry);
  const json::value* conflicts = entry.as_object().if_contains("conflicts");
  if (conflicts == nullptr || payee.empty()) return entries;
  for (const json::value& id : conflicts->as_array()) {
    auto rival = node.get("/v1/transactions/" + text(id));
    if (!rival || !rival->as_object().contains("hex") || text(rival->at("payee")) == payee) continue;
    rival->as_object()["seq"] = entry.at("seq");
    entries.push_back(*rival);
  }
  return entries;
}

}  // namespace

std::string_view meaning(std::string_view state) {
  if (state == "relaying") return ": safe on the node's disk, and on its way to the network";
  if (state == "seen") return ": in the pool";
  if (state == "confirmed") return ": the chain has settled it";
  if (state == "replaced")
    return ": the chain has spent its nonce otherwise, so only a reorganisation could pay it. If it was "
           "bumped, ask about its rival";
  return "";
}

std::string as_reported(const Report& report) {
  return report.reported_by.empty()
             ? ""
             : fmt::format(", as reported by {}", fmt::join(report.reported_by, " and "));
}

std::string text(const json::value& value) {
  return value.is_string() ? std::string(value.get_string()) : json::serialize(value);
}

std::string send_proxy_line(const json::value& status) {
  const json::value* proxy = status.as_object().if_contains("send_proxy");
  if (proxy == nullptr) return "";
  const json::value* problem = proxy->as_object().if_contains("problem");
  return fmt::format("\nproxy {} Payments waiting: {}. Recipients known: {}.",
                     problem != nullptr ? text(*problem) : "The send proxy is up.",
                     text(proxy->at("waiting")), text(proxy->at("recipients")));
}

void show(const CommandContext& context, const json::value& document, std::string_view for_people) {
  fmt::print("{}\n", context.json ? json::serialize(document) : for_people);
  std::fflush(stdout);
}

Outcome new_wallet(const CommandContext& context) {
  return create_wallet(context.wallet).map([&](const SigningKey& key) {
    const std::string hex = to_hex(key.public_key());
    show(context, {{"key", hex}, {"wallet", context.wallet}},
         fmt::format("Made the wallet {}. Keep that file secret. Others pay it at this key:\n{}",
                     context.wallet, hex));
  });
}

Outcome show_status(const CommandContext& context, const NodeBackend& backend, const std::string& id) {
  const ApiClient& node = backend.api();
  if (!id.empty()) return show_payment(context, node, id);
  const auto key = read_wallet(context.wallet);
  if (!key) return tl::unexpected(key.error());
  const std::string hex = to_hex(key->public_key());
  const auto status = node.get("/v1/status");
  const auto account = status.and_then([&](const auto&) { return node.get("/v1/accounts/" + hex); });
  if (!account) {  // the key is worth having without a node
    show(context, {{"key", hex}, {"node", nullptr}}, "key   " + hex);
    return tl::unexpected(account.error().message);
  }
  const auto incoming = incoming_money(node, key->public_key());
  std::string funds = funds_lines(*account);
  if (incoming != 0U)
    funds += "\nin    " +
             (incoming ? fmt::format("{} pending, which is not yours until it is confirmed", *incoming)
                       : incoming.error().message);
  show(context,
       {{"key", hex},
        {"node", *status},
        {"account", *account},
        {"incoming", incoming ? json::value(*incoming) : nullptr}},
       fmt::format("key   {}\nnode  {} on network {}, with {} outbound and {} inbound peers\npool  {} "
                   "transactions; least fee {} for each byte{}{}",
                   hex, status->at("ready") == true ? "ready" : "not ready", text(status->at("network")),
                   text(status->at_pointer("/peers/outbound")), text(status->at_pointer("/peers/inbound")),
                   text(status->at_pointer("/pool/transactions")), text(status->at("min_fee")),
                   send_proxy_line(*status), funds));
  return {};
}

tl::expected<std::string, std::string> watched_key(const CommandContext& context,
                                                   const WatchRequest& request) {
  if (!request.payee.empty() || request.all) return to_hex(from_hex(request.payee).value());
  return read_wallet(context.wallet).map([](const SigningKey& key) { return to_hex(key.public_key()); });
}

Outcome watch(const CommandContext& context, const NodeBackend& backend, const WatchRequest& request) {
  const ApiClient& node = backend.api();
  const auto key = watched_key(context, request);
  if (!key) return tl::unexpected(key.error());
  const std::string& payee = *key;
  if (const auto status = node.get("/v1/status"); !status) return tl::unexpected(status.error().message);
  if (!context.json)
    fmt::print(stderr, "Watching payments to {}. Ctrl-C stops.\n", request.all ? "anyone" : payee);

  std::uint64_t after = request.after;
  std::string epoch;
  std::uint64_t shown = 0;
  std::set<std::string> alerts;  // that have been shown
  const auto take = [&](const json::value& entry) {
    after = entry.at("seq").to_number<std::uint64_t>();
    epoch = text(entry.at("epoch"));
    for (const json::value& each : with_rivals(node, entry, payee)) {
      const bool is_alert = !payee.empty() && text(each.at("payee")) != payee;
      if (is_alert && !alerts.insert(text(each.at("id"))).second) continue;
      show_entry(context, each, payee);
      if (++shown == request.count) return false;
    }
    return true;
  };
  const std::string pool = "/v1/pool?settled=true" + (request.all ? "" : "&payee=" + payee);
  for (;; std::this_thread::sleep_for(kRetryPause)) {
    const auto ended = node.follow(fmt::format("{}&after={}&epoch={}", pool, after, epoch), take);
    if (!ended && ended.error().code == "unknown-cursor") {
      fmt::print(stderr, "The node has a new pool; reading it from the start.\n");
      after = 0;
      continue;
    }
    if (ended) return {};
    if (ended.error().status != 0 && ended.error().status < 500) return tl::unexpected(ended.error().message);
    fmt::print(stderr, "Lost the node; trying again.\n");
  }
}

Outcome drain_node(const CommandContext& context, const ApiClient& node) {
  const auto answer = node.post("/v1/drain", Drain::kAnswersAfter);
  if (!answer) return tl::unexpected(answer.error().message);
  show(context, json::object{{"remaining", 0}},
       "All that the node has acknowledged is out. It can be stopped.");
  return {};
}

Outcome show_peers(const CommandContext& context, const ApiClient& node) {
  const auto answer = node.get("/v1/peers");
  if (!answer) return tl::unexpected(answer.error().message);
  constexpr std::string_view kRow = "{:<28} {:<9} {:<6} {:>8} {:>12} {:>12}{}";
  std::string table = fmt::format(kRow, "ADDRESS", "DIRECTION", "KIND", "SECONDS", "SENT", "RECEIVED", "");
  const json::array& peers = answer->at("peers").as_array();
  for (const json::value& peer : peers) {
    table +=
        "\n" + fmt::format(kRow, text(peer.at("address")), text(peer.at("direction")),
                           peer.at("listens") == true ? "public" : "home", text(peer.at("connected_seconds")),
                           text(peer.at_pointer("/traffic/sent")), text(peer.at_pointer("/traffic/received")),
                           peer.at("catching_up") == true ? "  catching up" : "");
  }
  show(context, *answer, peers.empty() ? "No peers." : table);
  return {};
}

}  // namespace larkspur
