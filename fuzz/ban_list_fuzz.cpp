// A ban list, which operators download from strangers.
#include "fuzz/input.hpp"
#include "fuzz/scratch_folder.hpp"
#include "link/address.hpp"
#include "node/service/ban_file.hpp"

namespace larkspur::fuzz {

void run(Input input) {
  static const ScratchFolder kFolder;
  const ByteView bytes = input.rest();
  const auto ranges = read_ban_list(kFolder.write("banned", bytes));
  if (!ranges) {
    const auto is_plain = [](unsigned char letter) { return letter >= ' '; };
    return require(std::ranges::all_of(ranges.error(), is_plain), "a refusal can't steer a terminal");
  }
  const std::string_view text = text_of(bytes);
  const std::string first(text.substr(0, text.find_first_of("/\n")));
  if (const auto listed = Address{first, 1}.literal())
    require(ranges->has(net_address(*listed)), "a range holds the address that names it");
}

}  // namespace larkspur::fuzz
