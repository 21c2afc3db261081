#include "node/api/batches.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/json/monotonic_resource.hpp>

#include "node/http/request_json.hpp"
#include "node/service/logging.hpp"

namespace larkspur {
namespace {

constexpr Duration kBatchTurn = std::chrono::milliseconds(5);
// Each transaction that waits has held up the reading of a later batch, and will hold up its answer. That
// batch gives up sooner by this much.
constexpr Duration kDelayPerTransaction = std::chrono::microseconds(15);
// What one takes of a busy node's deciding thread.
constexpr Duration kTimeToTake = std::chrono::microseconds(50);

// If it could not be read, what the chain threw, or nothing if it is not hex.
using Listed = tl::expected<RawTx, std::optional<std::runtime_error>>;
using Transactions = std::vector<Listed>;

Listed read_listed(const Chain& chain, const boost::json::value& item) {
  try {
    auto bytes = item.is_string() ? from_hex(item.get_string()) : std::nullopt;
    return bytes ? Listed(RawTx(chain, std::move(*bytes))) : Listed(tl::unexpect, std::nullopt);
  } catch (const std::exception& error) {
    return Listed(tl::unexpect, std::runtime_error(error.what()));
  }
}

tl::expected<Transactions, HttpResponse> parse_batch(const Chain& chain, std::string_view body) {
  boost::json::monotonic_resource memory;
  auto list = parse_list(body, "transactions", Batches::kMostTransactions, &memory);
  if (!list) return tl::unexpected(std::move(list.error()));
  Transactions transactions;
  for (const boost::json::value& item : *list) transactions.push_back(read_listed(chain, item));
  return transactions;
}

HttpResponse unreadable(std::size_t index, const std::optional<std::runtime_error>& thrown) {
  if (thrown) {
    log_exception("a transaction in a batch", *thrown);
    return HttpResponse::problem(503, "queue-full", "The node failed to read this one.");
  }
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
  SubmissionQuery query;
  std::size_t ahead = 0;  // unanswered transactions when it came
  HttpReply reply;
  Time arrived;
  std::vector<std::string> results = std::vector<std::string>(transactions.size());  // as JSON
  std::size_t begun = 0;
  std::size_t answered = 0;

  // The last answer ends the batch's life.
  void answer(std::size_t index, HttpResponse response) {
    results[index] = std::move(response.body);
    if (++answered == results.size()) std::exchange(reply, {})(batch_results(results));
  }
};

Batches::Batches(boost::asio::io_context& io, const Chain& chain, Submissions& submissions,
                 WorkerPool& workers)
    : io_(io),
      chain_(chain),
      submissions_(submissions),
      queue_alarm_(io, [this] { wake(); }),
      parts_(workers, WorkerPool::Party::kWallets, Submissions::kMostBytesBeingChecked, [this] { wake(); }) {}

PreparedRequest Batches::prepare(const HttpRequest& request) {
  if (!limit_.admits(unanswered_))
    return tl::unexpected(
        HttpResponse::problem(503, "queue-full", "Too many batches are waiting. Send it again."));
  const auto query = SubmissionQuery::parse(request);
  if (!query) return tl::unexpected(query.error().response());
  auto transactions = parse_batch(chain_, request.take_body());
  if (!transactions) return tl::unexpected(std::move(transactions.error()));
  if (transactions->empty()) return tl::unexpected(batch_results({}));
  const std::size_t ahead = unanswered_.fetch_add(transactions->size());
  return [this, batch = std::make_shared<Batch>(Batch{std::move(*transactions), *query, ahead})](
             const HttpRequest&, HttpReply reply) { enqueue(batch, std::move(reply)); };
}

void Batches::enqueue(std::shared_ptr<Batch> batch, HttpReply reply) {
  batch->reply = [this, place = open_.insert(open_.end(), batch),
                  reply = std::move(reply)](HttpResponse response) {
    unanswered_ -= (*place)->results.size();
    open_.erase(place);
    reply(std::move(response));
  };
  batch->arrived = submissions_.arrive() - kDelayPerTransaction * static_cast<std::int64_t>(batch->ahead);
  queue_.push_back(std::move(batch));
  wake();
}

void Batches::wake() {
  if (!std::exchange(turn_posted_, true)) boost::asio::post(io_, [this] { take_turn(); });
}

// What piles up during a hold must still be taken within its second, so that time counts as held.
Time Batches::held_since() const {
  const Batch& first = *queue_.front();
  return first.arrived - kTimeToTake * static_cast<std::int64_t>(unanswered_ - first.results.size());
}

void Batches::take_turn() {
  turn_posted_ = false;
  for (const Time end = monotonic_time() + kBatchTurn; monotonic_time() < end;) {
    const bool begins = !queue_.empty() && submissions_.may_begin(held_since(), parts_, queue_alarm_);
    if (begins) check_next_part();
    auto part = parts_.pop();
    if (!begins && !part) return;
    if (part) submissions_.submit(std::move(*part));
  }
  wake();
}

void Batches::check_next_part() {
  const std::shared_ptr<Batch> batch = queue_.front();
  const std::size_t end = std::min(batch->begun + WorkerPool::kJobSize, batch->transactions.size());
  if (end == batch->transactions.size()) queue_.pop_front();
  Part part;
  part.reserve(end - batch->begun);
  for (std::size_t& index = batch->begun; index < end; ++index) {
    Listed& listed = batch->transactions[index];
    // So small that it needs no memory of its own.
    const auto reply = [open = batch.get(), index](HttpResponse answer) {
      open->answer(index, std::move(answer));
    };
    listed ? part.push_back({std::move(*listed), batch->arrived, reply, batch->query})
           : batch->answer(index, unreadable(index, listed.error()));
  }
  const std::size_t size = part.size();
  submissions_.check(std::move(part), parts_) ? limit_.served(size) : limit_.too_long(batch->ahead);
}

}  // namespace larkspur
