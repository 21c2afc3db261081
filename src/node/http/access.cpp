#include "node/http/access.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <boost/beast/core/string.hpp>

#include "link/address.hpp"

namespace larkspur {
namespace {

// Empty if the browser did not say. No page can make it name another origin than its own.
std::string_view page_origin(const HttpRequest& request) {
  if (!request.origin.empty() || request.fetch_site != "same-origin") return request.origin;
  return request.referer.substr(0, request.referer.find('/', request.referer.find("://") + 3));
}

// Only the spellings for which a browser marks its requests. 0.0.0.0 and [::ffff:127.0.0.1] reach the same
// port, unmarked.
bool names_loopback(std::string_view host) {
  if (host.empty()) return true;  // browsers always send one
  const bool has_port = host.find(':') != std::string_view::npos && !host.ends_with(']');
  const auto address = Address::parse(has_port ? std::string(host) : std::string(host) + ":80");
  return address && address->is_loopback() && host.starts_with('[') == (address->host == "::1");
}

}  // namespace

std::optional<HttpResponse> check_access(const HttpRequest& request, const std::optional<Token>& token,
                                         Origins allowed) {
  const bool from_page =
      !request.origin.empty() || (!request.fetch_site.empty() && request.fetch_site != "none");
  if (from_page && std::ranges::count(allowed, page_origin(request)) == 0) {
    return HttpResponse::problem(403, "forbidden",
                                 "A web page may use this API only if --allow-origin names its origin.");
  }
  if (token && bears(request, *token)) return std::nullopt;
  if (token && (!token->waived_locally || request.forwarded)) {
    auto refusal = HttpResponse::problem(401, "unauthorized",
                                         fmt::format("Send the node's {} as a bearer token.", token->file));
    refusal.headers = "WWW-Authenticate: Bearer\r\n";
    return refusal;
  }
  if (names_loopback(request.host)) return std::nullopt;
  return HttpResponse::problem(403, "forbidden",
                               "Without a token, the Host header must be localhost, 127.0.0.1 or [::1].");
}

bool bears(const HttpRequest& request, const Token& token) {
  std::string_view given = request.authorization;
  if (!boost::beast::iequals(split_off(given, ' '), "Bearer")) return false;
  given.remove_prefix(std::min(given.size(), given.find_first_not_of(' ')));
  return given.size() == token.secret.size() &&
         sodium_memcmp(given.data(), token.secret.data(), given.size()) == 0;
}

bool is_from(const HttpRequest& request, Origins origins) {
  return std::ranges::find(origins, request.origin) != origins.end();
}

std::string readable_by(std::string_view origin) {
  return fmt::format("Access-Control-Allow-Origin: {}\r\nAccess-Control-Expose-Headers: Retry-After\r\n",
                     origin);
}

HttpResponse preflight_answer() {
  return {.status = 204,
          .headers =
              "Access-Control-Allow-Methods: GET, POST, DELETE\r\n"
              "Access-Control-Allow-Headers: Authorization, Cache-Control, Content-Type, Last-Event-ID\r\n"
              "Access-Control-Allow-Private-Network: true\r\n"
              "Access-Control-Max-Age: 600\r\n"};
}

}  // namespace larkspur
