#include "node/http/message_heads.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "link/address.hpp"

namespace larkspur {
namespace {

using boost::beast::iequals;

constexpr std::array<std::pair<std::string_view, std::string_view HttpRequest::*>, 7> kSingleHeaders{{
    {"Host", &HttpRequest::host},
    {"Origin", &HttpRequest::origin},
    {"Referer", &HttpRequest::referer},
    {"Sec-Fetch-Site", &HttpRequest::fetch_site},
    {"Authorization", &HttpRequest::authorization},
    {"Content-Type", &HttpRequest::content_type},
    {"Last-Event-ID", &HttpRequest::last_event_id},
}};
constexpr std::array<std::string_view, 6> kProxyHeaders{
    "Forwarded", "Via", "X-Forwarded-For", "X-Forwarded-Host", "X-Forwarded-Proto", "X-Real-IP"};

std::optional<std::string> percent_decoded(std::string_view text) {
  std::string plain(split_off(text, '%', false));
  while (!text.empty()) {
    const auto byte = from_hex(text.substr(1, 2));
    if (!byte || byte->empty()) return std::nullopt;
    text.remove_prefix(3);
    plain.append(1, static_cast<char>(byte->front())).append(split_off(text, '%', false));
  }
  return plain;
}

const std::string& http_date(std::time_t now) {
  thread_local std::time_t written_at = 0;
  thread_local std::string text;
  if (std::exchange(written_at, now) != now)
    text = fmt::format("{:%a, %d %b %Y %H:%M:%S} GMT", fmt::gmtime(now));
  return text;
}

}  // namespace

bool read_target(std::string_view target, HttpRequest& request) {
  if (boost::istarts_with(target, "http://") || boost::istarts_with(target, "https://")) {
    target.remove_prefix(target.find("//") + 2);
    request.host = target.substr(0, target.find_first_of("/?"));
    target.remove_prefix(request.host.size());
  }
  auto path = percent_decoded(split_off(target, '?'));
  if (!path) return false;
  request.path = path->empty() ? "/" : std::move(*path);
  while (!target.empty()) {
    std::string_view pair = split_off(target, '&');
    if (pair.empty()) continue;
    auto name = percent_decoded(split_off(pair, '='));
    auto value = percent_decoded(pair);
    if (!name || !value) return false;
    request.parameters.emplace_back(std::move(*name), std::move(*value));
  }
  return true;
}

tl::expected<HttpRequest, HttpResponse> read_head(const boost::beast::http::request_header<>& head) {
  const auto refuse = [](std::string_view field, std::string_view complaint) {
    return tl::unexpected(HttpResponse::bad_field(field, complaint));
  };
  HttpRequest request{.method = head.method_string(), .is_http_1_0 = head.version() < 11};
  for (const auto& field : head) {
    const std::string_view name = field.name_string();
    const std::string_view value = field.value();
    const auto is_it = [&](std::string_view known) { return iequals(name, known); };
    for (const auto& [known, member] : kSingleHeaders) {
      if (is_it(known) && !std::exchange(request.*member, value).empty())
        return refuse(known, "is given twice");
    }
    if (is_it("Accept")) request.accept.append(request.accept.empty() ? "" : ",").append(value);
    if (is_it("X-Forwarded-For")) request.forwarded_for = value;
    request.forwarded |= std::ranges::any_of(kProxyHeaders, is_it);
    if (is_it("Transfer-Encoding") && !iequals(value, "chunked"))
      return refuse("Transfer-Encoding", "may only be `chunked`");
    if (is_it("Content-Encoding") && !iequals(value, "identity"))
      return refuse("Content-Encoding", "is not understood, so send the body as it is");
  }
  if (!read_target(head.target(), request)) return refuse("target", "has a % without two hex digits");
  return request;
}

HttpRequest what_was_asked(const boost::beast::http::request_header<>& head) {
  HttpRequest request{.method = head.method_string()};
  request.authorization = head[boost::beast::http::field::authorization];
  read_target(head.target(), request);
  return request;
}

void write_head(const HttpResponse& response, bool keep_alive, std::time_t date,
                std::initializer_list<std::string_view> further, std::string& out) {
  // A proxy that gathers or compresses a stream holds its events back. nginx does the first by default.
  const std::string_view handling = response.content_type == "text/event-stream"
                                        ? "no-store, no-transform\r\nX-Accel-Buffering: no"
                                        : "no-store";
  out.append("HTTP/1.1 ")
      .append(std::to_string(response.status))
      .append(" ")
      .append(reason_phrase(response.status));
  out.append("\r\nDate: ").append(http_date(date));
  if (!response.content_type.empty()) out.append("\r\nContent-Type: ").append(response.content_type);
  out.append("\r\nCache-Control: ").append(handling).append("\r\nX-Content-Type-Options: nosniff");
  out.append("\r\nConnection: ").append(keep_alive ? "keep-alive\r\n" : "close\r\n").append(response.headers);
  for (const std::string_view headers : further) out += headers;
  out += "\r\n";
}

}  // namespace larkspur
