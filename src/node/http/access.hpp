// Who may use the API. It can tell which payments are this node's own, so only programs that can read its
// token may, and no web page in the operator's browser.
//
// - A browser marks what a page sends with Origin or Sec-Fetch-Site. Such requests are refused, unless
//   the operator has allowed their origin. Those pages get the CORS headers that let them read the answers.
//   A page that a proxy serves beside the API sends no Origin with a GET, and is known by its Referer.
// - Every request must bear the token, on loopback too, since a bare proxy or a tunnel looks just like a
// local
//   caller. Only a test network waives it there, for requests that no proxy has marked.
// - /livez and /readyz need no token, since they tell nothing of any payment.
// - A page can point its own name at 127.0.0.1 to look same-origin (DNS rebinding). And a browser leaves a
//   plain GET unmarked unless it knows the address for loopback. So without the token the Host must be
//   `localhost`, an address in 127.0.0.0/8, or [::1].
// - Blocks are the exception. They bear the chain's token instead, on loopback too, and neither token does
//   the other's work: a shop can't settle payments, and the chain can't ask which are this node's own.
#pragma once

#include "node/http/http.hpp"

namespace larkspur {

struct Token {
  std::string_view file;  // its name in the data folder
  std::string secret;
  bool waived_locally = false;  // callers on this machine need not bear it
};

using Origins = std::span<const std::string>;

// The refusal, if there is one.
std::optional<HttpResponse> check_access(const HttpRequest& request, const std::optional<Token>& token,
                                         Origins allowed = {});

bool bears(const HttpRequest& request, const Token& token);
bool is_from(const HttpRequest& request, Origins origins);
// The headers that let a page from that origin read an answer.
std::string readable_by(std::string_view origin);
// A browser asks what it may send with an OPTIONS request, which never bears a token.
HttpResponse preflight_answer();

}  // namespace larkspur
