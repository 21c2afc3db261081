#include "node/http/answerer.hpp"

#include <boost/asio/post.hpp>

#include "node/service/logging.hpp"

namespace larkspur {
namespace {

constexpr Duration kProducingShare = std::chrono::milliseconds(2);
constexpr Duration kAskSourcesAgain = std::chrono::seconds(1);

}  // namespace

Answerer::Answerer(boost::asio::io_context& io, Mailbox& to_sockets)
    : io_(io), to_sockets_(to_sockets), retry_alarm_(io, [this] { resume_bodies(); }) {}

void Answerer::note_exception(const std::exception& error) {
  ++exceptions_;
  log_exception("a request to the API", error);
}

void Answerer::guarded(const Exchange& exchange, const auto& step) {
  try {
    step();
  } catch (const std::exception& error) {
    note_exception(error);
    abandon(*exchange);
    tell(exchange, HttpExchange::Outcome::kException);
  }
}

void Answerer::handle(const Exchange& exchange) {
  guarded(exchange, [&] {
    std::exchange(exchange->handler, {})(exchange->request,
                                         std::bind_front(&Answerer::respond, this, exchange));
  });
}

void Answerer::abandon(HttpExchange& exchange) {
  exchange.abandoned = true;
  exchange.source.reset();
}

void Answerer::respond(const Exchange& exchange, HttpResponse response) {
  if (exchange->abandoned) return;
  exchange->source = std::move(response.source);
  exchange->response = std::move(response);
  tell(exchange, exchange->source ? HttpExchange::Outcome::kHead : HttpExchange::Outcome::kWhole);
}

void Answerer::tell(Exchange exchange, HttpExchange::Outcome outcome) {
  const auto on_arrival = [outcome](const Exchange& sent) {
    // A copy, since the call may end the exchange.
    if (const auto answered = sent->answered) answered(outcome);
  };
  to_sockets_.send(on_arrival, std::move(exchange));
}

void Answerer::resume_bodies() {
  ++news_;
  for (Exchange& exchange : std::exchange(waiting_for_news_, {})) want_piece(std::move(exchange));
}

void Answerer::want_piece(Exchange exchange) {
  if (exchange->has_seen_news == news_) {
    waiting_for_news_.push_back(std::move(exchange));
    return retry_alarm_.ring_by(monotonic_time() + kAskSourcesAgain);
  }
  wanting_piece_.push_back(std::move(exchange));
  if (!std::exchange(producing_, true)) boost::asio::post(io_, [this] { produce_pieces(); });
}

void Answerer::produce_pieces() {
  const Time limit = monotonic_time() + kProducingShare;
  while (!wanting_piece_.empty()) {
    if (monotonic_time() > limit) return boost::asio::post(io_, [this] { produce_pieces(); });
    const Exchange exchange = std::move(wanting_piece_.front());
    wanting_piece_.pop_front();
    if (exchange->source) guarded(exchange, [&] { produce_piece(exchange); });
  }
  producing_ = false;
}

void Answerer::produce_piece(const Exchange& exchange) {
  using enum BodySource::Next;
  std::string piece;
  const BodySource::Next next = exchange->source->produce(piece);
  if (next == kRefused) return respond(exchange, exchange->source->refusal());
  if (next == kDone) exchange->source.reset();
  exchange->has_seen_news = next == kLater ? std::optional(news_) : std::nullopt;
  if (piece.empty() && next != kDone) return want_piece(exchange);
  exchange->response.body = std::move(piece);
  tell(exchange, next == kDone ? HttpExchange::Outcome::kLastPiece : HttpExchange::Outcome::kPiece);
}

}  // namespace larkspur
