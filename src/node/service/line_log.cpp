#include "node/service/line_log.hpp"

#include "node/service/logging.hpp"

namespace larkspur {
namespace {

constexpr Duration kLookAtLineEvery = 1s;

}  // namespace

LineLog::LineLog(boost::asio::io_context& io, const Relay& relay)
    : relay_(relay), alarm_(io, [this] { look(); }) {
  alarm_.ring_by(monotonic_time());
}

void LineLog::look() {
  alarm_.ring_by(monotonic_time() + kLookAtLineEvery);
  if (std::exchange(too_thin_, relay_.line_too_thin()) == relay_.line_too_thin()) return;
  if (!too_thin_) {
    return log_event(spdlog::level::info, "line-recovered", {},
                     "the line carries the network again, and the node fetches what it has missed");
  }
  log_event(spdlog::level::warn, "line-too-thin", {},
            "not watching: payments are made faster than this node can take them in. It needs a faster "
            "download, or more cores if those are full. Its own payments still leave, and it recovers by "
            "itself when the load falls");
}

}  // namespace larkspur
