// `--send-proxy`: the shell around `ProxiedPayments`.
//
// It makes the visits, tests the proxy every second, and keeps the list of recipients in the data folder. It
// does not know the node's peer links, so it has nothing to fall back on.
#pragma once

#include "link/proxy_probe.hpp"
#include "link/proxy_visits.hpp"
#include "node/service/cache_file.hpp"
#include "node/service/config.hpp"
#include "proxied/proxied_payments.hpp"
#include "store/store.hpp"

namespace larkspur {

class SendProxy {
 public:
  // It waits for a first test of the proxy, so that the first wallet gets a true answer. `acted` is called
  // when `payments` may have actions of its own accord. The references must outlive it.
  SendProxy(boost::asio::io_context& io, const NodeConfig& config, const Relay& relay, Store& store,
            std::size_t most_visits, std::function<void()> acted);

  ProxiedPayments& payments() { return payments_; }
  // Call after giving `payments` any input.
  void wake();
  void ban(const BannedRanges& ranges);

  ProxiedPayments::Status status() const { return payments_.status(); }
  // What is wrong with the proxy, as a sentence for the operator, if anything is.
  std::optional<std::string> problem() const;

 private:
  void test();
  void tested(ProxyState state);
  void changed();

  boost::asio::io_context& io_;
  Tcp::endpoint proxy_;
  std::function<void()> acted_;
  ProxiedPayments payments_;
  ProxyVisits visits_;
  CacheFile recipients_;
  ProxyState state_ = ProxyState::kWorks;
  std::pair<ProxyState, bool> logged_{ProxyState::kWorks, false};  // the state, and whether it was down
  Alarm alarm_;
  Alarm test_alarm_;
};

// Call it before anything is sent. It notes in the outbox whether its payments may leave only through a
// proxy. Without `--send-proxy`, it fails while such a payment is still to be sent. Those that seem expired
// are kept and not sent, since the clock may be wrong. The error is a sentence for the operator.
tl::expected<void, std::string> claim_outbox(const NodeConfig& config, Store& store);
// For those that come to need the proxy later, by a fork or because the pool has dropped them.
void log_withheld(std::size_t count);

}  // namespace larkspur
