#include "node/service/logging.hpp"

#include <fmt/chrono.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <syslog.h>
#include <unistd.h>

#include <boost/json/serialize.hpp>

#include "link/clock.hpp"
#include "node/service/log_writer.hpp"
#include "node/service/systemd.hpp"

namespace larkspur {
namespace {

// Of the event that is being logged. spdlog has no way of its own to hand them to a formatter.
thread_local boost::json::object event_fields;

int priority(spdlog::level::level_enum level) {
  if (level >= spdlog::level::err) return LOG_ERR;
  if (level == spdlog::level::warn) return LOG_WARNING;
  return level == spdlog::level::info ? LOG_INFO : LOG_DEBUG;
}

std::string as_json(const spdlog::details::log_msg& line) {
  const auto milliseconds = line.time.time_since_epoch() / std::chrono::milliseconds(1);
  boost::json::object object{
      {"time", fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(milliseconds / 1000), milliseconds % 1000)},
      {"level", fmt::to_string(spdlog::level::to_string_view(line.level))},
      {"message", fmt::to_string(line.payload)}};
  for (const auto& field : event_fields) object.emplace(field.key(), field.value());
  return boost::json::serialize(object);
}

class ForPrograms final : public spdlog::formatter {
 public:
  ForPrograms(bool json, bool journal) : json_(json), journal_(journal) {}

  void format(const spdlog::details::log_msg& line, spdlog::memory_buf_t& out) override {
    if (journal_) fmt::format_to(std::back_inserter(out), "<{}>", priority(line.level));
    fmt::format_to(std::back_inserter(out), "{}\n", json_ ? as_json(line) : fmt::to_string(line.payload));
  }
  std::unique_ptr<formatter> clone() const override { return std::make_unique<ForPrograms>(json_, journal_); }

 private:
  bool json_;
  bool journal_;
};

}  // namespace

void start_logging(const LogOptions& options) {
  spdlog::set_default_logger(::isatty(STDERR_FILENO) != 0 ? spdlog::stderr_color_mt("node")
                                                          : spdlog::create<LogWriter>("node", STDERR_FILENO));
  if (const bool journal = logs_to_journal(); journal || options.json) {
    spdlog::set_formatter(std::make_unique<ForPrograms>(options.json, journal));
  } else {
    spdlog::set_pattern("%Y-%m-%dT%T.%e%z %^%l%$ %v");
  }
  set_log_level(options.level);
}

void set_log_level(spdlog::level::level_enum level) {
  spdlog::set_level(level);
  spdlog::cfg::load_env_levels();
}

void log_event(spdlog::level::level_enum level, std::string_view event, boost::json::object fields,
               std::string_view message) {
  event_fields = std::move(fields);
  event_fields["event"] = event;
  spdlog::log(level, message);
  event_fields.clear();
}

void log_exception(std::string_view during, const std::exception& error) {
  static Time quiet_until = kLongAgo;
  const Time now = monotonic_time();
  if (now < quiet_until) return;
  quiet_until = now + std::chrono::seconds(10);
  log_event(spdlog::level::err, "exception", {},
            fmt::format("gave up on {}: {}; please report this", during, error.what()));
}

}  // namespace larkspur
