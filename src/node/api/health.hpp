// How a node is doing, for /v1/status, /v1/peers and /metrics. Nothing here counts or names a stem.
#pragma once

#include "link/peer_links.hpp"
#include "node/api/submissions.hpp"
#include "node/service/config.hpp"
#include "node/service/link_log.hpp"

namespace larkspur {

struct Health {
  const NodeProgram& program;
  const Settings& settings;
  const Relay& relay;
  const Pool& pool;
  const Ledger& ledger;
  const PeerLinks& links;
  const Submissions& submissions;
  const NodeConfig& config;
  const LinkLog& link_log;
  const AddressBook& book;

  HttpResponse status() const;
  HttpResponse peers() const;
  HttpResponse metrics() const;
};

}  // namespace larkspur
