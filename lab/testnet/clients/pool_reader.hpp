// Reads one node's pool through its HTTP API all through a run: in pages, and for some nodes live as well.
#pragma once

#include <utility>
//
#include <boost/asio/steady_timer.hpp>
#include <boost/json/value.hpp>
#include <map>
#include <mutex>

#include "lab/testnet/clients/api_client.hpp"
#include "lab/testnet/clients/pool_history.hpp"
#include "lab/testnet/clients/sent_transactions.hpp"
#include "lab/testnet/clients/share.hpp"
#include "lab/testnet/machine/stopwatch.hpp"

namespace larkspur::lab {

// Any thread may call it. Its loop must have stopped before it is destroyed.
class PoolReader {
 public:
  // Called on the reader's thread, once for each entry, with the time that a judge is to believe.
  using OnDelivery = std::function<void(NodeIndex, const TxId&, Duration)>;
  struct Shared {
    const Plan& plan;
    const Stopwatch& stopwatch;
    const SentTransactions& sent;
    const Share& share;
    Lateness& live_lag;      // from an entry's `at_ms` until a live stream showed it
    OnDelivery on_delivery;  // may be empty
  };

  PoolReader(const Shared& shared, NodeIndex node, asio::io_context& loop, bool live);

  // The node runs, and its API is at this port.
  void running(std::uint16_t port);
  void paused();
  void killed(bool wiped);
  // Reads now, rather than at the next regular turn.
  void hurry();
  void forget_before(Duration at);

  // When the last read that reached the stream's end was asked for.
  Duration read_through() const { return read_through_; }
  // How the node's answers broke the API's format, if they did.
  std::optional<std::string> complaint() const;
  template <typename Look>
  auto inspect(const Look& look) const {
    const std::lock_guard lock(mutex_);
    return look(history_);
  }

 private:
  void take_turn();
  void read_page();
  void take_epoch(const ApiClient::Reply& reply);
  void take_page(const ApiClient::Reply& reply, Duration asked);
  void follow();
  void take_event(std::string_view data);
  std::pair<PoolHistory::Entry, TxId> parse(const boost::json::value& entry);
  Duration true_time(std::uint64_t seq, Duration claimed);

  const Shared& shared_;
  NodeIndex node_;
  bool live_;
  ApiClient client_;
  asio::steady_timer timer_;
  std::atomic<Duration> read_through_{Duration::min()};

  mutable std::mutex mutex_;
  PoolHistory history_;
  std::optional<std::string> complaint_;
  std::uint16_t port_ = 0;                 // 0 while the node is down or paused
  std::uint32_t life_ = 0;                 // answers from a node that has since been killed are dropped
  Duration stopped_at_ = Duration::min();  // when it was last paused or killed
  std::map<std::pair<std::uint64_t, Duration>, Duration> first_seen_;  // by `seq` and claim
  // It is asked for anew after each start, since `history_` itself judges whether the log is the same.
  std::string epoch_;
  bool reading_ = false, following_ = false;
};

}  // namespace larkspur::lab
