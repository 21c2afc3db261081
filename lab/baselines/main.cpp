// `larkspur-baseline` is `larkspur` with the lab's [protocol] keys, so that the baselines can run as real
// processes. It is never installed.
#include "cli/command_line.hpp"
#include "lab/baselines/designs.hpp"
#include "node/run_node.hpp"

int main(int count, char** arguments) {
  return larkspur::run_command_line(
      count, arguments, [](int argc, const char* const* argv, const auto& program) {
        return larkspur::run_node_with(argc, argv, program, larkspur::lab::make_lab_settings);
      });
}
