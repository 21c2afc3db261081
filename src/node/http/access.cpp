#include "node/http/access.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <algorithm>
#include <boost/beast/core/string.hpp>

#include "link/address.hpp"

namespace larkspur {
namespace {

bool bears(std::string_view authorization, std::string_view token) {
  constexpr std::string_view kScheme = "Bearer ";
  return authorization.size() == kScheme.size() + token.size() &&
         boost::beast::iequals(authorization.substr(0, kScheme.size()), kScheme) &&
         sodium_memcmp(&authorization[kScheme.size()], token.data(), token.size()) == 0;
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
  if (from_page && !is_from(request, allowed)) {
    return HttpResponse::problem(403, "forbidden",
                                 "A web page may use this API only if --allow-origin names its origin.");
  }
  if (token && !bears(request.authorization, token->secret)) {
    auto refusal = HttpResponse::problem(401, "unauthorized",
                                         fmt::format("Send the node's {} as a bearer token.", token->file));
    refusal.headers = "WWW-Authenticate: Bearer\r\n";
    return refusal;
  }
  if (!token && !names_loopback(request.host)) {
    return HttpResponse::problem(403, "forbidden", "The Host header must be localhost, 127.0.0.1 or [::1].");
  }
  return std::nullopt;
}

bool is_from(const HttpRequest& request, Origins origins) {
  return std::ranges::find(origins, request.origin) != origins.end();
}

HttpReply readable_by(std::string_view origin, HttpReply reply) {
  return [origin = std::string(origin), reply = std::move(reply)](HttpResponse response) {
    response.headers += fmt::format(
        "Access-Control-Allow-Origin: {}\r\nAccess-Control-Expose-Headers: Retry-After\r\n", origin);
    reply(std::move(response));
  };
}

HttpResponse preflight_answer() {
  return {.status = 204,
          .headers =
              "Access-Control-Allow-Methods: GET, POST\r\n"
              "Access-Control-Allow-Headers: Authorization, Content-Type, Last-Event-ID\r\n"
              "Access-Control-Allow-Private-Network: true\r\n"
              "Access-Control-Max-Age: 600\r\n"};
}

}  // namespace larkspur
