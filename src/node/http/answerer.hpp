// The half of `HttpServer` that runs on the node's event loop. It calls the handlers, and keeps their
// `BodySource`s, so neither ever meets another thread.
//
// Long bodies are pulled, in rotation and for 2 ms a turn. So a slow reader costs one piece, and a fast one
// can't hog the loop. A body that has nothing new does not wake the sockets' thread.
#pragma once

#include "node/http/http.hpp"
#include "node/http/mailbox.hpp"

namespace larkspur {

// One request and its answer, shared by the two threads.
struct HttpExchange {
  enum class Outcome : std::uint8_t {
    kWhole,  // `response` is all of it
    kHead,   // pieces follow, each when it is asked for
    kPiece,  // these two are in `response.body`
    kLastPiece,
    kException,
  };

  // These belong to whichever thread was last sent the exchange.
  HttpRequest request;
  HttpHandler handler;
  HttpResponse response;

  std::function<void(Outcome)> answered;  // the sockets' alone; none once the connection has lost interest

  std::unique_ptr<BodySource> source;          // the rest is the answerer's alone
  std::optional<std::uint64_t> has_seen_news;  // if the source said `kLater`
  bool abandoned = false;
};

class Answerer {
 public:
  using Exchange = Mailbox::Exchange;

  Answerer(boost::asio::io_context& io, Mailbox& to_sockets);

  void handle(const Exchange& exchange);
  void want_piece(Exchange exchange);
  // Nobody will take its answer.
  static void abandon(HttpExchange& exchange);
  // There may be more for the bodies that said `kLater`.
  void resume_bodies();
  void note_exception(const std::exception& error);
  std::uint64_t exceptions() const { return exceptions_; }

 private:
  void guarded(const Exchange& exchange, const auto& step);
  void respond(const Exchange& exchange, HttpResponse response);
  void tell(Exchange exchange, HttpExchange::Outcome outcome);
  void produce_pieces();
  void produce_piece(const Exchange& exchange);

  boost::asio::io_context& io_;
  Mailbox& to_sockets_;
  std::deque<Exchange> wanting_piece_;
  std::vector<Exchange> waiting_for_news_;
  std::uint64_t news_ = 0;  // calls of `resume_bodies`
  bool producing_ = false;
  std::uint64_t exceptions_ = 0;
  Alarm retry_alarm_;
};

}  // namespace larkspur
