// GET /v1/events and GET /v1/watches/NAME/events: the stream of one key or of a watch, as docs/shops.md
// describes it.
//
// A page is *caught up* if it has every event that arose before its request. One that would be empty waits
// for the disk until it is, or is refused. A watch's page always waits, since a busy one may never be empty.
// It then says whether it is, and how the node stood at that moment: no second request could be sure of the
// same moment.
#pragma once

#include "node/api/feed.hpp"
#include "store/store.hpp"
#include "watch/watch.hpp"

namespace larkspur {

// A response must outlive none of these.
struct EventSources {
  Store& store;
  const Relay& relay;
  Watch& watch;
  FeedReaders& readers;
};

HttpResponse shop_events(const HttpRequest& request, const EventSources& node);
HttpResponse watch_events(const HttpRequest& request, const EventSources& node);

}  // namespace larkspur
