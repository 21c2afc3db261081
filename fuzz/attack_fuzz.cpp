// Searches for an attack. The input is a program for a hostile peer, which runs against a few honest relays.
// fuzz/siege.hpp says what must hold against a stranger, and fuzz/betrayal.hpp against a traitor.
#include <fmt/format.h>

#include <random>

#include "fuzz/betrayal.hpp"
#include "fuzz/input.hpp"
#include "fuzz/siege.hpp"

namespace larkspur::fuzz {
namespace {

// A payment that is 5 s late runs the same code as one that is 1 s late, so coverage alone does not lead
// towards an attack. libFuzzer also keeps an input that is the first to set one of these counters.
constexpr std::size_t kMostLimits = 24, kSteps = 16;
[[gnu::used, gnu::section("__libfuzzer_extra_counters")]] std::uint8_t nearness[kMostLimits][kSteps];

}  // namespace

void run(Input input) {
  GTEST_FLAG_SET(throw_on_failure, true);  // the naive pool checks what it is given
  const ByteView bytes = input.rest();
  const auto program = lab::AttackProgram::decode(bytes);
  // Most traitors get a quarter of the usual traffic, which is quicker to run.
  const std::size_t rate = program.seed % 8 == 0 ? 400 : 100;
  const Strains strains = program.traitor ? Betrayal(program, 14s, rate).run() : Siege(program).run();
  bool kept = true;
  std::size_t limit = program.traitor ? kMostLimits / 2 : 0;
  for (const auto& [what, strain] : strains) {
    if (strain.broken()) {
      fmt::print(stderr, "Found: {}: {} at node {}, where the limit is {}\n", what, strain.amount,
                 strain.node, strain.limit);
      kept = false;
    } else {
      nearness[limit][static_cast<std::size_t>(strain.share() * kSteps)] = 1;
    }
    ++limit;
  }
  if (!kept) fmt::print(stderr, "The attack, {}:\n{}", to_hex(bytes), program.describe());
  require(kept, "the honest nodes keep their promises under attack");
}

}  // namespace larkspur::fuzz

// libFuzzer's own mutations shift bytes from field to field, and let inputs grow only slowly. This changes
// single fields, and adds or removes whole steps.
extern "C" std::size_t LLVMFuzzerCustomMutator(std::uint8_t* data, std::size_t size, std::size_t most,
                                               unsigned seed) {
  using Program = larkspur::lab::AttackProgram;
  std::mt19937 random(seed);
  const auto random_byte = [&] { return static_cast<std::uint8_t>(random()); };
  larkspur::Bytes bytes(data, data + size);
  while (bytes.size() < Program::kHeaderBytes ||
         (bytes.size() - Program::kHeaderBytes) % Program::kStepBytes != 0)
    bytes.push_back(random_byte());
  for (auto changes = 1 + random() % 4; changes > 0; --changes) {
    const std::size_t steps = (bytes.size() - Program::kHeaderBytes) / Program::kStepBytes;
    const auto step =
        bytes.begin() +
        static_cast<std::ptrdiff_t>(Program::kHeaderBytes + random() % (steps + 1) * Program::kStepBytes);
    if (const auto kind = random() % 6; kind < 2) {
      std::generate_n(bytes.insert(step, Program::kStepBytes, 0), Program::kStepBytes, random_byte);
    } else if (kind == 2 && step != bytes.end()) {
      bytes.erase(step, step + Program::kStepBytes);
    } else {
      bytes[random() % bytes.size()] = random_byte();
    }
  }
  size = std::min({bytes.size(), most, Program::kMostBytes});
  std::copy_n(bytes.begin(), size, data);
  return size;
}
