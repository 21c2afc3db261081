// SIGHUP: the node reads its configuration and its ban list again, and takes what can change while it runs.
// That is `log_level`, `ban_list`, `max_inbound`, `pool_mb` and `public_api_rate`.
//
// The files are read off the event loop, since they may be long or on a slow disk. If either has a fault,
// nothing changes. Each reload ends in one line of the log.
#pragma once

#include "node/service/config.hpp"
#include "program/lazy_threads.hpp"
//
#include <boost/asio/signal_set.hpp>

namespace larkspur {

struct ConfigSource {
  NodeConfig at_start;                                          // as `read` gave it then
  std::optional<std::filesystem::path> file;                    // that `read` reads
  std::function<tl::expected<NodeConfig, std::string>()> read;  // as `read_config`
};

class Reloads {
 public:
  // It changes `running`, and then calls `changed`. The references must outlive it.
  Reloads(boost::asio::signal_set& hangups, const ConfigSource& source, NodeConfig& running,
          std::size_t most_inbound, std::function<void()> changed);

 private:
  void await_signal();
  tl::expected<NodeConfig, std::string> read() const;
  void take(const tl::expected<NodeConfig, std::string>& fresh);

  const ConfigSource& source_;
  NodeConfig& running_;
  std::function<void()> changed_;
  std::size_t most_inbound_;
  boost::asio::signal_set& hangups_;
  LazyThreads reader_;
};

}  // namespace larkspur
