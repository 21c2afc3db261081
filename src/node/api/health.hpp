// How a node is doing, for /v1/status, /v1/peers, /readyz, /livez and /metrics. Nothing here counts or names
// a stem. Only /v1/peers tells of the quiet links.
#pragma once

#include "link/peer_links.hpp"
#include "node/api/own_traces.hpp"
#include "node/api/submissions.hpp"
#include "node/service/config.hpp"
#include "node/service/disk_gauge.hpp"
#include "node/service/link_log.hpp"
#include "watch/watch.hpp"

namespace larkspur {

struct Health {
  const NodeProgram& program;
  const Settings& settings;
  const Relay& relay;
  Watch& watch;
  const Pool& pool;
  const Store& store;
  const PeerLinks& links;
  const Submissions& submissions;
  const NodeConfig& config;
  const LinkLog& link_log;
  const Discovery& discovery;
  OwnTraces& traces;
  const SendProxy* send_proxy = nullptr;
  bool disk_failed = false;
  bool draining = false;
  DiskGauge disk{};

  // An open ledger needs no blocks, but may have missed a fork of those that it has. Without any, nothing.
  std::optional<bool> is_ledger_current() const;
  HttpResponse status() const;
  HttpResponse peers() const;
  HttpResponse metrics() const;
  // Whether wallets should be sent here. With `watching=true`, also whether shops should.
  HttpResponse readiness(const HttpRequest& request) const;
  // The same for a gateway's callers, who are told no reason, and nothing of the node's own payments.
  HttpResponse public_readiness() const;
  // Whether the process should be left running. A node with no peers should, since a restart finds it none.
  HttpResponse liveness() const;

 private:
  // The relay counts what it has declined as dealt with, so that the first block can make the ledger current.
  // But without a ledger it declines everything, and has then not caught up.
  bool awaits_ledger(const RelayStatus& status) const;
  RelayStatus relay_status(Now now) const;
};

}  // namespace larkspur
