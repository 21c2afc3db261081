// store-model: holds a real node's store to a reference model, under seeded faults. README.md says how.
#include <spdlog/spdlog.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <filesystem>
#include <fstream>
#include <set>

#include "tests/model/play.hpp"

namespace larkspur::model {
namespace {

namespace fs = std::filesystem;

constexpr unsigned kSecondsUntilHung = 300;

struct Options {
  std::uint64_t first = 1;
  std::uint64_t last = 1000;
  unsigned threads = 1;
  std::optional<std::uint64_t> seed;
  std::string kind;
  fs::path stories;
  bool whole = false;
};

// Writes a line "SEED KIND" for each kind of wrong answer. While it plays a seed, `playing` names that.
void work(const Options& options, std::atomic<std::uint64_t>& next, std::atomic<std::uint64_t>& playing) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  std::ofstream found("found", std::ios::app);
  while ((playing = next++) <= options.last) {
    alarm(kSecondsUntilHung);
    const Transcript transcript = play(script_of(playing), false);
    for (const auto& [kind, count] : transcript.kinds()) found << playing << ' ' << kind << std::endl;
  }
}

// Each worker is a process, since a process has one virtual time.
std::map<std::string, std::set<std::uint64_t>> search(const Options& options) {
  const std::span shared(static_cast<std::atomic<std::uint64_t>*>(
                             mmap(nullptr, (options.threads + 1) * sizeof(std::uint64_t),
                                  PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0)),
                         options.threads + 1);
  shared.back() = options.first;
  std::map<pid_t, std::size_t> workers;
  const auto start = [&](std::size_t slot) {
    const pid_t worker = fork();
    if (worker == 0) work(options, shared.back(), shared[slot]), std::_Exit(0);
    workers[worker] = slot;
  };
  for (std::size_t slot = 0; slot < options.threads; ++slot) start(slot);

  std::map<std::string, std::set<std::uint64_t>> seeds;
  for (int status = 0, worker = wait(&status); worker > 0; worker = wait(&status)) {
    if (status == 0) continue;
    seeds["node: it crashes or hangs"].insert(shared[workers.at(worker)]);
    start(workers.at(worker));
  }
  std::ifstream found("found");
  std::uint64_t seed = 0;
  for (std::string kind; std::getline(found >> seed >> std::ws, kind);) seeds[kind].insert(seed);
  return seeds;
}

bool sweep(const Options& options) {
  std::set<std::uint64_t> failed;
  for (const auto& [kind, seeds] : search(options)) {
    if (kind.find(options.kind) == std::string::npos) continue;
    const auto end = options.kind.empty() && seeds.size() > 4 ? std::next(seeds.begin(), 4) : seeds.end();
    fmt::print("{:6}  {}  (seeds {})\n", seeds.size(), kind, fmt::join(seeds.begin(), end, ", "));
    failed.insert(seeds.begin(), seeds.end());
  }
  fmt::print("{} of {} seeds have a wrong answer.\n", failed.size(), options.last + 1 - options.first);
  return failed.empty();
}

bool replay(const Options& options) {
  const Script script = script_of(*options.seed);
  const Transcript transcript = play(script, options.whole);
  for (const auto& [kind, count] : transcript.kinds()) {
    if (options.whole || kind.find(options.kind) == std::string::npos) continue;
    fmt::print("\nSeed {}, shrunk for \"{}\"\n", *options.seed, kind);
    const Script shrunk = shrink(script, kind);
    play(shrunk, true);
    fmt::print("For stories.txt: {}\n", text_of(*options.seed, shrunk));
  }
  return transcript.kinds().empty();
}

bool retell(std::istream& stories) {
  std::size_t played = 0, failed = 0;
  for (std::string line, name; std::getline(stories, line); ++played) {
    std::istringstream text(line);
    text >> name;
    const Script script = read_script(text);
    if (!script.steps.empty() && play(script, false).kinds().empty()) continue;
    ++failed;
    fmt::print("\n{}\n", name);
    play(script, true);
  }
  fmt::print("{} of {} stories have a wrong answer.\n", failed, played);
  return played > 0 && failed == 0;
}

int run(int argc, char** argv) {
  Options options;
  CLI::App app("Holds a real node's store to a reference model, under seeded faults", "store-model");
  const auto set_range = [&](const std::string& range) {
    std::istringstream text(range);
    if (!(text >> options.first).ignore(2) || !(text >> options.last) || options.first > options.last)
      throw CLI::ValidationError("--seeds", "must be like 1..1000");
  };
  app.add_option_function<std::string>("--seeds", set_range,
                                       "Count the wrong answers of these (default 1..1000)")
      ->type_name("A..B");
  app.add_option("--threads", options.threads, "How many seeds to play at once")->check(CLI::Range(1, 256));
  auto* seed = app.add_option("--seed", options.seed, "Shrink this one's wrong answers, and show them");
  app.add_option("--kind", options.kind,
                 "Only wrong answers whose kind has these words, with all their seeds");
  app.add_option("--stories", options.stories, "Play the scripts in this file")
      ->check(CLI::ExistingFile)
      ->excludes(seed);
  app.add_flag("--whole", options.whole, "Show the whole run, and the node's log")->needs(seed);
  CLI11_PARSE(app, argc, argv);

  setvbuf(stdout, nullptr, _IOLBF, BUFSIZ);
  spdlog::set_level(options.whole ? spdlog::level::info : spdlog::level::off);
  spdlog::set_pattern("             log: %v");
  std::ifstream stories(options.stories);
  std::string folder = fs::temp_directory_path() / "store-model-XXXXXX";
  fs::current_path(mkdtemp(folder.data()));
  play({}, false);  // makes the chain's token, and whatever else is made only once
  const bool passed = options.seed ? replay(options) : stories.is_open() ? retell(stories) : sweep(options);
  fs::remove_all(folder);
  return passed ? 0 : 1;
}

}  // namespace
}  // namespace larkspur::model

int main(int argc, char** argv) { return larkspur::model::run(argc, argv); }
