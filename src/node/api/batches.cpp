#include "node/api/batches.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>

#include "node/http/request_json.hpp"
#include "node/service/logging.hpp"

namespace larkspur {
namespace {

constexpr Duration kBatchTurn = std::chrono::milliseconds(5);
// Each transaction that waits has held up the reading of a later batch, and will hold up its answer. That
// batch gives up sooner by this much.
constexpr Duration kDelayPerTransaction = std::chrono::microseconds(15);
// Enough to keep the workers busy while the event loop does other things.
constexpr std::size_t kMostBytesBeingChecked = 512 << 10;

// One that is not hex becomes nothing.
using Transactions = std::vector<std::optional<Bytes>>;

tl::expected<Transactions, HttpResponse> parse_batch(std::string_view body) {
  const auto members = parse_object(body, "transactions");
  if (!members) return tl::unexpected(members.error().response());
  if (const auto unknown = unknown_member(*members, {"transactions"}))
    return tl::unexpected(unknown->response());
  const boost::json::value* list = members->if_contains("transactions");
  if (list == nullptr || !list->is_array())
    return tl::unexpected(HttpResponse::bad_field("transactions", "must be a list"));
  if (list->get_array().size() > Batches::kMostTransactions) {
    return tl::unexpected(HttpResponse::problem(
        413, "too-large", fmt::format("`transactions` may list at most {}.", Batches::kMostTransactions),
        {{"field", "transactions"}}));
  }
  Transactions transactions;
  for (const boost::json::value& item : list->get_array())
    transactions.push_back(item.is_string() ? from_hex(item.get_string()) : std::nullopt);
  return transactions;
}

HttpResponse not_hex(std::size_t index) {
  const std::string field = fmt::format("transactions[{}]", index);
  return HttpResponse::problem(422, "malformed", fmt::format("`{}` must be a string of hex digits.", field),
                               {{"field", field}});
}

HttpResponse batch_results(const std::vector<std::string>& results) {
  return {.content_type = "application/json",
          .body = fmt::format("{{\"results\":[{}]}}\n", fmt::join(results, ","))};
}

}  // namespace

struct Batches::Batch {
  Transactions transactions;
  HttpReply reply;
  Time arrived;
  std::vector<std::string> results = std::vector<std::string>(transactions.size());  // as JSON
  std::size_t begun = 0;
  std::size_t answered = 0;

  void answer(std::size_t index, HttpResponse response) {
    results[index] = std::move(response.body);
    if (++answered == results.size()) reply(batch_results(results));
  }
};

Batches::Batches(boost::asio::io_context& io, const Chain& chain, Submissions& submissions,
                 WorkerPool& workers)
    : io_(io),
      chain_(chain),
      submissions_(submissions),
      parts_(workers, WorkerPool::Party::kWallets, kMostBytesBeingChecked, [this] { wake(); }) {}

void Batches::submit(const HttpRequest& request, HttpReply reply) {
  if (unanswered_ >= kMostUnanswered)
    return reply(HttpResponse::problem(503, "queue-full", "Too many batches are waiting. Send it again."));
  auto transactions = parse_batch(request.body);
  if (!transactions) return reply(std::move(transactions.error()));
  if (transactions->empty()) return reply(batch_results({}));
  const std::size_t count = transactions->size();
  unanswered_ += count;
  auto answer = [this, count, reply = std::move(reply)](HttpResponse response) {
    unanswered_ -= count;
    reply(std::move(response));
  };
  const Time arrived =
      submissions_.arrive() - kDelayPerTransaction * static_cast<std::int64_t>(unanswered_ - count);
  queue_.push_back(std::make_shared<Batch>(Batch{std::move(*transactions), std::move(answer), arrived}));
  wake();
}

void Batches::wake() {
  if (!std::exchange(turn_posted_, true)) boost::asio::post(io_, [this] { take_turn(); });
}

void Batches::take_turn() {
  turn_posted_ = false;
  for (const Time end = monotonic_time() + kBatchTurn; monotonic_time() < end;) {
    const bool begins = !queue_.empty() && parts_.has_room();
    if (begins) check_next_part();
    const auto part = parts_.pop();
    if (part) submit(*part);
    if (!begins && !part) return;
  }
  wake();
}

void Batches::check_next_part() {
  const std::shared_ptr<Batch> batch = queue_.front();
  Part part{batch, batch->begun};
  batch->begun = std::min(batch->begun + WorkerPool::kJobSize, batch->transactions.size());
  if (batch->begun == batch->transactions.size()) queue_.pop_front();
  std::size_t bytes = 0;
  std::vector<RawTx> to_check;
  for (std::size_t index = part.first; index < batch->begun; ++index) {
    std::optional<RawTx>& raw = part.transactions.emplace_back();
    try {
      if (auto& given = batch->transactions[index]) raw.emplace(chain_, std::move(*given));
      if (!raw) batch->answer(index, not_hex(index));
    } catch (const std::exception& error) {  // this is no connection's turn, so the server would not catch it
      log_exception("a transaction in a batch", error);
      batch->answer(index, HttpResponse::problem(503, "queue-full", "The node failed to read this one."));
    }
    bytes += kMemoryPerTransaction + (raw ? raw->size() : 0);
    if (raw && submissions_.worth_checking(*raw, batch->arrived)) to_check.push_back(*raw);
  }
  parts_.push(std::move(part), bytes, std::move(to_check));
}

void Batches::submit(const Part& part) {
  for (std::size_t index = part.first; const std::optional<RawTx>& raw : part.transactions) {
    if (raw)
      submissions_.submit(*raw, part.batch->arrived, std::bind_front(&Batch::answer, part.batch, index));
    ++index;
  }
}

}  // namespace larkspur
