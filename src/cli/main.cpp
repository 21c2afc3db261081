#include "cli/command_line.hpp"

int main(int count, char** arguments) { return larkspur::run_command_line(count, arguments); }
