#include "node/api/api.hpp"

#include <fmt/format.h>

#include "node/api/transaction_state.hpp"
#include "node/service/logging.hpp"

namespace larkspur {
namespace {

constexpr std::string_view kSubmission = "/v1/transactions";
constexpr std::string_view kBatch = "/v1/transactions/batch";
constexpr std::string_view kLookup = "/v1/transactions/lookup";
constexpr std::string_view kSteps = "/v1/chain";
constexpr std::string_view kSnapshot = "/v1/chain/snapshot";

// It is for the chain's software, which has a token of its own.
bool is_the_chains(const HttpRequest& request) { return request.path.starts_with(kSteps); }

bool gives_step(const HttpRequest& request) {
  return request.path == (request.method == "PUT" ? kSnapshot : kSteps) &&
         (request.method == "PUT" || request.method == "POST");
}

struct Route {
  std::string_view path;  // a star stands for a name
  std::vector<std::string_view> parameters;
  // `post` is a part of `Api::prepare`, and may go with one of the other two.
  HttpResponse (*get)(Api&, const HttpRequest&) = nullptr;
  PreparedRequest (*post)(Api&, const HttpRequest&) = nullptr;
  void (*get_later)(Api&, const HttpRequest&, HttpReply) = nullptr;
  std::string_view posted_by = "POST";

  bool is_read() const { return get != nullptr || get_later != nullptr; }
  std::string methods() const {
    return post == nullptr ? "GET, HEAD" : fmt::format("{}{}", posted_by, is_read() ? ", GET, HEAD" : "");
  }
  bool matches(std::string_view asked) const {
    const std::size_t star = path.find('*');
    if (star == std::string_view::npos || !asked.starts_with(path.substr(0, star))) return path == asked;
    return asked.substr(std::min(asked.find('/', star), asked.size())) == path.substr(star + 1);
  }
};

std::string_view last_segment(std::string_view path) { return path.substr(path.rfind('/') + 1); }

HttpResponse nothing_here() {
  return HttpResponse::problem(404, "not-found", "There is nothing at this path.");
}

// For a request that is not made with one of `methods`.
HttpResponse list_methods(const HttpRequest& request, std::string_view methods) {
  auto response =
      request.method == "OPTIONS"
          ? HttpResponse{.status = 204}
          : HttpResponse::problem(405, "method-not-allowed",
                                  fmt::format("Use {} here.", methods.substr(0, methods.find(','))));
  response.headers = fmt::format("Allow: {}, OPTIONS\r\n", methods);
  return response;
}

void account_state(Api& api, const HttpRequest& request, HttpReply reply) {
  api.answers.account(request, std::move(reply));
}

void best_block(Api& api, const HttpRequest& request, HttpReply reply) {
  api.answers.best(request, api.lists, std::move(reply));
}

void page_of_the_chain(Api& api, const HttpRequest& request, HttpReply reply) {
  api.answers.page(*chain_page(api.program, request.path), std::move(reply));
}

HttpResponse state_now(Api& api, std::string_view id) {
  api.answers.follow_clock();
  return transaction_state(id, api.keeper, api.store, api.health.relay, api.health.traces,
                           api.health.settings.chain_ledger ? &api.health.watch : nullptr,
                           api.health.is_ledger_current().value_or(true));
}

// The ledger is asked by sender and conflict key. So an id that only a fork's blocks have must wait for them.
void one_transaction(Api& api, const HttpRequest& request, HttpReply reply) {
  std::string id(last_segment(request.path));
  if (HttpResponse response = state_now(api, id); response.status != 404 || !api.chain.is_forking())
    return reply(std::move(response));
  api.chain.between_steps(
      [&api, id = std::move(id), reply = std::move(reply)] { reply(state_now(api, id)); });
}

void pool_entries(Api& api, const HttpRequest& request, HttpReply reply) {
  if (!api.chain.is_forking()) return reply(api.feed.answer(request, api.readers));
  api.chain.between_steps([&api, reply = std::move(reply), parameters = request.parameters,
                           accept = request.accept, cursor = std::string(request.last_event_id)] {
    reply(
        api.feed.answer({.parameters = parameters, .accept = accept, .last_event_id = cursor}, api.readers));
  });
}

HttpResponse description(Api& api, const HttpRequest& /*request*/) {
  if (api.program.openapi.empty()) return nothing_here();
  return {.content_type = "application/json", .body = api.program.openapi};
}

HttpResponse all_metrics(Api& api, const HttpRequest& /*request*/) {
  HttpResponse response = api.health.metrics();
  response.body += api.more_metrics();
  return response;
}

PreparedRequest prepare_drain(Api& api, const HttpRequest& /*request*/) {
  return [&api](const HttpRequest&, HttpReply reply) { api.drain->ask(std::move(reply)); };
}

template <auto kAnswer>
HttpResponse from_health(Api& api, const HttpRequest& /*request*/) {
  return (api.health.*kAnswer)();
}

// The first that matches is taken.
const std::vector<Route>& routes() {
  using Request = const HttpRequest&;
  static const std::vector<Route> kRoutes{
      {.path = kSubmission,
       .parameters = {"replace", "min_height", "run"},
       .post = [](Api& api, Request request) { return api.submissions.prepare(request); }},
      {.path = kBatch,
       .parameters = {"replace", "min_height", "run"},
       .post = [](Api& api, Request request) { return api.batches.prepare(request); }},
      {.path = kLookup, .post = [](Api& api, Request request) { return api.lists.prepare_lookup(request); }},
      {.path = kSteps,
       .post = [](Api& api, Request request) { return api.chain.prepare_step(request); },
       .get_later = [](Api& api, Request, HttpReply reply) { api.chain.read(std::move(reply)); }},
      {.path = kSnapshot,
       .post = [](Api& api, Request request) { return api.chain.prepare_snapshot(request); },
       .posted_by = "PUT"},
      {.path = "/v1/chain/draft",
       .parameters = {"hex", "terms"},
       .post = [](Api& api, Request request) { return api.drafts->prepare(request); }},
      {.path = "/v1/transactions/*", .get_later = one_transaction},
      {.path = "/v1/accounts/*", .get_later = account_state},
      {.path = "/v1/pool",
       .parameters = {"after", "limit", "payee", "hex", "terms", "settled", "epoch"},
       .get_later = pool_entries},
      {.path = "/v1/pool/best", .parameters = {"max_bytes", "hex", "terms"}, .get_later = best_block},
      {.path = "/v1/pool/changes",
       .parameters = {"after", "limit", "hex", "terms"},
       .get = [](Api& api, Request request) { return api.changes.answer(request, api.readers); }},
      {.path = "/v1/events",
       .parameters = {"payee", "after", "limit"},
       .get = [](Api& api, Request request) { return shop_events(request, api.event_sources()); }},
      {.path = "/v1/watches/*",
       .post = [](Api& api, Request request) { return api.watches.prepare_end(request); },
       .posted_by = "DELETE"},
      {.path = "/v1/watches/*/keys",
       .post = [](Api& api, Request request) { return api.watches.prepare_change(request); }},
      {.path = "/v1/watches/*/events",
       .parameters = {"after", "from_height", "limit"},
       .get = [](Api& api, Request request) { return watch_events(request, api.event_sources()); }},
      {.path = "/v1/drain", .post = prepare_drain},
      {.path = "/v1/status", .get = from_health<&Health::status>},
      {.path = "/v1/peers", .get = from_health<&Health::peers>},
      {.path = "/readyz",
       .parameters = {"watching"},
       .get = [](Api& api, Request request) { return api.health.readiness(request); }},
      {.path = "/livez", .get = from_health<&Health::liveness>},
      {.path = "/metrics", .get = all_metrics},
      {.path = "/openapi.json", .get = description},
  };
  return kRoutes;
}

const Route* find_route(const Api& api, std::string_view path) {
  static const Route kPage{.get_later = page_of_the_chain};
  const auto found = std::ranges::find_if(routes(), [&](const Route& it) { return it.matches(path); });
  if (found != routes().end()) return &*found;
  return chain_page(api.program, path) != nullptr ? &kPage : nullptr;
}

PreparedRequest route(Api& api, const HttpRequest& request) {
  const Route* found = find_route(api, request.path);
  if (request.path == "*")
    return tl::unexpected(request.method == "OPTIONS" ? HttpResponse{.status = 204} : nothing_here());
  if (found == nullptr) return tl::unexpected(nothing_here());
  const bool reads = request.method == "GET" || request.method == "HEAD";
  if (reads ? !found->is_read() : found->post == nullptr || request.method != found->posted_by)
    return tl::unexpected(list_methods(request, found->methods()));
  if (const auto problem = unusable_parameter(request, found->parameters))
    return tl::unexpected(problem->response());
  if (const std::string& run = api.submissions.run(); request.parameter("run").value_or(run) != run)
    return tl::unexpected(HttpResponse::problem(
        400, "bad-request", "`run` names another node, or this one before a restart. Send it again without.",
        {{"field", "run"}, {"run", run}}));
  if (reads && !request.body.empty())
    return tl::unexpected(HttpResponse::bad_field("body", "has no meaning here, so use query parameters"));
  if (!reads) return found->post(api, request);
  return [&api, &chosen = *found](const HttpRequest& same, HttpReply reply) {
    chosen.get ? reply(chosen.get(api, same)) : chosen.get_later(api, same, std::move(reply));
  };
}

bool is_probe(const HttpRequest& request) { return request.path == "/livez" || request.path == "/readyz"; }

void warn_of_proxy(const Token& token) {
  log_event(
      spdlog::level::warn, "api-maybe-proxied", {},
      fmt::format("a request came as proxies pass them on, with no token. Unless the proxy checks its users, "
                  "anybody who reaches it can see which payments are this node's own. Make it send "
                  "a Forwarded header, and the node will demand {}",
                  token.file));
}

}  // namespace

std::optional<HttpResponse> Api::refusal(const HttpRequest& request) const {
  if (is_the_chains(request)) return check_access(request, chain_token);
  auto refused = check_access(request, token, health.config.allowed_origins);
  if (refused && refused->status == 401 && is_probe(request)) refused.reset();
  return refused;
}

BodyAllowance Api::allow_body(const HttpRequest& head) const {
  const bool is_watch = head.path.starts_with(Watches::kPath);
  if (!gives_step(head) && head.path != kBatch && head.path != kLookup && !is_watch) return BodyLimits{};
  if (auto refused = refusal(head)) return tl::unexpected(std::move(*refused));
  if (is_watch) return Watches::kBodies;
  if (head.path == kSnapshot) return BodyLimits{.streams = true};
  if (gives_step(head)) return BodyLimits{ChainIntake::kLargestStep, ChainIntake::kAllBodies};
  if (head.path == kLookup) return BodyLists::kLookupBodies;
  return BodyLimits{Batches::largest_body(store.chain()), Batches::kAllBodies};
}

std::string Api::headers_for(const HttpRequest& head) const {
  return !is_the_chains(head) && is_from(head, health.config.allowed_origins) ? readable_by(head.origin) : "";
}

PreparedRequest Api::prepare(const HttpRequest& request) {
  if (request.method == "OPTIONS" && !headers_for(request).empty()) return tl::unexpected(preflight_answer());
  if (auto refused = refusal(request)) return tl::unexpected(std::move(*refused));
  // Only on a test network. A bare `proxy_pass` of nginx adds no header, but little else speaks HTTP/1.0.
  if (request.is_http_1_0 && token && !is_the_chains(request) && !is_probe(request) &&
      !bears(request, *token) && !std::exchange(suspects_proxy, true))
    warn_of_proxy(*token);
  return route(*this, request);
}

std::function<void()> Api::after_unhandled(const HttpRequest& head) const {
  if (!gives_step(head) || refusal(head)) return {};
  return [&intake = chain] { intake.step_missed(); };
}

HttpServer::Hooks Api::hooks() {
  return {.prepare = std::bind_front(&Api::prepare, this),
          .gate = std::bind_front(&Api::allow_body, this),
          .headers = std::bind_front(&Api::headers_for, this),
          .unhandled = std::bind_front(&Api::after_unhandled, this),
          .submits = [this](const HttpRequest& request) {
            return request.method == "POST" && (request.path == kSubmission || request.path == kBatch) &&
                   !refusal(request);
          }};
}

}  // namespace larkspur
