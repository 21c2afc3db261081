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

#include "larkspur/protocol/net_address.hpp"
#include "larkspur/protocol/time.hpp"

namespace larkspur {

class BodyStream;

// Good until the handler returns, since the views are into the connection's buffers. A missing header is
// empty.
struct HttpRequest {
  std::string_view method;
  std::string path;  // this and the parameters are percent-decoded
  std::vector<std::pair<std::string, std::string>> parameters;
  std::string_view body;
  std::string_view host;  // the target's, if that is a whole URL
  std::string_view origin;
  std::string_view referer;
  std::string_view fetch_site;  // Sec-Fetch-Site, which only browsers send
  std::string_view authorization;
  std::string_view content_type;
  std::string accept;
  std::string_view last_event_id;
  bool forwarded = false;  // a proxy says that it passed this on
  bool is_http_1_0 = false;
  std::string_view forwarded_for;  // the last X-Forwarded-For
  // Only a server that is open to anybody sets these three.
  NetAddress caller;     // one machine: callers.hpp
  bool trusted = false;  // it came from a trusted proxy
  bool crowded =
      false;  // the caller, or all callers, hold so many connections that it must not be kept waiting
  Time awaited_since = kNever;  // its client can have begun to send it no sooner
  // Whether the client has closed its side. It may have given up, or it may still wait for the answer. Only
  // the thread that has the socket may ask.
  std::function<bool()> client_has_closed = [] { return false; };
  std::string* movable_body = nullptr;   // what `body` is a view of, if that may be taken
  std::shared_ptr<BodyStream> stream{};  // in place of `body`, if that is large and `BodyLimits::streams`

  // `body` is no good afterwards.
  std::string take_body() const {
    return movable_body != nullptr ? std::move(*movable_body) : std::string(body);
  }
  std::optional<std::string_view> parameter(std::string_view name) const;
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
using HttpHandler = std::function<void(const HttpRequest&, HttpReply)>;

// What is left of a request for the node's event loop, or else its answer, if that needs none of the node's
// state.
using PreparedRequest = tl::expected<HttpHandler, HttpResponse>;

inline void answer_prepared(PreparedRequest prepared, const HttpRequest& request, HttpReply reply) {
  prepared ? (*prepared)(request, std::move(reply)) : reply(std::move(prepared.error()));
}

struct BodyLimits {
  std::size_t each = 0;      // 0 for the usual limit
  std::size_t together = 0;  // of all unanswered requests to the same path; well above `each`
  bool streams = false;      // it has no limit, and the handler is called before it has come
};

// Asked about a request, before its body is read, if that may be larger than usual. The answer is how large
// it may be, or a refusal.
using BodyAllowance = tl::expected<BodyLimits, HttpResponse>;

// The first query parameter that is none of these, or is given twice. A filter that was passed over would
// show a shop everyone's payments, or hide some of its own.
std::optional<BadField> unusable_parameter(const HttpRequest& request,
                                           std::span<const std::string_view> known);

// For a Content-Type header.
bool is_media_type(std::string_view header, std::string_view type);
// Whether an Accept header names this type, and wants it no less than JSON, which is the usual answer.
bool accepts(std::string_view header, std::string_view type);
// Removes and returns what comes before the first `separator`.
std::string_view split_off(std::string_view& text, char separator, bool remove_separator = true);
std::string_view reason_phrase(unsigned status);

}  // namespace larkspur
