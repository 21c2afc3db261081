// Speaks to one node's HTTP API on this machine, as a wallet or a shop would.
//
// A request never waits for another's answer unless kMostConnections are open at once, so a slow node gets
// its load all the same. Use each client on its loop's thread only.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "lab/testnet/machine/workers.hpp"

namespace larkspur::lab {

class ApiClient {
 public:
  static constexpr std::size_t kMostConnections = 256;

  struct Reply {
    unsigned status = 0;
    std::string body;
  };
  // Gets nothing if the connection failed. There is no timeout: a paused node answers when it resumes.
  using Handler = std::function<void(std::optional<Reply>)>;

  explicit ApiClient(asio::io_context& loop, asio::ip::address host = asio::ip::address_v4::loopback())
      : loop_(loop), host_(std::move(host)) {}

  void allow_connections(std::size_t most) { most_connections_ = most; }
  asio::io_context& loop() const { return loop_; }
  void get(std::uint16_t port, const std::string& target, Handler handler);
  void get(std::uint16_t port, const std::string& target, const std::string& token, Handler handler);
  void post(std::uint16_t port, const std::string& target, std::string bytes, Handler handler);
  void post_json(std::uint16_t port, const std::string& target, const std::string& token, std::string text,
                 Handler handler);
  // Sends the body in chunks, until `next_chunk` gives an empty one.
  void put_lines(std::uint16_t port, const std::string& target, const std::string& token,
                 std::function<std::string()> next_chunk, Handler handler);

  // Follows an event stream, and gives each event's data to `on_event` until it ends or that returns false.
  void follow(std::uint16_t port, const std::string& target, std::function<bool(std::string_view)> on_event,
              std::function<void()> on_end);

 private:
  struct Exchange;
  struct Connection;
  struct Stream;
  static std::shared_ptr<Exchange> make_post(std::uint16_t port, const std::string& target, const char* type,
                                             std::string bytes, Handler handler);
  void send(std::shared_ptr<Exchange> exchange);
  void converse(const std::shared_ptr<Connection>& connection, const std::shared_ptr<Exchange>& exchange);
  void write_chunk(const std::shared_ptr<Connection>& connection, const std::shared_ptr<Exchange>& exchange);
  void read_answer(const std::shared_ptr<Connection>& connection, const std::shared_ptr<Exchange>& exchange);
  void finish(std::shared_ptr<Connection> connection, std::shared_ptr<Exchange> exchange, ErrorCode error);

  asio::io_context& loop_;
  asio::ip::address host_;
  std::vector<std::shared_ptr<Connection>> idle_;
  std::deque<std::shared_ptr<Exchange>> waiting_;  // at most the plan's submissions
  std::size_t most_connections_ = kMostConnections;
  std::size_t busy_ = 0;
};

}  // namespace larkspur::lab
