// GET /v1/pool/changes: all that a reader needs to keep an exact copy of the pool's open entries.
//
// A reader is two numbers: how far it has walked the pool's log, and how far it has read the `ChangeLog`. It
// takes every change before it walks on. So a change behind it is news to it, and one ahead of it is not.
//
// Nothing is kept on disk, or without readers. A cursor that can't be continued gets `reset`, and the whole
// pool again. That follows a restart, a clock that is put back, and a reader that falls far behind.
#pragma once

#include "larkspur/relay.hpp"
#include "node/api/change_log.hpp"
#include "node/api/feed.hpp"

namespace larkspur {

class PoolChanges final : private PoolObserver {
 public:
  // After the last reader has read.
  static constexpr Duration kKeptFor = std::chrono::minutes(5);
  // Readers are woken for many changes at once.
  static constexpr Duration kGatheredFor = std::chrono::milliseconds(20);

  // `wake_readers` is `HttpServer::resume_bodies`.
  PoolChanges(boost::asio::io_context& io, Relay& relay, const Pool& pool, const Chain& chain,
              std::function<void()> wake_readers);
  ~PoolChanges() override { relay_.observe(nullptr); }

  // The response must outlive neither this nor `readers`.
  HttpResponse answer(const HttpRequest& request, FeedReaders& readers);

 private:
  class Reader;

  void changed(Position position) override;
  void expired(bool some_came_back) override;
  void wake_soon();
  // For a reader, and made anew if there is none.
  ChangeLog& log();

  Relay& relay_;
  const Pool& pool_;
  const Chain& chain_;
  std::optional<ChangeLog> log_;
  std::uint64_t epoch_ = 0;  // names `log_` in cursors
  Time read_at_ = kLongAgo;
  Alarm alarm_;
};

}  // namespace larkspur
