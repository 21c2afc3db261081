// `--public-api`: the requests that anybody may make, so that wallets need no node of their own.
// docs/operators/gateway.md describes them.
//
// No answer may depend on the node's stems or own payments. So it reads only the pool, the ledger and the
// policy, and its wallets are the relay's guests: relay/guests/guest_payments.hpp.
//
// Nor may an answer's speed, and yet all share one event loop and one disk. So each answer is held until a
// fixed time after its request, its *beat*. The gateway's sockets have a thread of their own, which keeps
// that time and turns away callers who are over their limit.
#pragma once

#include "node/api/api.hpp"
#include "node/gateway/bulletin.hpp"
#include "node/gateway/caller_limits.hpp"
#include "node/http/loop_thread.hpp"

namespace larkspur {

class Gateway {
 public:
  // The references must outlive it. `submitted` is called whenever the relay has been given payments.
  Gateway(boost::asio::io_context& io, Api& api, Relay& relay, WorkerPool& workers,
          std::size_t most_connections, std::function<void()> submitted);

  // Returns the address as bound.
  tl::expected<Address, std::string> listen(const Address& address);
  // Wallets that wait for the disk get their answers first.
  void stop(std::function<void()> stopped);

  // From now on every post is refused, even a repeat, so that the answer says nothing of what the node holds.
  void drain() { draining_ = true; }

  // As `--public-api-rate`.
  void set_rate(std::size_t per_second);

  Submissions& submissions() { return submissions_; }
  // Call once the relay has been told. If the chain may have confirmed a payment that the pool lacks, readers
  // of the payees' list are told of a gap.
  void block_taken(const Block& block);
  // Call whenever a step may have begun or ended.
  void store_changed();
  // For the node's own /metrics. All are zero without a gateway.
  static std::string metrics(const Gateway* gateway);

 private:
  // These run on the sockets' thread.
  HttpServer::Hooks hooks();
  PreparedRequest prepare(const HttpRequest& request);
  PreparedRequest route(const HttpRequest& request);
  PreparedRequest search(const HttpRequest& request, Bulletin::List list);

  void publish();
  void turn_pages(Time now);
  HttpResponse page(const std::string& path) const;

  boost::asio::io_context& io_;
  Api& api_;
  const Relay& relay_;
  Policy& policy_;
  PaymentKeeper keeper_;
  Submissions submissions_;
  Bulletin bulletin_;
  // The chain's own pages, by path. They change with each entry, so they wait a period too.
  std::map<std::string, boost::json::object> drafts_;
  std::map<std::string, boost::json::object> pages_;
  Time next_batch_at_ = kLongAgo;
  Alarm alarm_;
  std::size_t rate_ = api_.health.config.public_api_rate;

  CallerLimits limits_;
  std::atomic<std::uint64_t> served_ = 0;
  std::atomic<std::uint64_t> limited_ = 0;
  std::atomic<bool> draining_ = false;
  bool suspects_proxy_ = false;  // and has said so

  boost::asio::io_context sockets_{BOOST_ASIO_CONCURRENCY_HINT_UNSAFE_IO};
  HttpServer server_;
  std::optional<LoopThread> thread_;
};

}  // namespace larkspur
