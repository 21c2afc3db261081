// The node's log, on standard error: lines for people, or one JSON object a line for programs.
//
// An object has `time` (UTC), `level` and `message`, and an event adds its own fields. No line names a
// transaction. Under systemd each line starts with its priority, which the journal takes off again.
#pragma once

#include <spdlog/common.h>

#include <boost/json/object.hpp>

namespace larkspur {

struct LogOptions {
  // JSON lets programs read the log, and the debug level adds inbound links and discovery's visits. Neither
  // gain was measured. Both are off, so that people can read the log. Turn on the first for a log collector,
  // and the second to trace a link. No journal entry covers them; packaging/node.toml and
  // docs/operators/operating.md do.
  bool json = false;
  spdlog::level::level_enum level = spdlog::level::info;

  bool operator==(const LogOptions&) const = default;
};

// Sets up spdlog's default logger. $SPDLOG_LEVEL overrides the level.
void start_logging(const LogOptions& options);
void set_log_level(spdlog::level::level_enum level);

// `event` is a name that programs may rely on, as they may on `fields`. The message says the same to people.
void log_event(spdlog::level::level_enum level, std::string_view event, boost::json::object fields,
               std::string_view message);

// An exception has ended the work for one connection, and the node goes on. At most 6 lines a minute, since a
// stranger may be able to repeat it.
void log_exception(std::string_view during, const std::exception& error);

}  // namespace larkspur
