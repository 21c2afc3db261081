// A running node: the relay, with real links, a real disk and the HTTP API around it.
//
// One thread takes every decision. A payment's path: HttpServer, Api, Submissions, Relay,
// Store (outbox) and back to the wallet; then Relay, PeerLinks and the network; and when it returns as
// fluff, PeerLinks, Relay, Store (pool) and PoolFeed.
#pragma once

#include "node/http/http.hpp"
#include "node/service/reloads.hpp"
#include "store/store.hpp"

namespace larkspur {

// Runs until SIGTERM or SIGINT. The error, a sentence for the operator, is why it could not start or go on.
// An exception that belongs to no connection may leave anything half done. So the node then starts again from
// its disk, in the same process.
tl::expected<void, std::string> serve(const NodeProgram& program, NodeConfig config,
                                      const ConfigSource& source);

// What a node's sockets would drive.
struct NodeDoors {
  boost::asio::io_context& io;
  Endpoint& relay;
  std::function<void()> relay_had_input;
  std::function<void(const HttpRequest&, HttpReply)> api;
};
using NodeDriver = std::function<void(const NodeDoors&)>;

// The same node, but it listens nowhere. `drive` runs its event loop, and it stops when that returns. This is
// how tests/model holds the store to its promises.
tl::expected<void, std::string> serve_without_sockets(const NodeProgram& program, const NodeConfig& config,
                                                      const StoreOptions& options, const NodeDriver& drive);

}  // namespace larkspur
