// POST /v1/watches/NAME/keys and DELETE /v1/watches/NAME, as docs/shops-and-wallets/many-keys.md describes
// them. Each is answered once all that the node knows of its watches is on disk, so a repeat is safe too.
#pragma once

#include <deque>

#include "node/http/http.hpp"
#include "store/store.hpp"

namespace larkspur {

class Watches {
 public:
  static constexpr std::string_view kPath = "/v1/watches/";
  static constexpr std::size_t kMostKeys = 10'000;
  // With room for any way of indenting.
  static constexpr BodyLimits kBodies{128 * kMostKeys, std::size_t{16} << 20};

  explicit Watches(Store& store) : store_(store) {}

  // The name in a path under `kPath`.
  static tl::expected<std::string, BadField> name_in(std::string_view path);
  static HttpResponse no_such_watch();

  // These two are parts of `Api::prepare`.
  PreparedRequest prepare_change(const HttpRequest& request);
  PreparedRequest prepare_end(const HttpRequest& request);
  // Call after each poll of the store.
  void store_changed();

 private:
  struct Waiting {
    std::uint64_t tasks = 0;  // of the shops' events
    HttpResponse response;
    HttpReply reply;
  };

  void reply_once_synced(HttpResponse response, HttpReply reply);

  Store& store_;
  std::deque<Waiting> waiting_;
};

}  // namespace larkspur
