// The routes of the HTTP API. docs/interfaces.md fixes them, and docs/shops-and-wallets/api.md lists what we
// add.
#pragma once

#include "node/api/batches.hpp"
#include "node/api/chain_intake.hpp"
#include "node/api/drafts.hpp"
#include "node/api/drain.hpp"
#include "node/api/event_feed.hpp"
#include "node/api/health.hpp"
#include "node/api/policy_answers.hpp"
#include "node/api/pool_changes.hpp"
#include "node/api/pool_feed.hpp"
#include "node/api/watches.hpp"
#include "node/http/access.hpp"
#include "node/http/http_server.hpp"
#include "node/service/descriptors.hpp"

namespace larkspur {

struct Api {
  const NodeProgram& program;
  const PaymentKeeper& keeper;
  Store& store;
  Submissions& submissions;
  Batches& batches;
  ChainIntake& chain;
  PoolFeed feed;
  PoolChanges& changes;
  PolicyAnswers answers;
  BodyLists lists;
  Health health;
  Token chain_token;
  std::optional<Token> token;  // for every request but the chain's, or a probe
  FeedReaders readers{DescriptorShares::kMostReaders};
  Watches watches{store};
  std::function<std::string()> more_metrics = [] { return ""; };
  Drafts* drafts = nullptr;
  Drain* drain = nullptr;
  bool suspects_proxy = false;  // and has said so

  void handle(const HttpRequest& request, HttpReply reply) {
    answer_prepared(prepare(request), request, std::move(reply));
  }
  HttpServer::Hooks hooks();
  EventSources event_sources() { return {store, health.relay, health.watch, readers}; }
  // These may run on any one thread. They read only what never changes while the node listens.
  PreparedRequest prepare(const HttpRequest& request);
  BodyAllowance allow_body(const HttpRequest& head) const;
  std::string headers_for(const HttpRequest& head) const;
  std::function<void()> after_unhandled(const HttpRequest& head) const;
  // Of a caller who may not make this request.
  std::optional<HttpResponse> refusal(const HttpRequest& request) const;
};

}  // namespace larkspur
