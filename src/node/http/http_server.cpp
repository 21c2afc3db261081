#include "node/http/http_server.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <boost/asio/post.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>

#include "node/http/body_stream.hpp"
#include "node/http/callers.hpp"
#include "node/http/message_heads.hpp"
#include "peers/network_group.hpp"
#include "program/spare_text.hpp"

namespace larkspur {
namespace {

namespace asio = boost::asio;
namespace http = boost::beast::http;
using namespace std::chrono_literals;
using boost::system::error_code;

constexpr std::size_t kMaxHeaders = 8 << 10;
// Each takes about 100 bytes of memory, however short it is.
constexpr std::ptrdiff_t kMostFields = 100;
constexpr std::size_t kMaxBody = 16 << 10;
constexpr std::size_t kMaxBuffered = 16 << 10;
constexpr std::size_t kReadSize = 1536;
// A connection keeps the memory of a wallet's usual answer.
constexpr std::size_t kKeptOutput = 512;
constexpr std::size_t kLargeReadSize = 64 << 10;
// Among thousands of wallets a turn is long, and a block needs hundreds of reads.
constexpr std::size_t kLargeReadsPerTurn = 32;
// The buffer that a large body passes through.
constexpr std::size_t kLargeInput = 2 * kLargeReadSize;
constexpr std::uint64_t kMostReserved = std::uint64_t{256} << 20;
// What the kernel is asked to hold unsent. It would take megabytes for each reader that has stalled.
constexpr int kUnsentInKernel = 128 << 10;
constexpr Duration kIdleTimeout = 120s;
constexpr Duration kRequestTimeout = 10s;
constexpr Duration kLargeRequestTimeout = 60s;
// Closing a socket with unread input resets it, and the client may then lose our answer.
constexpr Duration kLinger = 2s;
constexpr Duration kSweepEvery = 1s;
// So `Hooks::unhandled` is heeded within 5 s.
constexpr Duration kStalledAfter = 5s - kSweepEvery;
constexpr Duration kSweepWhileStopping = 5ms;
constexpr Duration kLongestStop = 2s;
// Only an answer that the kernel's buffer has no room for takes that long.
constexpr Duration kUnreadAtStop = 1s;
// With fewer requests being worked on, a new one would wait for company that is not coming.
constexpr std::size_t kBusyFrom = 16;

// Beast would reserve memory for all of a body that streams.
struct RequestText : http::string_body {
  struct reader : http::string_body::reader {  // NOLINT(readability-identifier-naming): Beast's name
    reader(auto& head, std::string& its_body) : http::string_body::reader(head, its_body), body(its_body) {}
    void init(const boost::optional<std::uint64_t>& length, error_code& error) {
      if (length >= SpareText::kSmallest && length <= SpareText::kLargest) body = SpareText::take(*length);
      http::string_body::reader::init(length <= kMostReserved ? length : boost::none, error);
    }
    std::string& body;
  };
};

// With the message that its request's views are into.
struct ReceivedExchange : HttpExchange {
  http::request<RequestText> message;
};

HttpResponse problem_for(error_code error) {
  if (error == http::error::body_limit)
    return HttpResponse::problem(413, "too-large", "The body is too large.");
  if (error == http::error::header_limit) {
    return HttpResponse::problem(431, "too-large", "The headers are too large.");
  }
  return HttpResponse::problem(400, "bad-request", "This is not well-formed HTTP/1.1.");
}

}  // namespace

class HttpServer::Connection : public std::enable_shared_from_this<Connection> {
 public:
  using Step = void (Connection::*)();

  Connection(HttpServer& server, Tcp::socket socket) : server_(server), socket_(std::move(socket)) {}

  void start() {
    error_code ignored;
    socket_.set_option(Tcp::no_delay(true), ignored);
    ::setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kUnsentInKernel,
                 sizeof kUnsentInKernel);
    // A small write succeeds though the reader's machine is gone, and TCP would try for a quarter of an hour.
    const auto untaken_ms = static_cast<unsigned>(server_.hooks_.untaken_for / 1ms);
    ::setsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_USER_TIMEOUT, &untaken_ms, sizeof untaken_ms);
    if (const auto& open = server_.hooks_.open) {
      far_end_ = net_address(socket_.remote_endpoint(ignored));
      may_send_proxy_line_ = may_forward_ = trusted_ =
          std::ranges::count(open->trusted_proxies, NetAddress{far_end_.ip}) > 0;
      beat_timer_ = std::make_unique<asio::steady_timer>(server_.sockets_);
    }
    list_ = &server_.strangers_;
    place_ = list_->insert(list_->end(), shared_from_this());
    await_request();
    awaited_since_ = server_.none_waited_at_;
  }

  void close() {
    if (!list_) return;
    error_code ignored;
    socket_.close(ignored);
    response_ = {};
    if (stream_) std::exchange(stream_, nullptr)->break_off();
    note_unhandled();
    abandon_exchange();
    count_against(std::nullopt);
    refund();
    std::exchange(list_, nullptr)->erase(place_);
    server_.pace_listener();
  }

  void note_if_stalled(Time now) {
    if (if_unhandled_ && now - head_came_at_ >= kStalledAfter) note_unhandled();
  }
  bool overdue(Time now) const { return now > deadline_; }
  // Nothing is read during a stream, and a quiet one would notice only at its second heartbeat.
  bool is_deserted_stream() {
    return in_pieces_ && response_.content_type == "text/event-stream" && client_has_closed();
  }

  bool is_due(LoopWatch::Look now) const { return exchange_ && due_ && *due_ <= now; }
  void refuse_for_the_loop() {
    abandon_exchange();
    respond(HttpResponse::problem(
        503, "queue-full",
        "The node is waiting for its disk. The payment may yet be relayed, so retry with the same bytes."));
  }

  bool draws_on(const Budget& budget) const { return budget_ == &budget; }
  // A page or a stream is not owed, since its reader can ask again from where it was.
  bool is_owed_an_answer(Time now) const {
    return owed_ && !in_pieces_ && (output_.empty() || now < written_at_ + kUnreadAtStop);
  }

  // Every way into a connection from the event loop is through this.
  void guarded(auto step, auto... arguments) {
    try {
      if (list_) (this->*step)(arguments...);
    } catch (const std::exception& error) {
      server_.to_answerer_.send([&answerer = server_.answerer_, copy = std::runtime_error(error.what())](
                                    const auto&) { answerer.note_exception(copy); });
      close();  // with no answer, since nobody knows how much of the request was carried out
    }
  }

 private:
  bool client_has_closed() {
    pollfd socket{.fd = socket_.native_handle(), .events = POLLRDHUP, .revents = 0};
    return ::poll(&socket, 1, 0) > 0;
  }

  void move_to(Connections& list) {
    list.splice(list.end(), *list_, place_);
    list_ = &list;
    server_.pace_listener();
  }

  void wait_for_client() { move_to(stranger_ ? server_.strangers_ : server_.waiting_); }

  // False if there is no room, even without the others that wait for their clients.
  bool charge(Budget& budget, std::size_t bytes) {
    refund();
    if (!server_.make_room(budget, bytes)) return false;
    budget_ = &budget;
    charged_ = bytes;
    budget.used += bytes;
    return true;
  }

  void refund() {
    if (budget_) std::exchange(budget_, nullptr)->used -= charged_;
  }

  // Returns how many connections that caller has.
  std::size_t count_against(const std::optional<NetAddress>& caller) {
    auto& counts = server_.connections_of_;
    if (caller_ && --counts[*caller_] == 0 && caller != caller_) counts.erase(*caller_);
    caller_ = caller;
    return caller ? ++counts[*caller] : 0;
  }

  void know_caller(HttpRequest& request, const OpenToAnybody& open) {
    const auto named = may_forward_ ? caller_in_forwarded_for(request.forwarded_for) : std::nullopt;
    request.caller = machine_of({named.value_or(far_end_).ip, 1});
    request.trusted = trusted_;
    one_too_many_ = count_against(request.caller) > open.connections_of_a_caller;
    request.crowded = one_too_many_ || server_.answering_.size() > server_.max_connections_ / 8 * 7;
    beat_ = open.beat(request);
    came_at_ = std::chrono::steady_clock::now();
    came_on_ = std::time(nullptr);
  }

  // False if more must be read first.
  bool take_proxy_line() {
    const std::string_view start(static_cast<const char*>(input_.data().data()),
                                 std::min(input_.size(), kLongestProxyLine));
    const std::size_t end = start.find('\n');
    if (end == std::string_view::npos && start.size() < kLongestProxyLine) return false;
    may_send_proxy_line_ = false;
    if (end == std::string_view::npos || !start.starts_with(kProxyLineStart)) return true;
    far_end_ = caller_in_proxy_line(start.substr(0, end)).value_or(far_end_);
    may_forward_ = false;  // all that follows is the caller's own
    input_.consume(end + 1);
    return true;
  }

  void await_request() {
    wait_for_client();
    awaited_since_ = monotonic_time();
    deadline_ = awaited_since_ + kIdleTimeout;
    parser_.emplace();
    parser_->header_limit(kMaxHeaders);
    parser_->body_limit(UINT64_MAX);  // until the head has been seen
    head_sent_ = head_only_ = keep_alive_ = continued_ = streams_ = false;
    head_size_ = 0;
    beat_ = {};
    headers_.clear();
    parse();
  }

  void read(Step then) {
    socket_.async_read_some(input_.prepare(large_ ? kLargeReadSize : kReadSize),
                            [self = shared_from_this(), then](error_code error, std::size_t size) {
                              if (error || !self->list_) return self->close();
                              self->input_.commit(size);
                              self->guarded(then);
                            });
  }

  void read_what_has_come() {
    const ssize_t size =
        ::recv(socket_.native_handle(), input_.prepare(kLargeReadSize).data(), kLargeReadSize, MSG_DONTWAIT);
    if (size > 0) input_.commit(static_cast<std::size_t>(size));  // `read` will find any end or error
  }

  void write(Step then) {
    written_at_ = monotonic_time();
    const Time before =
        std::exchange(deadline_, std::min(deadline_, written_at_ + server_.hooks_.untaken_for));
    // Asio by itself would offer only 64 KiB in a turn.
    const auto all = [size = output_.size()](error_code error, std::size_t sent) {
      return error ? 0 : size - sent;
    };
    asio::async_write(socket_, asio::buffer(output_), all,
                      [self = shared_from_this(), then, before](error_code error, std::size_t) {
                        if (error || !self->list_) return self->close();
                        self->output_.clear();
                        if (self->output_.capacity() > kKeptOutput) SpareText::give(std::move(self->output_));
                        self->deadline_ = before;
                        self->guarded(then);
                      });
  }

  void write_last() {
    if (!charge(server_.answers_, output_.capacity())) return close();
    if (beat_ == Duration{}) return release_last();
    if (stranger_) wait_for_client();
    written_at_ = monotonic_time() + beat_;  // at the latest; a stop must not take it for an unread answer
    // Rounded, so that a busy server wakes once for many.
    const auto beats = 1 + (std::chrono::steady_clock::now() - came_at_) / beat_;
    beat_timer_->expires_at(std::chrono::ceil<std::chrono::milliseconds>(came_at_ + beats * beat_));
    beat_timer_->async_wait(
        [self = shared_from_this()](error_code) { self->guarded(&Connection::release_last); });
  }

  // From here on it is the client that we wait for, so the connection may be pushed out.
  void release_last() {
    if (const auto& open = server_.hooks_.open; open && caller_) open->answered(*caller_, output_.size());
    wait_for_client();
    write(&Connection::finish);
  }

  // The parser's own limit on headers counts only what it is shown at once, and trailers have none. So it is
  // shown little at a time, and the head is counted here.
  error_code parse_some() {
    const bool in_head = !parser_->is_header_done();
    const bool shown_all = input_.size() <= kMaxBuffered;
    error_code error;
    const std::size_t taken = parser_->put(asio::buffer(input_.data(), kMaxBuffered), error);
    input_.consume(taken);
    if (in_head) {
      head_size_ += taken;
      const auto& fields = parser_->get();
      if (head_size_ > kMaxHeaders || std::distance(fields.begin(), fields.end()) > kMostFields)
        return http::error::header_limit;
    }
    if (error != http::error::need_more || shown_all) return error;
    return taken > 0 ? error_code() : http::error::buffer_overflow;
  }

  void parse() {
    if (input_.size() > 0 && !large_) deadline_ = std::min(deadline_, monotonic_time() + kRequestTimeout);
    if (may_send_proxy_line_ && !take_proxy_line()) return read(&Connection::parse);
    for (std::size_t reads = 0; !parser_->is_done() && !streams_;) {
      if (input_.size() == 0 && large_ && ++reads < kLargeReadsPerTurn) read_what_has_come();
      if (input_.size() == 0) break;
      const bool in_head = !parser_->is_header_done();
      const error_code error = parse_some();
      if (error == http::error::need_more) break;
      if (error) return respond(problem_for(error));
      if (!in_head || !parser_->is_header_done()) continue;
      if (auto refusal = take_head()) return respond(std::move(*refusal));
    }
    if (parser_->is_done()) {
      const auto exchange = std::make_shared<ReceivedExchange>();
      exchange->message = parser_->release();
      return dispatch(exchange);
    }
    if (parser_->is_header_done() && chunks_allowed_ && !std::exchange(continued_, true) &&
        boost::beast::iequals(parser_->get()[http::field::expect], "100-continue")) {
      output_ = "HTTP/1.1 100 Continue\r\n\r\n";
      return write(&Connection::parse);
    }
    streams_ ? begin_stream() : read(&Connection::parse);
  }

  void begin_stream() {
    const auto exchange = std::make_shared<ReceivedExchange>();
    exchange->message.base() = parser_->get().base();
    request_ = *read_head(exchange->message);
    request_.stream = stream_ = std::make_shared<BodyStream>();
    dispatch(exchange);
    pump();
  }

  // One such step is always awaited, until the body has ended or the stream is full.
  void pump() {
    if (drops_input_) {
      deadline_ = monotonic_time() + kLargeRequestTimeout;
      input_.clear();
      return read(&Connection::pump);
    }
    while (input_.size() > 0 && !parser_->is_done()) {
      const error_code error = parse_some();
      if (error == http::error::need_more) break;
      if (!error) continue;
      abandon_exchange();
      respond(problem_for(error));
      return pump();
    }
    stream_is_full_ =
        !stream_->push(parser_->get().body(), [&io = server_.sockets_, weak = weak_from_this()] {
          asio::post(io, [weak] {
            if (const auto self = weak.lock()) self->guarded(&Connection::resume_stream);
          });
        });
    parser_->get().body().clear();
    deadline_ = stream_is_full_ || parser_->is_done() ? kNever : monotonic_time() + kLargeRequestTimeout;
    if (!parser_->is_done()) return stream_is_full_ ? void() : read(&Connection::pump);
    stream_is_full_ = false;
    std::exchange(stream_, nullptr)->finish();
  }

  void resume_stream() {
    if (std::exchange(stream_is_full_, false)) pump();
  }

  std::optional<HttpResponse> take_head() {
    head_only_ = parser_->get().method() == http::verb::head;
    auto head = read_head(parser_->get());
    if (const auto& unhandled = server_.hooks_.unhandled)
      if_unhandled_ = head ? unhandled(*head) : unhandled(what_was_asked(parser_->get()));
    if (if_unhandled_) head_came_at_ = monotonic_time();
    if (!head) return std::move(head.error());
    request_ = std::move(*head);
    chunks_allowed_ = !request_.is_http_1_0;
    if (server_.hooks_.headers) headers_ = server_.hooks_.headers(request_);
    return limit_body(request_);
  }

  void note_unhandled() {
    if (if_unhandled_)
      server_.to_answerer_.send([call = std::exchange(if_unhandled_, {})](const auto&) { call(); });
  }

  std::optional<HttpResponse> limit_body(const HttpRequest& head) {
    const std::uint64_t announced = parser_->content_length().value_or(0);
    BodyAllowance allowed = BodyLimits{};
    if (server_.hooks_.gate && (announced > kMaxBody || parser_->chunked()))
      allowed = server_.hooks_.gate(head);
    if (!allowed) return std::move(allowed.error());
    if (allowed->streams) return streams_ = large_ = true, std::nullopt;
    const std::size_t limit = std::max(kMaxBody, allowed->each);
    if (announced > limit) return problem_for(http::error::body_limit);
    parser_->body_limit(limit);
    large_ = limit > kMaxBody;
    if (!large_) return std::nullopt;
    Budget& budget = server_.bodies_.try_emplace(head.path, allowed->together).first->second;
    stranger_ = false;
    wait_for_client();
    if (!charge(budget, kLargeInput + (parser_->chunked() ? limit : announced)))
      return HttpResponse::problem(503, "queue-full", "Too many large requests are waiting. Send it again.");
    deadline_ = monotonic_time() + kLargeRequestTimeout;
    return std::nullopt;
  }

  void dispatch(const std::shared_ptr<ReceivedExchange>& exchange) {
    auto& message = exchange->message;
    keep_alive_ = message.keep_alive();
    preflight_ = message.method() == http::verb::options;
    if (budget_) charge(*budget_, kLargeInput + message.body().size());  // no more than it had
    owed_ = true;
    move_to(server_.answering_);
    deadline_ = kNever;
    HttpRequest& request = exchange->request = std::exchange(request_, {});
    request.body = message.body();
    request.movable_body = &message.body();
    request.awaited_since = awaited_since_;
    request.client_has_closed = [this] {
      order_matters_ = true;
      return client_has_closed();
    };
    if (server_.hooks_.open) know_caller(request, *server_.hooks_.open);
    const bool submits = server_.hooks_.submits && server_.hooks_.submits(request);
    if (submits && server_.loop_watch_.is_held_up()) return refuse_for_the_loop();
    due_ = submits ? std::optional(server_.loop_watch_.watch()) : std::nullopt;
    PreparedRequest prepared = server_.hooks_.prepare(request);
    if (!prepared) return respond(std::move(prepared.error()));
    exchange->handler = std::move(*prepared);
    if_unhandled_ = nullptr;
    request.client_has_closed = nullptr;
    exchange->answered = [this](HttpExchange::Outcome outcome) {
      shared_from_this()->guarded(&Connection::take_outcome, outcome);
    };
    exchange_ = exchange;
    Mailbox::Call handle = [&answerer = server_.answerer_](const auto& sent) { answerer.handle(sent); };
    Mailbox& mailbox = server_.to_answerer_;
    ++server_.with_handlers_ > kBusyFrom ? mailbox.send_with_others(std::move(handle), exchange_)
                                         : mailbox.send(std::move(handle), exchange_);
  }

  void take_outcome(HttpExchange::Outcome outcome) {
    using enum HttpExchange::Outcome;
    if (outcome == kException) return close();
    HttpResponse given = std::exchange(exchange_->response, {});
    if (outcome == kWhole || outcome == kLastPiece) end_exchange();
    if (outcome == kHead && !std::exchange(in_pieces_, true)) --server_.with_handlers_;
    outcome == kWhole || outcome == kHead ? respond(std::move(given)) : send_piece(std::move(given.body));
  }

  void end_exchange() {
    if (!std::exchange(in_pieces_, false)) --server_.with_handlers_;
    std::exchange(exchange_, nullptr)->answered = nullptr;
  }

  void abandon_exchange() {
    if (!exchange_) return;
    server_.to_answerer_.send([](const auto& sent) { Answerer::abandon(*sent); }, exchange_);
    end_exchange();
  }

  void respond(HttpResponse response) {
    note_unhandled();
    if (std::exchange(order_matters_, false)) server_.look_at_listener();
    request_ = {};
    parser_.reset();
    if (stream_) {
      std::exchange(stream_, nullptr)->break_off();
      drops_input_ = true;
      keep_alive_ = false;
      resume_stream();
    } else if (std::exchange(large_, false)) {
      input_.shrink_to_fit();
    }
    // A caller who may not use the API gets one answer for each connection, so it can't pile them up.
    const bool greedy = response.status == 429 || one_too_many_;
    const bool let_pass = response.status != 401 && response.status != 403 && !greedy;
    stranger_ |= greedy;
    keep_alive_ &= let_pass && !server_.stopped_;
    if (owed_ && let_pass && !preflight_) stranger_ = false;
    response_ = std::move(response);
    if (in_pieces_) return want_piece();
    send_whole(std::exchange(response_.body, {}));
  }

  void add_head(std::string_view framing) {
    head_sent_ = true;
    // A date that followed the work would show when that had ended.
    write_head(response_, keep_alive_, beat_ == Duration{} ? std::time(nullptr) : came_on_,
               {headers_, framing}, output_);
  }

  void send_whole(std::string_view body) {
    add_head(response_.status == 204 ? "" : fmt::format("Content-Length: {}\r\n", body.size()));
    if (!head_only_) output_ += body;
    write_last();
  }

  void want_piece() {
    server_.to_answerer_.send(
        [&answerer = server_.answerer_](const auto& sent) { answerer.want_piece(sent); }, exchange_);
  }

  void send_piece(std::string piece) {
    if (!in_pieces_ && !head_sent_) return send_whole(piece);
    if (head_only_) {
      abandon_exchange();
      add_head("");
      return write_last();
    }
    keep_alive_ &= chunks_allowed_;
    if (!head_sent_) add_head(chunks_allowed_ ? "Transfer-Encoding: chunked\r\n" : "");
    if (!piece.empty() && chunks_allowed_) {
      output_ += fmt::format("{:x}\r\n", piece.size());
      piece += "\r\n";
    }
    output_.swap(piece.insert(0, output_));  // a copy would cost a page fault for every 4 KiB
    if (!in_pieces_ && chunks_allowed_) output_ += "0\r\n\r\n";
    in_pieces_ ? write(&Connection::want_piece) : write_last();
  }

  void finish() {
    refund();
    owed_ = false;
    if (keep_alive_) return await_request();
    error_code ignored;
    socket_.shutdown(Tcp::socket::shutdown_send, ignored);
    wait_for_client();
    deadline_ = monotonic_time() + (drops_input_ ? kLargeRequestTimeout : kLinger);
    if (!drops_input_) discard_input();
  }

  void discard_input() {
    input_.clear();
    read(&Connection::discard_input);
  }

  HttpServer& server_;
  Tcp::socket socket_;
  Connections* list_ = nullptr;  // none once closed
  Connections::iterator place_;
  Time awaited_since_ = kNever;
  Time written_at_;
  Time deadline_ = kNever;
  boost::beast::flat_buffer input_;
  std::optional<http::request_parser<RequestText>> parser_;
  HttpRequest request_;  // its head, until the body has come
  std::string headers_;
  std::function<void()> if_unhandled_;
  Time head_came_at_;            // of that request
  Answerer::Exchange exchange_;  // until the answerer has given all of the answer
  bool in_pieces_ = false;       // it has given a head, and not yet the last piece
  std::optional<LoopWatch::Look> due_;
  HttpResponse response_;
  std::string output_;
  std::size_t head_size_ = 0;
  Budget* budget_ = nullptr;  // that its large body, or the end of its answer, is charged to
  std::size_t charged_ = 0;
  bool owed_ = false;  // the handler has had its request, and the answer has yet to be written
  bool stranger_ = true;
  bool preflight_ = false;      // which needs no token
  bool order_matters_ = false;  // its handler asks whether it was given up, and so may have been overtaken
  bool keep_alive_ = false;
  bool chunks_allowed_ = false;
  bool head_only_ = false;
  bool head_sent_ = false;
  bool continued_ = false;
  bool large_ = false;  // the gate has allowed this request a large body
  bool streams_ = false;
  std::shared_ptr<BodyStream> stream_;  // until all of the body is in it
  bool stream_is_full_ = false;
  bool drops_input_ = false;  // it was answered before its stream had ended

  // The rest is for a server that is open to anybody.
  NetAddress far_end_;  // or whom that has named in a PROXY line
  bool trusted_ = false;
  bool may_send_proxy_line_ = false;
  bool may_forward_ = false;
  bool one_too_many_ = false;
  std::optional<NetAddress> caller_;
  Duration beat_{};
  std::chrono::steady_clock::time_point came_at_;
  std::time_t came_on_ = 0;
  std::unique_ptr<asio::steady_timer> beat_timer_;
};

HttpServer::HttpServer(asio::io_context& io, asio::io_context& sockets, std::size_t max_connections,
                       Hooks hooks)
    : to_answerer_(sockets, io),
      to_sockets_(io, sockets),
      answerer_(io, to_sockets_),
      sockets_(sockets),
      max_connections_(max_connections),
      hooks_(std::move(hooks)),
      sweep_alarm_(sockets, [this] { sweep(); }),
      loop_watch_(sockets, std::bind_front(&HttpServer::refuse_held_up, this)) {}

HttpServer::~HttpServer() {
  for (Connections* list : all()) {
    while (!list->empty()) ConnectionPtr(list->front())->close();
  }
}

tl::expected<Address, std::string> HttpServer::listen(const Address& address) {
  auto listener =
      Listener::open(sockets_, address, [this](Tcp::socket socket) { accept(std::move(socket)); });
  if (!listener) return tl::unexpected(listener.error());
  listener_ = std::move(*listener);
  return listener_->address();
}

void HttpServer::accept(Tcp::socket socket) {
  if (count() >= max_connections_) {
    const Connections& list =
        waiting_.empty() || 2 * strangers_.size() >= max_connections_ ? strangers_ : waiting_;
    ConnectionPtr(list.front())->close();
  }
  std::make_shared<Connection>(*this, std::move(socket))->start();
  look_at_listener();
  // Or the next would push this one out before its request is read.
  if (count() >= max_connections_) listener_->end_turn();
  sweep_alarm_.ring_by(monotonic_time() + kSweepEvery);
}

void HttpServer::look_at_listener() {
  const Time now = monotonic_time();
  if (listener_ && !listener_->has_waiting()) none_waited_at_ = now;
}

void HttpServer::pace_listener() {
  if (listener_) answering_.size() >= max_connections_ ? listener_->pause() : listener_->resume();
}

bool HttpServer::make_room(const Budget& budget, std::size_t bytes) {
  const auto fits = [&] { return budget.used + bytes <= budget.most; };
  for (Connections* list : {&strangers_, &waiting_}) {
    for (auto next = list->begin(); !fits() && next != list->end();) {
      if (const ConnectionPtr connection = *next++; connection->draws_on(budget)) connection->close();
    }
  }
  return fits();
}

void HttpServer::stop(std::function<void()> stopped) {
  to_sockets_.send([this, stopped = std::move(stopped)](const auto&) {
    if (stopped_) return;
    stopped_ = stopped;
    stop_by_ = monotonic_time() + kLongestStop;
    sweep_alarm_.ring_by(Time{});
  });
}

bool HttpServer::refuse_held_up(LoopWatch::Look now) {
  bool any = false;
  for (auto next = answering_.begin(); next != answering_.end();) {
    const ConnectionPtr connection = *next++;
    if (!connection->is_due(now)) continue;
    connection->guarded(&Connection::refuse_for_the_loop);
    any = true;
  }
  return any;
}

void HttpServer::sweep() {
  const Time now = monotonic_time();
  if (stopped_) listener_.reset();
  for (Connections* list : all()) {
    for (auto next = list->begin(); next != list->end();) {
      const ConnectionPtr connection = *next++;
      connection->note_if_stalled(now);
      const bool in_the_way = stopped_ && (now > stop_by_ || !connection->is_owed_an_answer(now));
      if (in_the_way || connection->overdue(now) || connection->is_deserted_stream()) connection->close();
    }
  }
  const bool has_spares = SpareText::forget_old();
  if (count() > 0 || (has_spares && !stopped_)) {
    sweep_alarm_.ring_by(now + (stopped_ ? kSweepWhileStopping : kSweepEvery));
  } else if (stopped_) {
    to_answerer_.send([stopped = stopped_](const auto&) { stopped(); });
  }
}

}  // namespace larkspur
