#include "node/api/batches.hpp"

#include <fmt/format.h>

#include <boost/asio/post.hpp>
#include <boost/json/parse.hpp>

namespace larkspur {
namespace {

constexpr Duration kBatchTurn = std::chrono::milliseconds(5);

// One that is not hex becomes nothing.
using Transactions = std::vector<std::optional<Bytes>>;

tl::expected<Transactions, HttpResponse> parse_batch(std::string_view body) {
  boost::system::error_code error;
  const boost::json::value document = boost::json::parse(body, error);
  const boost::json::value* list = error ? nullptr : document.find_pointer("/transactions", error);
  if (list == nullptr || !list->is_array()) {
    return tl::unexpected(HttpResponse::bad_field("transactions", "must be a list, in a JSON object"));
  }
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
  Time arrived = monotonic_time();
  std::vector<std::string> results = std::vector<std::string>(transactions.size());  // as JSON
  std::size_t submitted = 0;
  std::size_t answered = 0;

  void answer(std::size_t index, HttpResponse response) {
    results[index] = std::move(response.body);
    if (++answered == results.size()) reply(batch_results(results));
  }
};

void Batches::submit(const HttpRequest& request, HttpReply reply) {
  auto transactions = parse_batch(request.body);
  if (!transactions) return reply(std::move(transactions.error()));
  if (transactions->empty()) return reply(batch_results({}));
  queue_.push_back(std::make_shared<Batch>(Batch{std::move(*transactions), std::move(reply)}));
  if (queue_.size() == 1) take_turn();
}

void Batches::take_turn() {
  for (const Time end = monotonic_time() + kBatchTurn; !queue_.empty();) {
    if (monotonic_time() > end) return boost::asio::post(io_, [this] { take_turn(); });
    const std::shared_ptr<Batch> batch = queue_.front();
    const std::size_t index = batch->submitted++;
    if (batch->submitted == batch->transactions.size()) queue_.pop_front();
    if (auto& bytes = batch->transactions[index]) {
      submissions_.submit(std::move(*bytes), batch->arrived, std::bind_front(&Batch::answer, batch, index));
    } else {
      batch->answer(index, not_hex(index));
    }
  }
}

}  // namespace larkspur
