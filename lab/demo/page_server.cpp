#include "lab/demo/page_server.hpp"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "lab/demo/snapshot.hpp"
#include "node/http/access.hpp"
#include "tx/decimal.hpp"

namespace larkspur::lab {
namespace {

constexpr Duration kEventEvery = std::chrono::milliseconds(100);
constexpr std::string_view kNodes = "/nodes/", kRate = "/rate/";
constexpr const char* kPage =
#include "demo_html.inc"
    ;
constexpr const char* kPolicy =
    "Content-Security-Policy: default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; "
    "img-src data:; connect-src 'self'; frame-ancestors 'none'\r\n";

std::optional<HttpResponse> check_page_access(HttpRequest request) {
  if (request.origin == fmt::format("http://{}", request.host)) request.origin = {};
  if (request.fetch_site == "same-origin") request.fetch_site = {};
  return check_access(request, std::nullopt);
}

HttpResponse not_found() { return HttpResponse::problem(404, "not-found", "There is nothing at this path."); }

HttpResponse outcome(const Done& done = {}) {
  return done ? HttpResponse::json(200, boost::json::object())
              : HttpResponse::problem(409, "not-now", done.error());
}

HttpResponse outcome(const tl::expected<TxId, std::string>& paid) {
  return paid ? HttpResponse::json(200, {{"id", paid->hex()}})
              : HttpResponse::problem(409, "not-now", paid.error());
}

}  // namespace

class PageServer::Stream final : public BodySource {
 public:
  explicit Stream(PageServer& page) : page_(page) {}

  Next produce(std::string& out) override {
    if (page_.event_.empty())
      page_.event_ = "data: " + boost::json::serialize(snapshot(page_.network_)) + "\n\n";
    out += page_.event_;
    return Next::kLater;
  }

 private:
  PageServer& page_;
};

PageServer::PageServer(LiveNetwork& network, asio::io_context& loop)
    : network_(network),
      server_(loop, kMostConnections,
              [this](const HttpRequest& request, const HttpReply& reply) { reply(answer(request)); }) {}

tl::expected<std::string, std::string> PageServer::listen(std::optional<std::uint16_t> port) {
  auto address = server_.listen({"127.0.0.1", port.value_or(kUsualPort)});
  if (!address && !port) address = server_.listen({"127.0.0.1", 0});
  return address.map([](const Address& bound) { return "http://" + bound.text(); });
}

void PageServer::step() {
  if (network_.now() < next_event_) return;
  next_event_ = network_.now() + kEventEvery;
  event_.clear();
  server_.resume_bodies();
}

HttpResponse PageServer::answer(const HttpRequest& request) {
  if (auto refusal = check_page_access(request)) return std::move(*refusal);
  return request.method == "GET" ? show(request) : request.method == "POST" ? obey(request) : not_found();
}

HttpResponse PageServer::show(const HttpRequest& request) {
  if (request.path == "/")
    return {.content_type = "text/html; charset=utf-8", .headers = kPolicy, .body = kPage};
  if (request.path != "/state") return not_found();
  if (!accepts(request.accept, "text/event-stream")) return HttpResponse::json(200, snapshot(network_));
  return {.content_type = "text/event-stream", .source = std::make_unique<Stream>(*this)};
}

HttpResponse PageServer::obey(const HttpRequest& request) {
  const std::string_view path = request.path;
  FaultPanel& fault_panel = network_.fault_panel();
  if (path == "/pay") return outcome(network_.payers().pay(std::nullopt, Origin::kPage));
  if (path == "/till/pay") return outcome(network_.buy(Till::Trick::kNone));
  if (path == "/till/race") return outcome(network_.buy(Till::Trick::kRace));
  if (path == "/till/cancel") return outcome(network_.buy(Till::Trick::kCancel));
  if (path == "/split") return outcome(fault_panel.split());
  if (path == "/heal" || path == "/restore") {
    fault_panel.heal();
    for (NodeIndex node = 0; path == "/restore" && node < network_.plan().nodes.size(); ++node)
      fault_panel.restore(node);
    return outcome();
  }
  if (path.starts_with(kRate)) {
    const auto rate = parse_decimal<std::uint32_t>(path.substr(kRate.size()));
    if (!rate || *rate > Payers::kMostRate) {
      return HttpResponse::problem(400, "bad-request",
                                   fmt::format("A rate is a whole number from 0 to {}.", Payers::kMostRate));
    }
    network_.payers().set_rate(*rate);
    return outcome();
  }
  const std::size_t last_slash = path.rfind('/');
  if (!path.starts_with(kNodes) || last_slash < kNodes.size()) return not_found();
  const auto node = parse_decimal<std::uint32_t>(path.substr(kNodes.size(), last_slash - kNodes.size()));
  if (!node || *node >= network_.plan().network_size()) return not_found();
  return obey_at_node(*node, path.substr(last_slash + 1));
}

HttpResponse PageServer::obey_at_node(NodeIndex node, std::string_view order) {
  FaultPanel& fault_panel = network_.fault_panel();
  if (order == "pay") return outcome(network_.payers().pay(node, Origin::kPage));
  if (order == "kill") return outcome(fault_panel.strike(node, Condition::kKilled));
  if (order == "pause") return outcome(fault_panel.strike(node, Condition::kPaused));
  if (order == "cut") return outcome(fault_panel.strike(node, Condition::kCutOff));
  if (order != "restore") return not_found();
  fault_panel.restore(node);
  return outcome();
}

}  // namespace larkspur::lab
