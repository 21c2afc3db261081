// A node that relays Stellar's payment envelopes to other nodes like it. It does not join Stellar's network.
#include <larkspur/node.hpp>

#include "stellar_chain.hpp"

int main(int argc, char** argv) {
  const stellar::StellarChain testnet({'x', 'l', 'm', 't'}, "Test SDF Network ; September 2015");
  const stellar::StellarChain standalone({'x', 'l', 'm', 's'}, "Standalone Network ; February 2017");

  larkspur::NodeProgram program;
  program.networks = {{.name = "testnet", .for_tests = true}, {.name = "standalone", .for_tests = true}};
  program.set_up = [&](std::string_view network, const larkspur::NodeProgram::OptionValues& /*options*/) {
    return larkspur::NodeProgram::Setup{.chain = network == "testnet" ? &testnet : &standalone};
  };
  return larkspur::run_node(argc, argv, program);
}
