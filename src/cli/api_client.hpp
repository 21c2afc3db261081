// The commands' side of a node's HTTP API. Every error is a sentence for the user.
#pragma once

#include <boost/json/value.hpp>
#include <filesystem>

#include "chain/larkspur_chain.hpp"
#include "link/address.hpp"
#include "proxied/visit.hpp"

namespace larkspur {

// As given on the command line; empty if not.
struct NodeLocation {
  std::string api;
  std::string data;  // a node's folder, which holds its address and any token
  std::string token_file;
};

struct ApiError {
  unsigned status = 0;  // 0 if the node gave no answer
  std::string message;
  std::optional<std::uint64_t> min_fee;  // for each byte, if that was the trouble
  std::string code;                      // empty unless the node itself answered, and not a proxy before it
  std::chrono::seconds retry_after{};
  std::optional<std::uint64_t> height{};  // of the ledger, if the refusal rests on that

  // Whether the node surely did not take what this request carried. Only three 503s say so.
  bool is_final() const {
    return code == "proxy-down" || code == "ledger-behind" || code == "first-hop-away" ||
           (!code.empty() && status / 100 == 4 && status != 408 && status != 429);
  }
};

// Of a node's API or of a gateway, either of which may be behind a proxy.
struct ServerUrl {
  Address address;
  bool has_tls = false;
  std::string path{};  // before each request's; it does not end in a slash

  // HOST:PORT, or a URL with `http` or `https`. The error is a phrase for the user.
  static tl::expected<ServerUrl, std::string> parse(std::string_view text);
  std::string text() const { return (has_tls ? "https://" : "") + address.text() + path; }
  bool operator==(const ServerUrl&) const = default;
};

class ApiClient {
 public:
  using Answer = tl::expected<boost::json::value, ApiError>;

  static tl::expected<ApiClient, std::string> locate(const NodeLocation& location);
  // A stranger's. A request to it takes 3 s at each of up to four addresses, or 20 s through the SOCKS5
  // proxy, and reads 1 MiB at most. It waits out `429` for 10 s. Each gateway has a circuit of its own, and
  // its name goes to the proxy as it is.
  static ApiClient of_gateway(const ServerUrl& url, const std::optional<Tcp::endpoint>& proxy);

  const Address& address() const { return url_.address; }
  ApiClient on_fresh_circuit() const { return of_gateway(url_, proxy_); }

  // `wait` is how much longer than usual the answer may take.
  Answer get(const std::string& target, std::chrono::seconds wait = {}) const;
  // With no body. An answer with none is an empty object.
  Answer post(const std::string& target, std::chrono::seconds wait) const;
  Answer submit(const RawTx& transaction, bool replace = false) const;
  // Hands over each server-sent event's data, until `take` returns false or the stream breaks.
  tl::expected<void, ApiError> follow(const std::string& target,
                                      const std::function<bool(const boost::json::value&)>& take) const;

 private:
  class Exchange;
  struct Connection;

  // A node that has lost its folder makes a new one.
  std::optional<std::string> current_token() const;
  Answer when_free(const std::function<Answer()>& ask) const;

  ServerUrl url_;
  std::optional<std::string> token_;
  std::filesystem::path token_file_;
  bool is_gateway_ = false;
  std::optional<Tcp::endpoint> proxy_;
  CircuitTag circuit_{};
  mutable std::shared_ptr<Connection> kept_;  // from the last long poll, since dialling costs as much as one
};

}  // namespace larkspur
