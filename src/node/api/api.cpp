#include "node/api/api.hpp"

#include <fmt/format.h>

#include "node/api/event_feed.hpp"
#include "node/api/transaction_state.hpp"

namespace larkspur {
namespace {

constexpr std::string_view kOneTransaction = "/v1/transactions/";
constexpr std::string_view kOneAccount = "/v1/accounts/";
constexpr std::string_view kBlocks = "/v1/chain/blocks";

HttpResponse only(std::string_view method) {
  auto refusal = HttpResponse::problem(405, "method-not-allowed", fmt::format("Use {} here.", method));
  refusal.headers = fmt::format("Allow: {}\r\n", method);
  return refusal;
}

HttpResponse account_state(std::string_view text, const std::array<std::string, 2>& fields,
                           const Ledger& ledger) {
  const auto key = TxId::parse(text);
  if (!key) return HttpResponse::problem(400, "bad-request", "A key is 64 hex digits.");
  const PolicyData account = ledger.account(key->bytes);
  return HttpResponse::json(
      200,
      {{"key", key->hex()}, {fields[0], account[0]}, {fields[1], account[1]}, {"height", ledger.height()}});
}

}  // namespace

BodyAllowance Api::allow_body(const HttpRequest& head) const {
  if (head.path != kBlocks) return 0;
  if (auto refusal = check_access(head, chain_token)) return tl::unexpected(std::move(*refusal));
  return BlockIntake::kLargestBody;
}

void Api::handle(const HttpRequest& request, HttpReply reply) {
  const std::string_view path = request.path;
  if (auto refusal = check_access(request, path == kBlocks ? chain_token : token))
    return reply(std::move(*refusal));
  if (path == kBlocks)
    return request.method == "POST" ? blocks.post(request, std::move(reply)) : reply(only("POST"));
  if (path == "/v1/transactions") {
    return request.method == "POST" ? submissions.submit(request, std::move(reply)) : reply(only("POST"));
  }
  const auto get = [&](const auto& answer) { reply(request.method == "GET" ? answer() : only("GET")); };
  if (path.starts_with(kOneTransaction)) {
    return get([&] {
      return transaction_state(path.substr(kOneTransaction.size()), relay, store,
                               health.settings.chain_ledger);
    });
  }
  if (path.starts_with(kOneAccount) && program.account_fields) {
    return get([&] {
      return account_state(path.substr(kOneAccount.size()), *program.account_fields, store.ledger());
    });
  }
  if (path == "/v1/pool") return get([&] { return feed.answer(request, readers); });
  if (path == "/v1/events") return get([&] { return shop_events(request, store, readers); });
  if (path == "/v1/status") return get([&] { return health.status(); });
  if (path == "/v1/peers") return get([&] { return health.peers(); });
  if (path == "/metrics") return get([&] { return health.metrics(); });
  if (path == "/openapi.json" && !program.openapi.empty()) {
    return get([&] { return HttpResponse{.content_type = "application/json", .body = program.openapi}; });
  }
  reply(HttpResponse::problem(404, "not-found", "There is nothing at this path."));
}

}  // namespace larkspur
