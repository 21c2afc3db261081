// The flags by which a wallet's command does without a node.
#pragma once

#include <CLI/CLI.hpp>

#include "cli/gateway_choice.hpp"

namespace larkspur {

class GatewayFlags {
 public:
  // The command must have a node's flags already.
  void add_to(CLI::App& command);
  // The error is bad usage.
  tl::expected<GatewayOptions, std::string> read() const;

 private:
  std::vector<std::string> gateways_;
  std::vector<std::string> seeds_;
  std::string proxy_;
  bool has_proxy_ = false;  // even an empty one, as from a variable that is not set
  std::string network_;
};

}  // namespace larkspur
