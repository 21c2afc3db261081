// Stands in for libFuzzer in the ordinary builds.
//
//   TARGET_fuzz PATH...                   runs each file named, and each file in a folder named
//   TARGET_fuzz --random FIRST LAST SIZE  runs an input of up to SIZE random bytes for each seed from FIRST
//   to LAST
//
// The last line of the output names the input that failed.
#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <random>
#include <set>
#include <span>
#include <vector>

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size);

namespace {

std::size_t run_files(const std::vector<std::string>& paths) {
  namespace fs = std::filesystem;
  std::set<fs::path> files;
  for (const fs::path path : paths) {
    if (fs::is_directory(path)) files.insert(fs::directory_iterator(path), {});
    if (fs::is_regular_file(path)) files.insert(path);
  }
  for (const fs::path& file : files) {
    std::cout << file.string() << std::endl;
    std::ifstream in(file, std::ios::binary);
    const std::vector<std::uint8_t> bytes(std::istreambuf_iterator<char>(in), {});
    LLVMFuzzerTestOneInput(bytes.data(), bytes.size());
  }
  return files.size();
}

std::size_t run_seeds(std::uint64_t first, std::uint64_t last, std::size_t most_bytes) {
  std::size_t inputs = 0;
  for (std::uint64_t seed = first; seed <= last; ++seed, ++inputs) {
    std::cout << "seed " << seed << std::endl;
    std::mt19937_64 random(seed);
    std::vector<std::uint8_t> bytes(random() % (most_bytes + 1));
    std::ranges::generate(bytes, [&] { return static_cast<std::uint8_t>(random()); });
    LLVMFuzzerTestOneInput(bytes.data(), bytes.size());
  }
  return inputs;
}

}  // namespace

int main(int count, char** arguments) {
  const std::vector<std::string> words(arguments + 1, arguments + count);
  const std::size_t inputs =
      words.size() == 4 && words[0] == "--random"
          ? run_seeds(std::stoull(words[1]), std::stoull(words[2]), std::stoull(words[3]))
          : run_files(words);
  std::cout << inputs << " inputs\n";
  return inputs == 0 ? 1 : 0;
}
