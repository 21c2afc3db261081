// HTTP/1.1 with keep-alive, and with a limit on everything that a client controls.
//
// The sockets may have an event loop of their own, on another thread. That one reads and parses requests,
// calls the `Hooks`, and writes the answers. Handlers and their bodies always run on the node's loop, in the
// `Answerer`. While many requests are being worked on, new ones cross over together, once a millisecond.
//
// A request has at most 8 KiB of headers in 100 fields, 16 KiB of body, and 10 s from its first byte to its
// last. The `Gate` may allow it a larger body, which may take a minute. A connection may idle for 2 minutes,
// and a reader may leave a piece of an answer untaken, or unacknowledged by its machine, for 1.
//
// The gate may instead let a body stream. It may then pause for a minute at a time. If it is answered before
// its end, the rest is read and dropped, since many clients read no answer until they have sent everything.
//
// Three things are limited for all connections together: their number, the large bodies of each path from
// their head to their answer, and the answers that clients have yet to take. At each limit, a newcomer pushes
// out whichever has kept us waiting longest, for its request or to take its answer. So clients that stall
// keep nobody out. A request that is being worked on, and a body that has a source, are never pushed out.
// While those have all the room, newcomers wait in the kernel.
//
// A connection is a stranger's until the gate or the handler has let a request of it pass. While strangers
// have half of the room, a newcomer pushes out one of them. So they can't end a wallet's keep-alive.
//
// A server may be open to anybody. It then tells callers apart. A connection is a stranger's again, and ends
// after its answer, if that is 429 or its caller has too many.
//
// The handler answers HEAD as it would GET, and the body is left out here. A stream of events ends within a
// second once its reader has closed its side.
//
// An exception from the parser, the handler or a source closes that one connection.
#pragma once

#include <array>
#include <list>
#include <map>

#include "link/listener.hpp"
#include "node/http/answerer.hpp"
#include "node/http/loop_watch.hpp"

namespace larkspur {

class HttpServer {
 public:
  static constexpr std::size_t kMostUntakenBytes = std::size_t{64} << 20;

  using Gate = std::function<BodyAllowance(const HttpRequest& head)>;
  struct OpenToAnybody {
    std::vector<NetAddress> trusted_proxies;  // without ports
    std::size_t connections_of_a_caller = 0;
    // An answer leaves a whole number of these after its request came. Its body must come in one piece.
    std::function<Duration(const HttpRequest&)> beat;
    // Called only as it leaves, so that nothing else shows when it was ready.
    std::function<void(const NetAddress& caller, std::size_t bytes)> answered;
  };
  // They run on the sockets' thread.
  struct Hooks {
    // Does whatever needs none of the node's state. So a stranger never reaches the node's loop.
    std::function<PreparedRequest(const HttpRequest&)> prepare;
    Gate gate;
    // For every answer to a request, also those that the server gives by itself. Each ends in CRLF.
    std::function<std::string(const HttpRequest& head)> headers;
    std::optional<OpenToAnybody> open{};
    // What the node's loop must do, if anything, should this request be refused, break off or take 5 s
    // before its handler has it. That is on its way to the loop before any answer leaves.
    std::function<std::function<void()>(const HttpRequest& head)> unhandled{};
    // Whether it is a submission. While the disk holds up the node's loop, the server refuses those itself.
    std::function<bool(const HttpRequest&)> submits{};
    // Only tests want it shorter.
    Duration untaken_for = std::chrono::minutes(1);
  };

  // Every call comes from the thread of `io`. `sockets` must not run before `listen` has returned.
  HttpServer(boost::asio::io_context& io, boost::asio::io_context& sockets, std::size_t max_connections,
             Hooks hooks);
  // All on one loop.
  HttpServer(boost::asio::io_context& io, std::size_t max_connections, const HttpHandler& handler,
             Gate gate = {})
      : HttpServer(io, io, max_connections,
                   {[handler](const HttpRequest&) { return handler; }, std::move(gate)}) {}
  // Neither loop may be running, or run again.
  ~HttpServer();

  // Returns the address as bound.
  tl::expected<Address, std::string> listen(const Address& address);
  // There may be more for the bodies that said `kLater`.
  void resume_bodies() { answerer_.resume_bodies(); }
  // Takes no more requests, and calls `stopped` once those that the handler has had are answered and the
  // answers are written, or after 2 s. Later calls do nothing.
  void stop(std::function<void()> stopped);
  // As `OpenToAnybody::connections_of_a_caller`. This call alone comes from the sockets' thread.
  void limit_callers(std::size_t connections) {
    if (hooks_.open) hooks_.open->connections_of_a_caller = connections;
  }
  // How many connections an exception has closed. Each is a bug of ours.
  std::uint64_t exceptions() const { return answerer_.exceptions(); }

 private:
  class Connection;
  using ConnectionPtr = std::shared_ptr<Connection>;
  using Connections = std::list<ConnectionPtr>;
  struct Budget {
    explicit Budget(std::size_t bytes) : most(bytes) {}
    std::size_t most;
    std::size_t used = 0;
  };

  std::array<Connections*, 3> all() { return {&strangers_, &waiting_, &answering_}; }
  std::size_t count() const { return strangers_.size() + waiting_.size() + answering_.size(); }
  bool make_room(const Budget& budget, std::size_t bytes);
  void accept(Tcp::socket socket);
  void look_at_listener();
  void pace_listener();
  void sweep();
  bool refuse_held_up(LoopWatch::Look now);

  Mailbox to_answerer_;
  Mailbox to_sockets_;
  Answerer answerer_;

  // The rest is for the sockets' thread.
  boost::asio::io_context& sockets_;
  std::size_t max_connections_;
  Hooks hooks_;
  std::unique_ptr<Listener> listener_;
  Time none_waited_at_ = kLongAgo;  // a connection that has yet to be accepted was made after this
  // Every open connection is in one of these.
  Connections strangers_;  // these two wait for their clients, the longest first
  Connections waiting_;
  Connections answering_;
  std::size_t with_handlers_ = 0;                     // requests whose answers have not begun
  std::map<std::string, Budget> bodies_;              // by the paths that the gate allows large ones
  std::map<NetAddress, std::size_t> connections_of_;  // by the caller of their last request
  Budget answers_{kMostUntakenBytes};
  std::function<void()> stopped_;
  Time stop_by_ = kNever;
  Alarm sweep_alarm_;  // one timer for all, so that a request costs no timer calls
  LoopWatch loop_watch_;
};

}  // namespace larkspur
