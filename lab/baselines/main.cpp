// `larkspur-baseline` is `larkspur` with the lab's [protocol] keys, so that the baselines can run as real
// processes. It is never installed.
#include "cli/command_line.hpp"
#include "lab/baselines/designs.hpp"

int main(int count, char** arguments) {
  return larkspur::run_command_line(count, arguments, larkspur::lab::make_lab_settings);
}
