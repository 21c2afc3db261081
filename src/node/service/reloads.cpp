#include "node/service/reloads.hpp"

#include <fmt/format.h>

namespace larkspur {
namespace {

void copy_reloadable(const NodeConfig& from, NodeConfig& to) {
  to.log.level = from.log.level;
  to.ban_list = from.ban_list;
  to.banned = from.banned;
  to.max_inbound = from.max_inbound;
  to.public_api_rate = from.public_api_rate;
  to.settings.pool_bytes = from.settings.pool_bytes;
}

// A pipe would now seem empty, or keep its reader waiting.
std::optional<std::string> why_not_again(const std::filesystem::path& file) {
  if (std::error_code ignored; !is_fifo(file, ignored) && !is_socket(file, ignored)) return std::nullopt;
  return fmt::format("{}: is a pipe, which can be read only once", file.string());
}

}  // namespace

Reloads::Reloads(boost::asio::signal_set& hangups, const ConfigSource& source, NodeConfig& running,
                 std::size_t most_inbound, std::function<void()> changed)
    : source_(source),
      running_(running),
      changed_(std::move(changed)),
      most_inbound_(most_inbound),
      hangups_(hangups) {
  await_signal();
}

void Reloads::await_signal() {
  hangups_.async_wait([this](boost::system::error_code error, int) {
    if (error) return;
    reader_.run(1, [this, loop = hangups_.get_executor()] {
      boost::asio::post(loop, [this, fresh = read()] {
        take(fresh);
        await_signal();
      });
    });
  });
}

tl::expected<NodeConfig, std::string> Reloads::read() const {
  try {
    if (const auto why = why_not_again(source_.file.value_or(""))) return tl::unexpected(*why);
    return source_.read().and_then([](const NodeConfig& config) {
      const auto why = why_not_again(config.ban_list);
      return why ? tl::unexpected(*why) : with_ban_list(config);
    });
  } catch (const std::exception& error) {
    return tl::make_unexpected(error.what());
  }
}

void Reloads::take(const tl::expected<NodeConfig, std::string>& fresh) {
  const auto fail = [](std::string_view why) {
    log_event(spdlog::level::err, "reload-failed", {}, fmt::format("SIGHUP changes nothing: {}", why));
  };
  if (!fresh) return fail(fresh.error());
  if (fresh->max_inbound > most_inbound_)
    return fail(
        fmt::format("max_inbound: over {} needs a restart, to share out the open files anew", most_inbound_));
  NodeConfig applied = source_.at_start;
  copy_reloadable(*fresh, applied);
  copy_reloadable(*fresh, running_);
  set_log_level(running_.log.level);
  changed_();
  const bool needs_restart = applied != *fresh;
  log_event(needs_restart ? spdlog::level::warn : spdlog::level::info, "reloaded",
            {{"banned_ranges", running_.banned.count()}, {"needs_restart", needs_restart}},
            fmt::format("SIGHUP has reloaded the log's level, the limits and {} banned ranges{}",
                        running_.banned.count(), needs_restart ? "; the other changes need a restart" : ""));
}

}  // namespace larkspur
