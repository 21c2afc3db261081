#include "tests/model/machine/tested_node.hpp"

#include <boost/json/parse.hpp>
#include <sstream>

#include "chain/larkspur_node.hpp"
#include "link/clock.hpp"
#include "node/contact_files.hpp"
#include "node/http/message_heads.hpp"
#include "node/node.hpp"
#include "store/ledger/account_table.hpp"

namespace larkspur::model {
namespace {

constexpr Duration kPatience = 10s;

// It has a peer's name, so that it discovers none, and no slot in which to dial that one. Its real folder,
// which is the working directory, only holds the chain's token.
const NodeConfig& config() {
  static const NodeConfig kConfig = [] {
    const NodeFlags flags{{"data", {"."}},
                          {"ledger", {"chain"}},
                          {"connect", {"127.0.0.1:1"}},
                          {"outbound", {"0"}},
                          {"signature_threads", {"0"}}};
    NodeConfig made = make_config(larkspur_node(), std::nullopt, flags).value();
    made.settings.dials_one_peer = false;
    return made;
  }();
  return kConfig;
}

const std::string& authorization() {
  static const std::string kHeader = "Bearer " + load_or_make_token(kChainTokenFile).value();
  return kHeader;
}

HttpRequest request_for(std::string_view path, std::string_view query) {
  HttpRequest request{.method = "GET"};
  read_target(std::string(path).append("?").append(query), request);
  return request;
}

}  // namespace

std::string Answer::code() const {
  const auto* code = body.if_contains("code");
  return code != nullptr ? std::string(code->as_string()) : std::to_string(status);
}

std::optional<std::string> TestedNode::run(Disk& disk, Network& network, Start start,
                                           const std::function<void(TestedNode&)>& live) {
  NodeConfig its_config = config();
  its_config.settings.dated_blocks = true;
  its_config.settings.boot = start.boot;
  StoreOptions options;
  if (start.accounts_held) {
    options.most_accounts = 1;
    options.account_bytes = *start.accounts_held * store::kBytesForAnAccount;
  }
  const auto outcome =
      serve_without_sockets(larkspur_node(), its_config, options, [&](const NodeDoors& doors) {
        TestedNode node(doors, disk, network);
        live(node);
      });
  return outcome ? std::nullopt : std::optional(outcome.error());
}

Answer TestedNode::get(std::string_view path, std::string_view query) {
  return ask(request_for(path, query));
}

std::optional<Answer> TestedNode::peek(std::string_view path) {
  const auto reply = std::make_shared<std::optional<HttpResponse>>();
  doors_.api(request_for(path, ""), [reply](HttpResponse response) { *reply = std::move(response); });
  if (!*reply) return std::nullopt;
  HttpResponse& response = **reply;
  if (response.source && response.source->produce(response.body) != BodySource::Next::kDone)
    return std::nullopt;
  return Answer{response.status, std::move(boost::json::parse(response.body).as_object())};
}

Answer TestedNode::stream(std::string_view path, std::string_view query) {
  HttpResponse response;
  HttpRequest request = request_for(path, query);
  request.accept = "text/event-stream";
  doors_.api(request, [&](HttpResponse given) { response = std::move(given); });
  while (response.source && response.source->produce(response.body) == BodySource::Next::kMore) continue;
  if (disk_.dead()) throw Died{};
  boost::json::array entries;
  std::istringstream lines(response.body);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with("data: ")) entries.push_back(boost::json::parse(line.substr(line.find(' '))));
  }
  return {response.status, {{"entries", std::move(entries)}}};
}

Answer TestedNode::send(std::string_view method, std::string path, std::string_view body) {
  return ask({.method = method, .path = std::move(path), .body = body});
}

Answer TestedNode::submit(const RawTx& payment) {
  const std::string body(payment.bytes().begin(), payment.bytes().end());
  return ask({.method = "POST",
              .path = "/v1/transactions",
              .body = body,
              .content_type = "application/octet-stream"});
}

Answer TestedNode::ask_as_chain(std::string_view method, std::string path, std::string_view body,
                                const Meanwhile& meanwhile) {
  return ask({.method = method, .path = std::move(path), .body = body, .authorization = authorization()},
             meanwhile);
}

Answer TestedNode::ask(const HttpRequest& request, const Meanwhile& meanwhile) {
  const Time give_up_at = monotonic_time() + kPatience;
  const auto reply = std::make_shared<std::optional<HttpResponse>>();
  doors_.api(request, [reply](HttpResponse response) { *reply = std::move(response); });
  while (!*reply && monotonic_time() < give_up_at) {
    turn(give_up_at);
    if (meanwhile && !disk_.dead()) meanwhile();
  }
  if (!*reply) return {};

  HttpResponse response = std::move(**reply);
  while (response.source) {
    const BodySource::Next next = response.source->produce(response.body);
    if (next == BodySource::Next::kDone) break;
    if (next == BodySource::Next::kRefused) response = response.source->refusal();
    if (next == BodySource::Next::kLater) turn(give_up_at);
    if (monotonic_time() >= give_up_at) return {};
  }
  if (disk_.dead()) throw Died{};
  if (response.body.empty()) return {response.status};
  return {response.status, std::move(boost::json::parse(response.body).as_object())};
}

void TestedNode::run_for(Duration duration) {
  for (const Time end = monotonic_time() + duration; monotonic_time() < end;) turn(end);
}

void TestedNode::turn(Time until) {
  if (disk_.dead()) throw Died{};
  if (network_.exchange(doors_.relay, read_clocks())) doors_.relay_had_input();
  doors_.io.run_one_for(std::min(until, network_.next_message_at()) - monotonic_time() + 1us);
}

}  // namespace larkspur::model
