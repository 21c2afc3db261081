// Searches for an attack. The input is a program for a hostile peer, which runs against a few honest relays.
// fuzz/siege.hpp says what must hold.
#include "fuzz/siege.hpp"

namespace larkspur::fuzz {

void run(Input input) {
  GTEST_FLAG_SET(throw_on_failure, true);  // the naive pool checks what it is given
  const ByteView bytes = input.rest();
  Siege siege(bytes);
  const std::vector<std::string> findings = siege.run();
  for (const std::string& finding : findings) fmt::print(stderr, "Found {}\n", finding);
  if (!findings.empty()) fmt::print(stderr, "The attack, {}:\n{}", to_hex(bytes), siege.program().describe());
  require(findings.empty(), "the honest nodes keep their promises under attack");
}

}  // namespace larkspur::fuzz
