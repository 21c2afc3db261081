// One life of a real node: its store, relay, policy and API, wired as `larkspur node --ledger chain` wires
// them. This is the only file that knows how. The rest of the model speaks HTTP requests and peer messages.
#pragma once

#include <boost/json/object.hpp>

#include "larkspur/protocol/endpoint.hpp"
#include "tests/model/machine/disk.hpp"

namespace larkspur {
struct HttpRequest;
struct NodeDoors;
}  // namespace larkspur

namespace larkspur::model {

struct Answer {
  unsigned status = 0;  // 0 if none came in time
  boost::json::object body;

  std::string code() const;  // of a refusal; otherwise the status
};

// Thrown at whoever waits for a node that has died.
struct Died {};

// The far ends of the node's links.
class Network {
 public:
  virtual ~Network() = default;
  // Takes the node's messages, and gives it those that are due. Returns whether it gave any.
  virtual bool exchange(Endpoint& relay, Now now) = 0;
  virtual Time next_message_at() const = 0;
};

class TestedNode {
 public:
  struct Start {
    std::uint64_t boot = 1;  // of the machine
    // If set, the ledger counts as large, and memory may hold this many accounts.
    std::optional<std::size_t> accounts_held{};
  };
  // Starts a node on the disk, and stops it when `live` returns. The error is why it would not start.
  static std::optional<std::string> run(Disk& disk, Network& network, Start start,
                                        const std::function<void(TestedNode&)>& live);

  Answer get(std::string_view path, std::string_view query = {});
  // Nothing unless the node answers at once.
  std::optional<Answer> peek(std::string_view path);
  // What a stream has at once, as if it were a page of `entries`.
  Answer stream(std::string_view path, std::string_view query);
  Answer send(std::string_view method, std::string path, std::string_view body = {});
  Answer submit(const RawTx& payment);
  // It is called after each turn of the event loop.
  using Meanwhile = std::function<void()>;
  Answer ask_as_chain(std::string_view method, std::string path, std::string_view body = {},
                      const Meanwhile& meanwhile = {});
  void run_for(Duration duration);

 private:
  TestedNode(const NodeDoors& doors, Disk& disk, Network& network)
      : doors_(doors), disk_(disk), network_(network) {}

  Answer ask(const HttpRequest& request, const Meanwhile& meanwhile = {});
  void turn(Time until);

  const NodeDoors& doors_;
  Disk& disk_;
  Network& network_;
};

}  // namespace larkspur::model
