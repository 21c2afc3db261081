// A node's configuration file, and after a zero byte the value of one flag. What is accepted can start a
// relay.
#include "chain/larkspur_node.hpp"
#include "fuzz/scratch_folder.hpp"
#include "larkspur/relay.hpp"
#include "node/service/config.hpp"
#include "tests/relay/naive_pool.hpp"

namespace larkspur::fuzz {

void run(Input input) {
  static const ScratchFolder kFolder;
  const ByteView bytes = input.rest();
  const ByteView file(bytes.begin(), std::ranges::find(bytes, 0));
  NodeFlags flags;
  if (file.size() < bytes.size()) {
    Input flag(bytes.subspan(file.size() + 1));
    const std::vector options = node_options(larkspur_node());
    const std::string key(flag.one_of(options).key);
    flags[key].emplace_back(text_of(flag.rest()));
  }

  const auto config = make_config(larkspur_node(), kFolder.write("node.toml", file), flags);
  if (!config) return require(!config.error().empty(), "a refusal says why");
  for (const Address& address : config->connect)
    require(Address::parse(address.text()) == address, "an address survives being written out");

  testing::NaivePool pool;
  testing::MarkChecker signatures;
  Now now{Time{}, testing::kToday};
  Relay relay(now, config->settings, pool, signatures, {}, {});
  relay.connected(now, PeerId{0}, {});
  relay.receive(now, PeerId{0}, wire::Hello{});
  relay.receive(now, PeerId{0}, wire::Subscribe{.offer = wire::kAllSlices});
  relay.receive(now, PeerId{0}, wire::Stem{testing::payments(0, 1)});
  for (int ticks = 0; ticks < 20; ++ticks) {
    now.time = std::max(now.time, relay.deadline());
    relay.tick(now);
  }
  require(now.time > Time{}, "time passes under any settings");
}

}  // namespace larkspur::fuzz
