// The first line and the headers of a request and of an answer, by RFC 9110 and 9112.
#pragma once

#include <boost/beast/http/message.hpp>
#include <ctime>

#include "node/http/http.hpp"

namespace larkspur {

// Fills in the path and the parameters. False if the target has a broken escape.
bool read_target(std::string_view target, HttpRequest& request);

// All of a request but its body, or the refusal of a head that could be read in two ways: one that repeats a
// header which has one value, has a broken escape in its target, or encodes its body.
tl::expected<HttpRequest, HttpResponse> read_head(const boost::beast::http::request_header<>& head);
// The method, target and token of a head that `read_head` refuses.
HttpRequest what_was_asked(const boost::beast::http::request_header<>& head);

// `further` are headers, each ending in CRLF.
void write_head(const HttpResponse& response, bool keep_alive, std::time_t date,
                std::initializer_list<std::string_view> further, std::string& out);

}  // namespace larkspur
