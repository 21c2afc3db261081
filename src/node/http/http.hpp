// An HTTP request and its answer, as the API sees them: no sockets.
#pragma once

#include <boost/json/value.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <tl/expected.hpp>
#include <vector>

#include "larkspur/protocol/time.hpp"

namespace larkspur {

// Views into the connection's buffers, good until the handler returns. A missing header is empty.
struct HttpRequest {
  std::string_view method;
  std::string_view path;
  std::string_view query;
  std::string_view body;
  std::string_view host;
  std::string_view origin;
  std::string_view fetch_site;  // Sec-Fetch-Site, which only browsers send
  std::string_view authorization;
  std::string_view content_type;
  std::string_view accept;
  std::string_view last_event_id;
  Time awaited_since = kNever;  // when its connection was accepted, or had its last answer
  // Whether the client has closed its side. It may have given up, or it may still wait for the answer.
  std::function<bool()> client_has_closed;

  // The first query parameter of that name, as it was sent.
  std::optional<std::string_view> parameter(std::string_view name) const;
  // The name of the first query parameter that is none of these, fit to be shown.
  std::optional<std::string> parameter_not_among(std::span<const std::string_view> known) const;
};

struct HttpResponse;

// A body that is made a piece at a time, and only when the reader has taken the last piece.
class BodySource {
 public:
  enum class Next : std::uint8_t {
    kMore,   // ask again
    kLater,  // ask again after `HttpServer::resume_bodies`, or in a second
    kDone,
    kRefused,  // answer with `refusal` after all; only if no piece has had anything in it
  };
  virtual ~BodySource() = default;
  // Appends a piece, which may be empty, in well under a millisecond.
  virtual Next produce(std::string& out) = 0;
  virtual HttpResponse refusal() const;
};

struct HttpResponse {
  unsigned status = 200;
  std::string_view content_type;
  std::string headers;  // further ones, each ending in CRLF
  std::string body;
  std::unique_ptr<BodySource> source;  // in place of `body`

  static HttpResponse json(unsigned status, const boost::json::value& value);
  // An RFC 9457 problem document. A 503 says when to retry.
  static HttpResponse problem(unsigned status, std::string_view code, std::string_view detail,
                              const boost::json::object& further = {});
  // A 400 that names the parameter or member which is wrong. `complaint` continues a sentence about it.
  static HttpResponse bad_field(std::string_view field, std::string_view complaint);
};

// What a parser gives for `HttpResponse::bad_field`.
struct BadField {
  std::string field;
  std::string complaint;

  HttpResponse response() const { return HttpResponse::bad_field(field, complaint); }
};

inline tl::unexpected<BadField> wrong_field(std::string field, std::string complaint) {
  return tl::unexpected(BadField{std::move(field), std::move(complaint)});
}

// To be called once, now or later.
using HttpReply = std::function<void(HttpResponse)>;

struct BodyLimits {
  std::size_t each = 0;      // 0 for the usual limit
  std::size_t together = 0;  // of all unanswered requests to the same path; well above `each`
};

// Asked about a request, before its body is read, if that may be larger than usual. The answer is how large
// it may be, or a refusal.
using BodyAllowance = tl::expected<BodyLimits, HttpResponse>;

// For a Content-Type header, and for the list in an Accept header.
bool is_media_type(std::string_view header, std::string_view type);
bool accepts(std::string_view header, std::string_view type);
std::string_view reason_phrase(unsigned status);

}  // namespace larkspur
