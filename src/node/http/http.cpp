#include "node/http/http.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/beast/http/status.hpp>
#include <boost/json/serialize.hpp>

namespace larkspur {
namespace {

// Removes and returns what comes before the first `separator`.
std::string_view split_off(std::string_view& text, char separator) {
  const std::string_view first = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), first.size() + 1));
  return first;
}

}  // namespace

std::optional<std::string_view> HttpRequest::parameter(std::string_view name) const {
  for (std::string_view rest = query; !rest.empty();) {
    std::string_view pair = split_off(rest, '&');
    if (split_off(pair, '=') == name) return pair;
  }
  return std::nullopt;
}

std::optional<std::string> HttpRequest::parameter_not_among(std::span<const std::string_view> known) const {
  for (std::string_view rest = query; !rest.empty();) {
    std::string_view pair = split_off(rest, '&');
    if (pair.empty()) continue;
    std::string name(split_off(pair, '='));
    if (std::ranges::find(known, name) != known.end()) continue;
    std::ranges::replace_if(name, [](unsigned char byte) { return byte > '~'; }, '?');  // JSON must be UTF-8
    return name;
  }
  return std::nullopt;
}

HttpResponse BodySource::refusal() const { return HttpResponse::problem(503, "queue-full", "Ask again."); }

HttpResponse HttpResponse::json(unsigned status, const boost::json::value& value) {
  return {.status = status, .content_type = "application/json", .body = boost::json::serialize(value) + "\n"};
}

HttpResponse HttpResponse::problem(unsigned status, std::string_view code, std::string_view detail,
                                   const boost::json::object& further) {
  boost::json::object members{{"type", "about:blank"},
                              {"title", reason_phrase(status)},
                              {"status", status},
                              {"code", code},
                              {"detail", detail}};
  members.insert(further.begin(), further.end());
  HttpResponse response = json(status, members);
  response.content_type = "application/problem+json";
  if (status == 503) response.headers = "Retry-After: 1\r\n";
  return response;
}

HttpResponse HttpResponse::bad_field(std::string_view field, std::string_view complaint) {
  return problem(400, "bad-request", fmt::format("`{}` {}.", field, complaint), {{"field", field}});
}

bool is_media_type(std::string_view header, std::string_view type) {
  header.remove_prefix(std::min(header.size(), header.find_first_not_of(" \t")));
  return boost::beast::iequals(header.substr(0, header.find_first_of("; \t")), type);
}

bool accepts(std::string_view header, std::string_view type) {
  while (!header.empty()) {
    if (is_media_type(split_off(header, ','), type)) return true;
  }
  return false;
}

std::string_view reason_phrase(unsigned status) {
  return boost::beast::http::obsolete_reason(static_cast<boost::beast::http::status>(status));
}

}  // namespace larkspur
