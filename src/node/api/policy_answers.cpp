#include "node/api/policy_answers.hpp"

#include <boost/asio/post.hpp>

#include "node/service/logging.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

// Ten seconds of the designed peak. Choosing more would hold up the node for over a tenth of a second.
constexpr std::size_t kLargestBestBlock = std::size_t{32} << 20;

// A wall clock may be up to a minute slow before the chain's overrules it, but the next block goes by the
// chain's.
Now latest_time(const Relay& relay, Now wall) {
  const Now agreed = relay.agreed(wall);
  const Duration ahead = relay.clock(wall).wall_ahead.value_or(Duration{});
  if (ahead >= Duration{} || agreed.minute > wall.minute + 1) return agreed;
  return Now::at(wall.time, std::chrono::minutes(wall.minute) + std::chrono::seconds(wall.second) - ahead);
}

}  // namespace

HttpResponse page_response(const NodeProgram::Page& page, const Policy& policy) {
  return {.content_type = "application/json", .body = page.write(policy) + '\n'};
}

boost::json::object account_json(const NodeProgram& program, const Policy& policy, const Ledger& ledger,
                                 const Sender& key, const Unsettled& counted) {
  const auto& fields = program.account_fields.value();
  const PolicyData account = ledger.account(key);
  boost::json::object document{
      {"key", to_hex(key)}, {fields[0], account[0]}, {fields[1], account[1]}, {"height", ledger.height()}};
  if (const auto& names = program.pending_fields) {
    const PolicyData pending = policy.pending_account(key, counted);
    document.insert({{(*names)[0], pending[0]}, {(*names)[1], pending[1]}});
  }
  return document;
}

const NodeProgram::Page* chain_page(const NodeProgram& program, std::string_view path) {
  const auto found = std::ranges::find(program.pages, path, &NodeProgram::Page::path);
  return found != program.pages.end() ? &*found : nullptr;
}

void PolicyAnswers::follow_clock() {
  const Now wall = read_clocks();
  parts_.relay.follow_clock(wall);
  parts_.relay.policy().set_time(parts_.relay.agreed(wall));
}

void PolicyAnswers::when_current(HttpReply reply, std::function<HttpResponse()> answer) {
  parts_.intake.between_steps([this, reply = std::move(reply), answer = std::move(answer)] {
    if (parts_.watch.half_applied())
      return reply(HttpResponse::problem(503, "disk-failed", "The disk failed."));
    // This may run outside its connection's turn, so the server would not catch what the chain throws.
    try {
      follow_clock();
      if (parts_.relay.policy().survey()) return reply(answer());
    } catch (const std::exception& error) {
      log_exception("a question to the policy", error);
      return reply(HttpResponse::problem(503, "queue-full", "The node failed to answer."));
    }
    boost::asio::post(parts_.io, [this, reply, answer] { when_current(reply, answer); });
  });
}

void PolicyAnswers::account(const HttpRequest& request, HttpReply reply,
                            std::optional<Position> published_end) {
  if (!parts_.program.account_fields)
    return reply(HttpResponse::problem(404, "not-found", "This chain has no accounts."));
  const auto named = TxId::parse(request.path.substr(request.path.rfind('/') + 1));
  if (!named) return reply(HttpResponse::bad_field("key", "must be 64 hex digits"));
  const auto answer = [this, key = named->bytes, published_end] {
    const Unsettled counted = published_end ? Unsettled{.before = *published_end}
                                            : Unsettled{.in_flight = parts_.keeper.in_flight(key)};
    boost::json::object document =
        account_json(parts_.program, parts_.relay.policy(), parts_.store.ledger(), key, counted);
    // The status may be from another moment, or from another node behind a proxy.
    if (parts_.settings.chain_ledger) document["watching"] = parts_.watch.watching(read_clocks());
    // An embedder's own fields of these names stay as they were.
    if (parts_.settings.chain_ledger && !published_end)
      document.emplace("current", parts_.watch.ledger_age().is_recent(read_clocks().time));
    if (!published_end) document.emplace("run", parts_.run);
    return HttpResponse::json(200, document);
  };
  if (!parts_.store.has_accounts_on_disk()) return when_current(std::move(reply), answer);
  // It is fetched even if a payment has brought it to memory, or the time of the answer would show whose
  // stems have passed.
  parts_.store.fetch_accounts(
      {named->bytes}, /*for_stranger=*/published_end.has_value(),
      [this, &io = parts_.io, reply = std::move(reply), answer]() mutable {
        boost::asio::post(io, [this, reply = std::move(reply), answer] { when_current(reply, answer); });
      });
}

void PolicyAnswers::page(const NodeProgram::Page& page, HttpReply reply) {
  when_current(std::move(reply), [this, &page] { return page_response(page, parts_.relay.policy()); });
}

void PolicyAnswers::best(const HttpRequest& request, BodyLists& lists, HttpReply reply) {
  if (parts_.settings.block_bytes > 0) {
    return reply(HttpResponse::problem(
        409, "use-draft", "A maker's blocks must keep its pledges, so use POST /v1/chain/draft."));
  }
  const auto shown = FeedQuery::parse(request);
  if (!shown) return reply(shown.error().response());
  const auto bytes = parse_decimal<std::size_t>(request.parameter("max_bytes").value_or(""));
  if (!bytes) return reply(HttpResponse::bad_field("max_bytes", "must be given, as a whole number"));
  when_current(std::move(reply), [this, &lists, bytes = *bytes, hex = shown->hex, terms = shown->terms] {
    if (auto refusal = lists.refusal()) return std::move(*refusal);
    auto block = parts_.relay.policy().best_at(std::min(bytes, kLargestBestBlock),
                                               latest_time(parts_.relay, read_clocks()));
    if (!block) return HttpResponse::problem(404, "not-found", "This chain does not rank its transactions.");
    return lists.entries(std::move(*block), parts_.store.ledger().height(), {.hex = hex, .terms = terms});
  });
}

}  // namespace larkspur
