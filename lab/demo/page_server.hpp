// Serves the live page, and takes its orders. docs/demo.md lists the paths.
//
// It listens on loopback only. It refuses what the node's API refuses, except the requests of its own page,
// and no other page may frame that one. A stream holds whole snapshots, so a slow reader just gets fewer.
#pragma once

#include "lab/demo/live_network.hpp"
#include "node/http/http_server.hpp"

namespace larkspur::lab {

class PageServer {
 public:
  static constexpr std::uint16_t kUsualPort = 7480;
  static constexpr std::size_t kMostConnections = 64;

  PageServer(LiveNetwork& network, asio::io_context& loop);

  // Without a port it takes the usual one, or any if that is taken. Returns the page's URL.
  tl::expected<std::string, std::string> listen(std::optional<std::uint16_t> port);
  // Sends the streams a snapshot if one is due. Call it every few milliseconds.
  void step();

 private:
  class Stream;
  HttpResponse answer(const HttpRequest& request);
  HttpResponse show(const HttpRequest& request);
  HttpResponse obey(const HttpRequest& request);
  HttpResponse obey_at_node(NodeIndex node, std::string_view order);

  LiveNetwork& network_;
  std::string event_;  // the latest snapshot, once any stream has asked for it
  Duration next_event_{};
  HttpServer server_;
};

}  // namespace larkspur::lab
