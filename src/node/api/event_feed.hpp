// GET /v1/events: the stream of one payee, as docs/shops.md describes it.
//
// A page that would be empty first waits until the changes that the node has noticed are on disk.
#pragma once

#include "node/api/feed.hpp"
#include "store/store.hpp"

namespace larkspur {

// The response must outlive neither `events` nor `readers`.
HttpResponse shop_events(const HttpRequest& request, Store& store, FeedReaders& readers);

}  // namespace larkspur
