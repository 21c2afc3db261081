#include "node/gateway/gateway.hpp"

#include <fmt/format.h>

#include <boost/json/parse.hpp>

#include "link/entropy.hpp"
#include "node/gateway/prefix_search.hpp"

namespace larkspur {
namespace {

// Well above a turn of a busy event loop, and above two syncs of a slow disk.
constexpr Duration kBeatOfQuestions = std::chrono::milliseconds(50);
constexpr Duration kBeatOfPayments = std::chrono::milliseconds(250);
constexpr std::size_t kRequestsInAList = 4;
constexpr std::size_t kBytesOfARequest = 4096;

std::optional<Bulletin::List> list_at(std::string_view path) {
  if (path == "/v1/ids") return Bulletin::List::kIds;
  return path == "/v1/payments" ? std::optional(Bulletin::List::kPayees) : std::nullopt;
}

HttpResponse over_the_limit(Duration wait) {
  auto refusal = HttpResponse::problem(429, "rate-limited",
                                       "Your address has asked this gateway too much. Wait, and ask again.");
  refusal.headers = fmt::format("Retry-After: {}\r\n", std::chrono::ceil<std::chrono::seconds>(wait).count());
  return refusal;
}

void warn_of_untrusted_proxy() {
  log_event(spdlog::level::warn, "gateway-maybe-proxied", {},
            "a request came to the gateway as proxies pass them on. If that proxy is yours, name it with "
            "--trusted-proxy, or all its callers share one limit");
}

}  // namespace

Gateway::Gateway(boost::asio::io_context& io, Api& api, Relay& relay, WorkerPool& workers,
                 std::size_t most_connections, std::function<void()> submitted)
    : io_(io),
      api_(api),
      relay_(relay),
      policy_(relay.policy()),
      keeper_(PaymentKeeper::of_guests(relay)),
      submissions_(io, api.program, keeper_, api.store, api.health.watch.ledger_age(), workers,
                   std::move(submitted)),
      bulletin_(api.store.pool(), api.store.ledger(), api.store.chain(), Random(fresh_seed()).bits()),
      alarm_(io, [this] { publish(); }),
      limits_(api.health.config.public_api_rate),
      server_(io, sockets_, most_connections, hooks()) {
  submissions_.count_waits_with(api.submissions);
}

tl::expected<Address, std::string> Gateway::listen(const Address& address) {
  publish();
  auto bound = server_.listen(address);
  if (bound) thread_.emplace(sockets_, io_, "gateway");
  return bound;
}

void Gateway::block_taken(const Block& block) {
  bulletin_.take(block);
  const auto is_lacking = [&](const TxId& id) { return !api_.store.pool().find(id); };
  if (!block.complete || std::ranges::any_of(block.confirmed, is_lacking)) bulletin_.note_gap();
}

void Gateway::store_changed() {
  const bool was_mid_step = bulletin_.is_mid_step();
  bulletin_.set_mid_step(api_.health.watch.half_applied());
  if (was_mid_step && !bulletin_.is_mid_step()) server_.resume_bodies();
}

void Gateway::set_rate(std::size_t per_second) {
  if (std::exchange(rate_, per_second) == per_second) return;
  boost::asio::post(sockets_, [this, per_second] {
    limits_ = CallerLimits(per_second);
    server_.limit_callers(per_second * CallerLimits::kBurst.count());
  });
}

void Gateway::stop(std::function<void()> stopped) {
  submissions_.stop([this, stopped = std::move(stopped)] { server_.stop(stopped); });
}

void Gateway::publish() {
  const Time now = monotonic_time();
  const bool due = now >= next_batch_at_;
  const auto shown = [&] { return std::pair(bulletin_.end(), bulletin_.gaps()); };
  const auto before = shown();
  if (due) {
    next_batch_at_ = now + publishing::kPeriod;
    bulletin_.note_end();
    // An old ledger turns away the payments of newly funded senders.
    const bool has_blocks =
        !api_.health.settings.chain_ledger || api_.health.watch.ledger_age().is_recent(now);
    bulletin_.publish_gaps(now, has_blocks && relay_.ready(read_clocks()));
  }
  const bool has_more = bulletin_.work(now);
  const bool between_blocks = !api_.health.watch.half_applied();
  const bool surveying = between_blocks && !policy_.survey();
  if (between_blocks && !surveying && (due || pages_.empty())) turn_pages(now);
  alarm_.ring_by(has_more || surveying ? now : next_batch_at_);
  if (shown() != before) server_.resume_bodies();
}

void Gateway::turn_pages(Time now) {
  for (const NodeProgram::Page& each : api_.program.pages) {
    const boost::json::object fresh = boost::json::parse(each.write(policy_)).as_object();
    boost::json::object& shown = pages_[each.path];
    shown = std::exchange(drafts_.try_emplace(each.path, fresh).first->second, fresh);
    shown["minute"] = keeper_.agreed(read_clocks()).minute;
    shown["network"] = api_.health.config.network;
    shown["ledger"] = api_.health.settings.chain_ledger ? "chain" : "open";
    shown["prefix_bits"] = bulletin_.prefix_bits(now);
  }
}

HttpResponse Gateway::page(const std::string& path) const {
  const auto found = pages_.find(path);
  return found != pages_.end() ? HttpResponse::json(200, found->second)
                               : HttpResponse::problem(503, "queue-full", "The gateway has just started.");
}

HttpServer::Hooks Gateway::hooks() {
  const NodeConfig& config = api_.health.config;
  return {.prepare = std::bind_front(&Gateway::prepare, this),
          .headers = [headers = readable_by("*")](const HttpRequest&) { return headers; },
          .open =
              HttpServer::OpenToAnybody{
                  .trusted_proxies = config.trusted_proxies,
                  .connections_of_a_caller = config.public_api_rate * CallerLimits::kBurst.count(),
                  .beat =
                      [](const HttpRequest& request) {
                        return request.method == "POST" ? kBeatOfPayments : kBeatOfQuestions;
                      },
                  .answered =
                      [this](const NetAddress& caller, std::size_t bytes) {
                        limits_.charge(monotonic_time(), caller, bytes / kBytesOfARequest);
                      }},
          .submits = [](const HttpRequest& request) { return request.method == "POST"; }};
}

PreparedRequest Gateway::prepare(const HttpRequest& request) {
  if (request.forwarded && !request.trusted && !std::exchange(suspects_proxy_, true))
    warn_of_untrusted_proxy();
  const Duration wait =
      limits_.admit(monotonic_time(), request.caller, list_at(request.path) ? kRequestsInAList : 1);
  ++(wait == Duration{} ? served_ : limited_);
  return wait == Duration{} ? route(request) : tl::unexpected(over_the_limit(wait));
}

PreparedRequest Gateway::route(const HttpRequest& request) {
  const std::string_view path = request.path;
  const bool pays = path == "/v1/transactions";
  const auto list = list_at(path);
  const bool is_page = chain_page(api_.program, path) != nullptr;
  const bool is_account = path.substr(0, path.rfind('/')) == "/v1/accounts";
  const bool is_probe = path == "/readyz";
  const bool known = pays || is_probe || list || is_page || is_account;
  if (known && request.method == "OPTIONS") return tl::unexpected(preflight_answer());
  if (!known || (pays ? request.method != "POST" : request.method != "GET" && request.method != "HEAD"))
    return tl::unexpected(HttpResponse::problem(404, "not-found", "A gateway has no such request."));
  if (pays && draining_)
    return tl::unexpected(HttpResponse::problem(503, code(Refusal(Busy::kDraining)),
                                                "This gateway is about to stop. Use another."));
  static constexpr std::array<std::string_view, 2> kOfPayments{"replace", "min_height"};
  std::span<const std::string_view> parameters;
  if (pays) parameters = kOfPayments;
  if (list) parameters = PrefixQuery::parameters(*list);
  if (const auto problem = unusable_parameter(request, parameters))
    return tl::unexpected(problem->response());

  if (pays) return submissions_.prepare(request);
  if (is_probe)
    return [this](const HttpRequest&, const HttpReply& reply) { reply(api_.health.public_readiness()); };
  if (list) return search(request, *list);
  if (is_page) return [this](const HttpRequest& same, const HttpReply& reply) { reply(page(same.path)); };
  return [this](const HttpRequest& same, HttpReply reply) {
    api_.answers.account(same, std::move(reply), bulletin_.published_end());
  };
}

PreparedRequest Gateway::search(const HttpRequest& request, Bulletin::List list) {
  const auto query = PrefixQuery::parse(request, list);
  if (!query) return tl::unexpected(query.error().response());
  return
      [this, query = *query](const HttpRequest&, const HttpReply& reply) { reply(query.answer(bulletin_)); };
}

std::string Gateway::metrics(const Gateway* gateway) {
  const bool on = gateway != nullptr;
  Exposition out;
  out.add("gateway_requests_total", "Requests to the gateway, by whether their caller was within its limit.",
          "result",
          {{"served", on ? gateway->served_.load() : 0}, {"limited", on ? gateway->limited_.load() : 0}});
  out.add("gateway_submissions_total", "Payments that were sent to the gateway, by answer.", "answer",
          on ? gateway->submissions_.answers() : Exposition::Series{{"accepted", 0}, {"queue-full", 0}});
  return out.text();
}

}  // namespace larkspur
