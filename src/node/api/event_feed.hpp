// GET /v1/events and GET /v1/watches/NAME/events: the stream of one key or of a watch, as docs/shops.md
// describes it.
//
// A page that would be empty first waits until the changes that the node has noticed are on disk.
#pragma once

#include "node/api/feed.hpp"
#include "store/store.hpp"

namespace larkspur {

// The response must outlive neither `store` nor `readers`.
HttpResponse shop_events(const HttpRequest& request, Store& store, FeedReaders& readers);
HttpResponse watch_events(const HttpRequest& request, Store& store, FeedReaders& readers);

}  // namespace larkspur
