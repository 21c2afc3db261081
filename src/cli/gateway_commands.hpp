// `larkspur wallet status` and `watch`, through gateways. They print only what they have checked the form of.
#pragma once

#include "cli/commands.hpp"
#include "cli/gateway_backend.hpp"

namespace larkspur {

Outcome show_status(const CommandContext& context, GatewayBackend& gateways, const std::string& id);
// Shows each payment once, if its signature is sound. That it is funded, or out at all, is the gateway's
// word.
Outcome watch(const CommandContext& context, GatewayBackend& gateways, const WatchRequest& request);

}  // namespace larkspur
