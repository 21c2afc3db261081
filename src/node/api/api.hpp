// The routes of the HTTP API. docs/interfaces.md fixes them, and docs/shops-and-wallets/api.md lists what we
// add.
#pragma once

#include "node/api/batches.hpp"
#include "node/api/block_intake.hpp"
#include "node/api/health.hpp"
#include "node/api/pool_feed.hpp"
#include "node/http/access.hpp"

namespace larkspur {

struct Api {
  const NodeProgram& program;
  const PaymentKeeper& keeper;
  Store& store;
  Submissions& submissions;
  Batches& batches;
  BlockIntake& blocks;
  PoolFeed feed;
  Health health;
  Token chain_token;
  std::optional<Token> token;  // demanded of every request but a block, if there is one
  FeedReaders readers;

  void handle(const HttpRequest& request, HttpReply reply);
  BodyAllowance allow_body(const HttpRequest& head) const;
  // Of a caller who may not make this request.
  std::optional<HttpResponse> refusal(const HttpRequest& request) const;
};

}  // namespace larkspur
