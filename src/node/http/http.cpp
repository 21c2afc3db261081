#include "node/http/http.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/beast/http/rfc7230.hpp>
#include <boost/beast/http/status.hpp>
#include <boost/json/serialize.hpp>

#include "tx/decimal.hpp"

namespace larkspur {
namespace {

// The weight that an Accept header gives to exactly this range, if it names it.
std::optional<double> weight_of(std::string_view header, std::string_view range) {
  while (!header.empty()) {
    std::string_view item = split_off(header, ',');
    if (!is_media_type(split_off(item, ';', false), range)) continue;
    for (const auto& [name, value] : boost::beast::http::param_list(item)) {
      if (boost::beast::iequals(name, "q")) return parse_decimal<double>(value, 0, 1).value_or(0);
    }
    return 1;
  }
  return std::nullopt;
}

}  // namespace

std::string_view split_off(std::string_view& text, char separator, bool remove_separator) {
  const std::string_view first = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), first.size() + (remove_separator ? 1 : 0)));
  return first;
}

std::optional<std::string_view> HttpRequest::parameter(std::string_view name) const {
  for (const auto& [given, value] : parameters) {
    if (given == name) return value;
  }
  return std::nullopt;
}

std::optional<BadField> unusable_parameter(const HttpRequest& request,
                                           std::span<const std::string_view> known) {
  std::vector<std::string_view> unused(known.begin(), known.end());
  for (auto [name, value] : request.parameters) {
    if (std::erase(unused, name) > 0) continue;
    if (std::ranges::count(known, name) > 0) return BadField{name, "is given twice"};
    std::ranges::replace_if(name, [](unsigned char byte) { return byte > '~'; }, '?');  // JSON must be UTF-8
    const std::string list = known.empty() ? "none" : fmt::format("`{}`", fmt::join(known, "`, `"));
    return BadField{name, "is not a parameter of this request, which takes " + list};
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
  const double wanted = weight_of(header, type).value_or(0);
  const double any = weight_of(header, "application/*").value_or(weight_of(header, "*/*").value_or(0));
  return wanted > 0 && wanted >= weight_of(header, "application/json").value_or(any);
}

std::string_view reason_phrase(unsigned status) {
  return boost::beast::http::obsolete_reason(static_cast<boost::beast::http::status>(status));
}

}  // namespace larkspur
