// The commands that talk to a running node. Each prints for people, or one JSON document a line.
#pragma once

#include "cli/fee_choice.hpp"
#include "cli/wallet_backend.hpp"

namespace larkspur {

// The error is a sentence for the user.
using Outcome = tl::expected<void, std::string>;

struct CommandContext {
  NodeLocation node;
  std::string wallet = "larkspur.wallet";
  // Lets scripts read the answer. That gain was not measured. Off, since people read text. Turn it on in a
  // script. No journal entry covers it; docs/shops-and-wallets/wallet.md does.
  bool json = false;
};

struct PayRequest {
  std::string payee;  // 64 hex digits
  std::uint64_t amount = 0;
  FeeChoice fee;
  std::string memo;
  std::string order;  // the caller's id for it, which is paid once
  Minute expires_in = 20;
  // Frees a command that is stuck on an old payment. That gain was not measured. Off, since the old one may
  // have been paid. Use it once the payee says that it was not. journal/bugs/spent-nonce-called-paid.md
  std::string give_up;   // the id of an unfinished payment whose end the node can't tell
  std::string was_paid;  // likewise, if the payee says that it was
  // Tells you that the payment has left this node. That gain was not measured. Off, since the node goes on
  // relaying anyway, and other commands on the wallet wait too. Use it if you are about to switch the node
  // off. journal/bugs/wallet-pays-twice.md has that cost.
  bool wait = false;  // until it has reached a peer
};

struct WatchRequest {
  std::string payee;  // the wallet's own key, if not given
  // Shows everyone's payments. That gain was not measured. Off, since they would bury your own. Turn it on to
  // see that a network carries traffic. No journal entry covers it; `larkspur wallet watch --help` does.
  bool all = false;
  std::uint64_t after = 0;
  std::optional<std::uint64_t> count;
};

// A string as it is, and anything else as JSON.
std::string text(const boost::json::value& value);
// What follows a payment's state, for people.
std::string_view meaning(std::string_view state);
// Names the gateways whose word it is, if any, after a comma.
std::string as_reported(const Report& report);
// In lower case. Empty for everyone's.
tl::expected<std::string, std::string> watched_key(const CommandContext& context,
                                                   const WatchRequest& request);
// What the node's status says of its send proxy, after a line break. Empty if it has none.
std::string send_proxy_line(const boost::json::value& status);
void show(const CommandContext& context, const boost::json::value& document, std::string_view for_people);

Outcome new_wallet(const CommandContext& context);
Outcome pay(const CommandContext& context, WalletBackend& backend, const PayRequest& request);
// Of one payment or, without an id, of the wallet and its node.
Outcome show_status(const CommandContext& context, const NodeBackend& backend, const std::string& id);
Outcome watch(const CommandContext& context, const NodeBackend& backend, const WatchRequest& request);
Outcome drain_node(const CommandContext& context, const ApiClient& node);
Outcome show_peers(const CommandContext& context, const ApiClient& node);

}  // namespace larkspur
