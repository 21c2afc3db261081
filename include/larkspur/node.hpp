// A whole node for any `Chain`: flags and a configuration file, a data folder, encrypted links, discovery,
// and the HTTP API for submissions, transaction states, the pool's stream, blocks, status, peers and metrics.
//
//   int main(int argc, char** argv) { return larkspur::run_node(argc, argv, MyChain()); }
//
// That program takes the flags of `larkspur node`, such as `--data DIR --listen HOST:PORT`.
// docs/operators/node.md describes them. A chain with several networks or flags of its own
// fills in a `NodeProgram` instead. One with accounts can start from larkspur/accounts.hpp.
#pragma once

#include <functional>

#include "larkspur/chain.hpp"

namespace larkspur {

// Runs until SIGTERM or SIGINT, and logs to standard error. Returns the exit status: 0 after a clean stop, 1
// after a failure, 2 for bad usage. It takes over the process's signals, so call it once, from `main`.
int run_node(int argc, const char* const* argv, const Chain& chain);

// All that a node's program may say about itself. Only `networks` and `set_up` are required.
struct NodeProgram {
  // A value of `--network`.
  struct Network {
    std::string name;
    // Lets a whole network run on one machine: a send proxy's user then believes private addresses, and local
    // callers of the API need no token. That gain was not measured. Off, since it
    // weakens a real node. Turn it on only for a test network. journal/bugs/api-open-on-loopback.md
    bool for_tests = false;  // it allows `--dial-as-inbound`
  };
  // A flag of the chain's own, which is also a key of the configuration file.
  struct Option {
    std::string key;                   // the flag has dashes for underscores
    std::vector<std::string> choices;  // if there are none, it takes any text
    std::string help;
  };
  // By key. An option that was not given is absent.
  using OptionValues = std::map<std::string, std::string, std::less<>>;

  struct Setup {
    const Chain* chain = nullptr;  // it must outlive `run_node`
    // Whether the chain's `Policy` holds senders to the accounts that blocks state. The API then reports the
    // ledger as "chain", not "open", and says whether each transaction is `covered`. None is, unless the
    // policy overrides `covered_since`. If the chain's `accounts_show_spends`, the account alone must keep
    // out a confirmed transaction's rivals. That gain was not measured. Off, since the default policy checks
    // no accounts. Turn it on if yours does. journal/node-for-any-chain.md
    bool checks_accounts = false;
  };

  // A number that /v1/status and /metrics both show.
  struct Gauge {
    std::string name;
    std::string help;
    std::function<std::uint64_t(const Policy&)> read;
  };

  // A JSON object of the chain's own, which the API serves at a path such as "/v1/prices". A gateway shows it
  // to anybody.
  struct Page {
    std::string path;
    std::function<std::string(const Policy&)> write;
  };

  // How the API answers a wallet whose transaction is refused.
  struct Answer {
    unsigned status = 422;
    std::string detail;                            // a sentence for people
    std::string field;                             // of the transaction, if one is to blame
    std::map<std::string, std::uint64_t> numbers;  // further members of the problem document
  };

  // The words that start a node, for `--help`. The first also begins each error. The default is `argv[0]`.
  std::string command;
  std::string help_footer;

  std::vector<Network> networks;  // the first is the default
  std::vector<Option> options;
  // Called once the flags and the file have been read.
  std::function<Setup(std::string_view network, const OptionValues& options)> set_up;

  // The next six add a chain's own accounts, gauges, pages, refusals and description to the API. Those gains
  // were not measured. They are off, since only the chain can supply them. Give each that your wallets or
  // operators need. journal/node-for-any-chain.md

  // The names of an account's two numbers (`PolicyData`), in the chain's steps and at /v1/accounts/KEY.
  // Without them the node keeps no accounts.
  std::optional<std::array<std::string, 2>> account_fields;
  // The names of the same two in `Policy::pending_account`. Without them /v1/accounts/KEY leaves that out.
  std::optional<std::array<std::string, 2>> pending_fields{};
  std::vector<Gauge> gauges;
  std::vector<Page> pages{};
  // May change the library's answer to a refusal. The policy is the one that the chain made. `submitted` are
  // the wallet's bytes, which may be anything at all, and are left out if they are not to blame.
  std::function<void(const Refusal& refusal, ByteView submitted, const Policy& policy, Answer& answer)>
      explain;
  // Served at /openapi.json, unless it is empty.
  std::string openapi;

  // For a chain with one network and no flags of its own. The chain must outlive `run_node`.
  static NodeProgram of(const Chain& chain) {
    const NetworkName& network = chain.traits().network;
    NodeProgram program;
    program.networks = {{std::string(network.begin(), network.end())}};
    program.set_up = [&chain](std::string_view, const OptionValues&) { return Setup{&chain}; };
    return program;
  }
};

int run_node(int argc, const char* const* argv, const NodeProgram& program);

}  // namespace larkspur
