#include "cli/api_client.hpp"

#include <fmt/format.h>

#include <boost/algorithm/string/predicate.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>
#include <boost/json/parse.hpp>
#include <thread>

#include "cli/tls_stream.hpp"
#include "link/name_lookups.hpp"
#include "link/socks.hpp"
#include "node/contact_files.hpp"
#include "node/service/config.hpp"
#include "tx/decimal.hpp"

namespace larkspur {
namespace {

namespace http = boost::beast::http;
namespace json = boost::json;
using boost::system::error_code;

constexpr std::chrono::seconds kAnswerTimeout{5};
constexpr std::chrono::seconds kGatewayTimeout{3}, kProxiedTimeout{20}, kLongestBusy{10};
constexpr int kMostHeads = 8;
constexpr std::uint32_t kLargestHead = 1 << 16;
constexpr int kAddressesOfEachFamily = 2;
constexpr std::uint64_t kLargestGatewayAnswer = 1 << 20;

// The node may have been started by the line before, as when the README's are pasted.
std::optional<std::string> wait_for_address(const std::filesystem::path& folder) {
  const auto give_up_at = std::chrono::steady_clock::now() + 3s;
  for (;; std::this_thread::sleep_for(20ms)) {
    auto address = read_held_line(folder / kApiAddressFile);
    if (address || std::chrono::steady_clock::now() > give_up_at) return address;
  }
}
constexpr std::chrono::seconds kStreamTimeout{30};  // the node says something every 10 s

// A stranger's words must not steer the terminal, nor pass for the wallet's own.
std::string quoted_from(const Address& gateway, std::string words) {
  std::ranges::replace_if(
      words, [](char letter) { return letter < ' ' || letter > '~' || letter == '"'; }, '?');
  return fmt::format("the gateway {} says \"{:.200}\"", gateway.text(), words);
}

}  // namespace

struct ApiClient::Connection {
  boost::asio::io_context io;
  boost::beast::tcp_stream stream{io};
  std::unique_ptr<TlsStream> tls;
};

// One request. Unless it is a long poll, it has a connection of its own.
class ApiClient::Exchange {
 public:
  Exchange(const ApiClient& client, http::verb method, const std::string& target,
           std::chrono::seconds wait = {})
      : client_(client),
        address_(client.address()),
        wait_(wait),
        is_long_poll_(wait.count() > 0),
        connection_(is_long_poll_ && client.kept_ ? std::exchange(client.kept_, nullptr)
                                                  : std::make_shared<Connection>()),
        request_(method, client.url_.path + target, 11) {
    request_.set(http::field::host, address_.text());
    if (const auto token = client.current_token())
      request_.set(http::field::authorization, "Bearer " + *token);
    expect_answer();
    if (client.is_gateway_) input_.max_size(kLargestGatewayAnswer);
  }

  http::request<http::string_body>& request() { return request_; }

  Answer answer() {
    send();
    Answer document = read_document();
    if (document && is_long_poll_ && parser_->keep_alive()) client_.kept_ = connection_;
    if (!document && parser_->is_header_done()) {
      const std::string pause(parser_->get()[http::field::retry_after]);
      document.error().retry_after = std::chrono::seconds(parse_decimal<std::uint32_t>(pause).value_or(0));
    }
    return document;
  }

  tl::expected<void, ApiError> follow(const std::function<bool(const json::value&)>& take) {
    request_.set(http::field::accept, "text/event-stream");
    send();
    if (error_ || parser_->get().result_int() != 200) return read_document().map([](const auto&) {});
    constexpr std::string_view kData = "data: ";
    std::string& text = parser_->get().body();
    while (!error_ && !parser_->is_done()) {
      await_http([&](auto& stream, auto done) { http::async_read_some(stream, input_, *parser_, done); },
                 kStreamTimeout);
      for (std::size_t end = 0; (end = text.find('\n')) != std::string::npos; text.erase(0, end + 1)) {
        if (text.starts_with(kData) && !take(json::parse(text.substr(kData.size(), end - kData.size()))))
          return {};
      }
    }
    return no_answer();
  }

 private:
  // Beast's timeouts apply only to asynchronous calls. After an error, the remaining steps are skipped.
  template <typename Start>
  void await(std::chrono::seconds timeout, Start start) {
    if (error_) return;
    stream_.expires_at(deadline_.value_or(std::chrono::steady_clock::now() + timeout));
    start([this](error_code error, const auto&) { error_ = error; });
    io_.restart();
    io_.run();
  }

  // `start` is given the stream that carries HTTP.
  template <typename Start>
  void await_http(Start start, std::chrono::seconds timeout = kAnswerTimeout) {
    await(timeout + wait_,
          [&](auto done) { connection_->tls ? start(*connection_->tls, done) : start(stream_, done); });
  }

  void shake_hands() {
    connection_->tls = tls_to(address_, stream_);
    await(kAnswerTimeout, [&](auto done) {
      connection_->tls->async_handshake(TlsStream::client, [done](error_code error) { done(error, 0); });
    });
  }

  void ask_proxy() {
    SocksRequest socks(address_, client_.circuit_);
    while (!error_ && !socks.granted()) {
      Bytes heard(socks.wanted());
      await(kAnswerTimeout,
            [&](auto done) { boost::asio::async_write(stream_, boost::asio::buffer(socks.to_say()), done); });
      await(kAnswerTimeout,
            [&](auto done) { boost::asio::async_read(stream_, boost::asio::buffer(heard), done); });
      if (!error_ && !socks.hear(heard)) error_ = boost::asio::error::host_unreachable;
    }
  }

  void expect_answer() {
    parser_ = std::make_unique<http::response_parser<http::string_body>>();
    parser_->header_limit(kLargestHead);
    parser_->body_limit(client_.is_gateway_ ? kLargestGatewayAnswer : UINT64_MAX);
  }

  void start_deadline() {
    if (client_.is_gateway_)
      deadline_ = std::chrono::steady_clock::now() + (client_.proxy_ ? kProxiedTimeout : kGatewayTimeout);
  }

  // A slow look-up, or an address that drops all packets, leaves the next address its whole time.
  void dial() {
    const auto endpoints =
        client_.proxy_ ? NameLookups::Endpoints{*client_.proxy_} : NameLookups::ask_system(address_);
    if (endpoints.empty()) error_ = boost::asio::error::host_not_found;
    std::array<int, 2> tried{};
    for (const Tcp::endpoint& endpoint : endpoints) {
      if (++tried.at(endpoint.address().is_v6() ? 1 : 0) > kAddressesOfEachFamily && client_.is_gateway_)
        continue;
      error_ = {};
      start_deadline();
      await(kAnswerTimeout,
            [&](auto done) { stream_.async_connect(NameLookups::Endpoints{endpoint}, done); });
      if (!error_) break;
    }
    if (client_.proxy_) ask_proxy();
    if (client_.url_.has_tls) shake_hands();
  }

  void send() {
    request_.prepare_payload();
    start_deadline();
    if (!stream_.socket().is_open()) dial();
    if (deadline_) *deadline_ += wait_;
    await_http([&](auto& stream, auto done) { http::async_write(stream, request_, done); });
    // A proxy may send interim answers, such as `103 Early Hints`.
    for (int heads = 0; heads < kMostHeads && !error_; ++heads) {
      expect_answer();
      await_http([&](auto& stream, auto done) { http::async_read_header(stream, input_, *parser_, done); });
      if (parser_->get().result_int() >= 200) break;
    }
  }

  Answer read_document() {
    await_http([&](auto& stream, auto done) { http::async_read(stream, input_, *parser_, done); });
    // Many servers end TLS without notice. If that has cut the answer short, it is no JSON.
    if (error_ == boost::asio::ssl::error::stream_truncated && parser_->is_header_done() &&
        parser_->need_eof())
      parser_->put_eof(error_);
    // The newest ids come first. So a list that breaks off, as on a thin line, counts as one that was cut.
    if (std::string& body = parser_->get().body();
        error_ && request_.target().substr(client_.url_.path.size()).starts_with("/v1/ids") &&
        body.find('}') != std::string::npos) {
      body.erase(body.rfind('}')).append(R"(}],"more":true})");
      error_ = {};
    }
    if (error_) return no_answer();
    const unsigned status = parser_->get().result_int();
    json::value document = json::parse(parser_->get().body(), error_);
    const json::object* fields = document.if_object();
    if (fields != nullptr && status < 300) return document;
    if (fields == nullptr || !fields->contains("code") || !fields->contains("detail") ||
        !fields->at("code").is_string() || !fields->at("detail").is_string()) {
      return tl::unexpected(ApiError{
          status, fmt::format("{} answered {}, but not as a Larkspur node does", address_.text(), status)});
    }
    const std::string code(fields->at("code").get_string());
    ApiError refusal{.status = status,
                     .message = fmt::format("{}: {}", code, fields->at("detail").get_string().c_str()),
                     .code = code};
    if (client_.is_gateway_) refusal.message = quoted_from(address_, refusal.message);
    if (!client_.is_gateway_ && status == 401)
      refusal.message += " Give --data, or --token-file with a copy of it.";
    if (!client_.is_gateway_ && fields->contains("height"))
      refusal.height = fields->at("height").to_number<std::uint64_t>();
    if (status == 402 && !client_.is_gateway_)
      refusal.min_fee = document.at("min_fee").to_number<std::uint64_t>();
    return tl::unexpected(std::move(refusal));
  }

  tl::unexpected<ApiError> no_answer() const {
    const std::string trouble = connection_->tls ? certificate_trouble(*connection_->tls) : "";
    const std::string why = trouble.empty() ? error_.message() : trouble;
    if (client_.is_gateway_) {
      const std::string way =
          client_.proxy_ ? " through the proxy at " + Address::of(*client_.proxy_).text() : "";
      return tl::unexpected(
          ApiError{0, fmt::format("no answer from the gateway {}{} ({})", address_.text(), way, why)});
    }
    return tl::unexpected(ApiError{0, fmt::format("no answer from a node at {} ({}); say where one runs with "
                                                  "--api or --data",
                                                  address_.text(), why)});
  }

  const ApiClient& client_;
  const Address& address_;
  std::optional<std::chrono::steady_clock::time_point> deadline_;  // of all the steps together
  std::chrono::seconds wait_;
  bool is_long_poll_;
  std::shared_ptr<Connection> connection_;
  boost::asio::io_context& io_ = connection_->io;
  boost::beast::tcp_stream& stream_ = connection_->stream;
  boost::beast::flat_buffer input_;
  http::request<http::string_body> request_;
  std::unique_ptr<http::response_parser<http::string_body>> parser_;
  error_code error_;
};

tl::expected<ServerUrl, std::string> ServerUrl::parse(std::string_view text) {
  if (text.find_first_of("@?#") != std::string::npos)  // so it is not quoted
    return tl::make_unexpected("can't have a login or a query");
  const bool has_tls = boost::istarts_with(text, "https://");
  const bool has_scheme = has_tls || boost::istarts_with(text, "http://");
  if (has_scheme) text.remove_prefix(text.find("//") + 2);
  if (text.find("://") != std::string::npos)
    return tl::make_unexpected("must be HOST:PORT, or an http or https URL");
  while (text.ends_with('/')) text.remove_suffix(1);
  std::string host(text.substr(0, text.find('/')));
  const std::string path(text.substr(host.size()));
  if (std::ranges::any_of(path, [](char letter) { return letter <= ' ' || letter > '~'; }))
    return tl::make_unexpected("must have its path percent-encoded");
  if (has_scheme && (host.ends_with(']') || host.find(':') == std::string::npos))
    host += has_tls ? ":443" : ":80";
  return Address::parse(host).map([&](const Address& address) { return ServerUrl{address, has_tls, path}; });
}

tl::expected<ApiClient, std::string> ApiClient::locate(const NodeLocation& location) {
  ApiClient client;
  std::string text = location.api.empty() ? kUsualApi.text() : location.api;
  if (!location.data.empty()) {
    const std::filesystem::path folder = location.data;
    const auto address = wait_for_address(folder);
    if (!address) return tl::unexpected("no node is running in " + location.data);
    text = *address;
    client.token_file_ = folder / kApiTokenFile;
    client.token_ = client.current_token();
  }
  if (!location.token_file.empty()) {
    if (std::error_code ignored;
        !std::filesystem::exists(location.token_file, ignored))  // it may be the token
      return tl::make_unexpected("--token-file names no file that can be read");
    const auto token = read_token(location.token_file);
    if (!token) return tl::unexpected(token.error());
    client.token_ = *token;
    client.token_file_ = location.token_file;
  }
  const auto url = ServerUrl::parse(text);
  if (!url) {
    const bool may_have_token = text.find_first_of("@?#") != std::string::npos;
    return tl::unexpected("the node's address " + url.error() +
                          (may_have_token ? "; give a token with --token-file" : ""));
  }
  if (url->address.is_onion())
    return tl::unexpected(url->address.text() +
                          " is an onion address, which this command can't reach; use a tunnel");
  client.url_ = *url;
  return client;
}

ApiClient ApiClient::of_gateway(const ServerUrl& url, const std::optional<Tcp::endpoint>& proxy) {
  ApiClient client;
  client.url_ = url;
  client.is_gateway_ = true;
  client.proxy_ = proxy;
  client.circuit_ = SocksRequest::fresh_circuit();
  return client;
}

std::optional<std::string> ApiClient::current_token() const {
  if (std::error_code ignored; !std::filesystem::is_regular_file(token_file_, ignored)) return token_;
  const auto token = read_token(token_file_);
  return token ? *token : token_;
}

ApiClient::Answer ApiClient::when_free(const std::function<Answer()>& ask) const {
  for (std::chrono::seconds waited{};;) {
    Answer answer = ask();
    if (answer || !is_gateway_ || answer.error().status != 429) return answer;
    const std::chrono::seconds pause = std::max(answer.error().retry_after, 1s);
    if ((waited += pause) > kLongestBusy) return answer;
    std::this_thread::sleep_for(pause);
  }
}

ApiClient::Answer ApiClient::get(const std::string& target, std::chrono::seconds wait) const {
  return when_free([&] { return Exchange(*this, http::verb::get, target, wait).answer(); });
}

ApiClient::Answer ApiClient::post(const std::string& target, std::chrono::seconds wait) const {
  const Answer answer = Exchange(*this, http::verb::post, target, wait).answer();
  return !answer && answer.error().status == 204 ? json::value(json::object()) : answer;
}

ApiClient::Answer ApiClient::submit(const RawTx& transaction, bool replace) const {
  const std::string target = replace ? "/v1/transactions?replace=true" : "/v1/transactions";
  Answer answer = when_free([&] {
    Exchange exchange(*this, http::verb::post, target);
    exchange.request().set(http::field::content_type, "application/octet-stream");
    exchange.request().body().assign(transaction.bytes().begin(), transaction.bytes().end());
    return exchange.answer();
  });
  const json::value* id = answer ? answer->as_object().if_contains("id") : nullptr;
  if (!answer || (id != nullptr && *id == json::string(transaction.id().hex()))) return answer;
  return tl::unexpected(ApiError{0, address().text() + " answered without the payment's id"});
}

tl::expected<void, ApiError> ApiClient::follow(const std::string& target,
                                               const std::function<bool(const json::value&)>& take) const {
  return Exchange(*this, http::verb::get, target).follow(take);
}

}  // namespace larkspur
