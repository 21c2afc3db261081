// Runs random traitors, and prints the worst that they did. fuzz/betrayal.hpp has the network and the limits.
//
//   betrayal_report FIRST LAST [SECONDS [RATE]]   a program for each seed; 20 s at 400 payments a second
#include <fmt/format.h>

#include <random>

#include "fuzz/betrayal.hpp"

int main(int count, char** arguments) {
  using namespace larkspur;
  if (count < 3) return fmt::print(stderr, "Usage: betrayal_report FIRST LAST [SECONDS [RATE]]\n"), 2;
  const auto number = [&](int place, std::size_t usual) {
    return place < count ? std::stoull(arguments[place]) : usual;
  };
  struct Finding {
    fuzz::Strain strain;
    std::size_t seed;
  };
  std::map<std::string_view, std::vector<Finding>> findings;
  std::size_t kept = 0;
  std::size_t pushing = 0;
  for (std::size_t seed = number(1, 0); seed <= number(2, 0); ++seed) {
    std::mt19937_64 random(seed);
    Bytes bytes(lab::AttackProgram::kMostBytes -
                random() % lab::AttackProgram::kMostSteps * lab::AttackProgram::kStepBytes);
    std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random()); });
    auto program = lab::AttackProgram::decode(bytes);
    program.traitor = true;
    program.discreet = seed % 4 != 0;
    fuzz::Betrayal betrayal(program, std::chrono::seconds(number(3, 20)), number(4, 400));
    for (const auto& [what, strain] : betrayal.run()) findings[what].push_back({strain, seed});
    kept += betrayal.traitor_was_kept() ? 1 : 0;
    pushing += betrayal.traitor_pushes() ? 1 : 0;
    if (number(1, 0) == number(2, 0)) fmt::print("{}", program.describe());
  }

  bool broken = false;
  fmt::print("{:32}{:>8}{:>8}{:>8}{:>8}\n", "", "median", "worst", "limit", "over it");
  for (auto& [what, all] : findings) {
    std::ranges::sort(all, {}, [](const Finding& finding) { return finding.strain.amount; });
    const auto over =
        std::ranges::count_if(all, [](const Finding& finding) { return finding.strain.broken(); });
    const auto& [worst, seed] = all.back();
    fmt::print("{:32}{:8}{:8}{:8}{:8}", what, all[all.size() / 2].strain.amount, worst.amount, worst.limit,
               over);
    worst.amount > 0 ? fmt::print("   seed {}, node {}\n", seed, worst.node) : fmt::print("\n");
    broken |= over > 0;
  }
  fmt::print("The home node never dropped {} of {} traitors, and {} were pushing to it at the end.\n", kept,
             number(2, 0) - number(1, 0) + 1, pushing);
  return broken ? 1 : 0;
}
