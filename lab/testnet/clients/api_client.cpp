#include "lab/testnet/clients/api_client.hpp"

#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/http.hpp>

namespace larkspur::lab {
namespace {

namespace http = boost::beast::http;
using Request = http::request<http::string_body>;

constexpr std::size_t kLargestReply = 64 << 20;
// Beast reads no more than the buffer's spare room at a time.
constexpr std::size_t kReadSize = 16 << 10;
constexpr std::size_t kStreamReadSize = 256 << 10;

Request make_request(http::verb verb, const std::string& target) {
  Request request(verb, target, 11);
  request.set(http::field::host, "127.0.0.1");
  return request;
}

}  // namespace

struct ApiClient::Exchange {
  std::uint16_t port = 0;
  Request request;
  Handler handler;
  std::optional<http::response_parser<http::string_body>> parser;
  // For a body in chunks.
  std::function<std::string()> next_chunk;
  std::optional<http::request_serializer<http::string_body>> serializer;
  std::string chunk;
};

struct ApiClient::Connection {
  Connection(asio::io_context& loop, std::uint16_t to) : socket(loop), port(to) { buffer.reserve(kReadSize); }
  Socket socket;
  std::uint16_t port;
  boost::beast::flat_buffer buffer;
  bool reused = false;
};

void ApiClient::get(std::uint16_t port, const std::string& target, Handler handler) {
  get(port, target, "", std::move(handler));
}

void ApiClient::get(std::uint16_t port, const std::string& target, const std::string& token,
                    Handler handler) {
  auto exchange = std::make_shared<Exchange>();
  exchange->port = port;
  exchange->request = make_request(http::verb::get, target);
  if (!token.empty()) exchange->request.set(http::field::authorization, "Bearer " + token);
  exchange->handler = std::move(handler);
  send(std::move(exchange));
}

std::shared_ptr<ApiClient::Exchange> ApiClient::make_post(std::uint16_t port, const std::string& target,
                                                          const char* type, std::string bytes,
                                                          Handler handler) {
  auto exchange = std::make_shared<Exchange>();
  exchange->port = port;
  exchange->request = make_request(http::verb::post, target);
  exchange->request.set(http::field::content_type, type);
  exchange->request.body() = std::move(bytes);
  exchange->request.prepare_payload();
  exchange->handler = std::move(handler);
  return exchange;
}

void ApiClient::post(std::uint16_t port, const std::string& target, std::string bytes, Handler handler) {
  send(make_post(port, target, "application/octet-stream", std::move(bytes), std::move(handler)));
}

void ApiClient::post_json(std::uint16_t port, const std::string& target, const std::string& token,
                          std::string text, Handler handler) {
  auto exchange = make_post(port, target, "application/json", std::move(text), std::move(handler));
  exchange->request.set(http::field::authorization, "Bearer " + token);
  send(std::move(exchange));
}

void ApiClient::put_lines(std::uint16_t port, const std::string& target, const std::string& token,
                          std::function<std::string()> next_chunk, Handler handler) {
  auto exchange = make_post(port, target, "application/x-ndjson", "", std::move(handler));
  exchange->request.method(http::verb::put);
  exchange->request.set(http::field::authorization, "Bearer " + token);
  exchange->request.chunked(true);
  exchange->next_chunk = std::move(next_chunk);
  send(std::move(exchange));
}

void ApiClient::send(std::shared_ptr<Exchange> exchange) {
  if (busy_ == most_connections_) return waiting_.push_back(std::move(exchange));
  ++busy_;
  exchange->parser.emplace().body_limit(kLargestReply);
  // Chunks can't be sent twice, so they take no connection that the server may have closed.
  while (!idle_.empty() && !exchange->next_chunk) {
    auto connection = std::move(idle_.back());
    idle_.pop_back();
    if (connection->port == exchange->port) return converse(connection, exchange);
  }
  const auto connection = std::make_shared<Connection>(loop_, exchange->port);
  connection->socket.async_connect({host_, exchange->port}, [=, this](ErrorCode error) {
    if (error) return finish(connection, exchange, error);
    connection->socket.set_option(Tcp::no_delay(true), error);
    converse(connection, exchange);
  });
}

void ApiClient::converse(const std::shared_ptr<Connection>& connection,
                         const std::shared_ptr<Exchange>& exchange) {
  // A node may refuse a body and close before it is all written, so the answer is read whatever the write
  // did.
  const auto written = [=, this](ErrorCode error, std::size_t) {
    !error && exchange->next_chunk ? write_chunk(connection, exchange) : read_answer(connection, exchange);
  };
  if (!exchange->next_chunk) return http::async_write(connection->socket, exchange->request, written);
  http::async_write_header(connection->socket, exchange->serializer.emplace(exchange->request), written);
}

void ApiClient::write_chunk(const std::shared_ptr<Connection>& connection,
                            const std::shared_ptr<Exchange>& exchange) {
  exchange->chunk = exchange->next_chunk();
  const auto written = [=, this](ErrorCode error, std::size_t) {
    !error && !exchange->chunk.empty() ? write_chunk(connection, exchange)
                                       : read_answer(connection, exchange);
  };
  if (exchange->chunk.empty()) return asio::async_write(connection->socket, http::make_chunk_last(), written);
  asio::async_write(connection->socket, http::make_chunk(asio::buffer(exchange->chunk)), written);
}

void ApiClient::read_answer(const std::shared_ptr<Connection>& connection,
                            const std::shared_ptr<Exchange>& exchange) {
  http::async_read(connection->socket, connection->buffer, *exchange->parser,
                   [=, this](ErrorCode error, std::size_t) { finish(connection, exchange, error); });
}

void ApiClient::finish(std::shared_ptr<Connection> connection, std::shared_ptr<Exchange> exchange,
                       ErrorCode error) {
  --busy_;
  // A server may close an idle connection at any moment, and every request here is safe to repeat.
  if (error && connection->reused && !exchange->parser->got_some()) return send(std::move(exchange));
  auto response = exchange->parser->release();
  if (!error && response.keep_alive()) {
    connection->reused = true;
    idle_.push_back(std::move(connection));
  }
  if (!waiting_.empty()) {
    send(std::move(waiting_.front()));
    waiting_.pop_front();
  }
  exchange->handler(error ? std::nullopt
                          : std::optional(Reply{response.result_int(), std::move(response.body())}));
}

struct ApiClient::Stream : std::enable_shared_from_this<Stream> {
  Stream(asio::io_context& loop, std::uint16_t port) : connection(loop, port) {
    parser.body_limit(UINT64_MAX);
    parser.eager(true);
  }

  // Beast's own read takes one chunk in a turn of the loop, and would fall ever further behind on a busy one.
  void read() {
    connection.socket.async_read_some(connection.buffer.prepare(kStreamReadSize),
                                      [self = shared_from_this()](ErrorCode error, std::size_t size) {
                                        !error && self->take(size) ? self->read() : self->on_end();
                                      });
  }

  // Returns whether the stream goes on.
  bool take(std::size_t size) {
    connection.buffer.commit(size);
    ErrorCode error;
    while (!error && !parser.is_done() && connection.buffer.size() > 0)
      connection.buffer.consume(parser.put(connection.buffer.data(), error));
    return take_lines() && (!error || error == http::error::need_more) && !parser.is_done();
  }

  bool take_lines() {
    constexpr std::string_view kData = "data:";
    std::string& text = parser.get().body();
    std::size_t begin = 0;
    for (std::size_t end = 0; (end = text.find('\n', begin)) != std::string::npos; begin = end + 1) {
      const std::string_view line = std::string_view(text).substr(begin, end - begin);
      if (line.starts_with(kData) && !on_event(line.substr(kData.size()))) return false;
    }
    text.erase(0, begin);
    return text.size() < kLargestReply;
  }

  Connection connection;
  Request request;
  http::response_parser<http::string_body> parser;
  std::function<bool(std::string_view)> on_event;
  std::function<void()> on_end;
};

void ApiClient::follow(std::uint16_t port, const std::string& target,
                       std::function<bool(std::string_view)> on_event, std::function<void()> on_end) {
  const auto stream = std::make_shared<Stream>(loop_, port);
  stream->request = make_request(http::verb::get, target);
  stream->request.set(http::field::accept, "text/event-stream");
  stream->on_event = std::move(on_event);
  stream->on_end = std::move(on_end);
  stream->connection.socket.async_connect({host_, port}, [stream](ErrorCode error) {
    if (error) return stream->on_end();
    http::async_write(stream->connection.socket, stream->request,
                      [stream](ErrorCode, std::size_t) { stream->read(); });
  });
}

}  // namespace larkspur::lab
