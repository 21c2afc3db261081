// `larkspur-lab dev`
#include <fmt/format.h>

#include <boost/json/serialize.hpp>
#include <iostream>

#include "lab/cli/commands.hpp"
#include "lab/cli/interrupt.hpp"
#include "lab/dev/dev_network.hpp"
#include "lab/report/shell_word.hpp"
#include "node/contact_files.hpp"

namespace larkspur::lab {
namespace {

struct DevCommand {
  DevNetwork::Options network;
  // Delays confirmations, so that a payment stays pledged for a while. That gain was not measured. Off,
  // so that a developer need not wait. Turn it on to try a shop that ships early.
  // journal/building-on-the-node.md
  double confirm_after = 0;
  // Lets a test read the address and the accounts. That gain was not measured. Off, since people read text.
  // Turn it on in a script. No journal entry covers it; docs/shops-and-wallets/dev.md does.
  bool json = false;
};

std::string api_of(const LiveChain::Node& node) {
  return Address::of(Tcp::endpoint(node.api_host, node.api_port)).text();
}

// Nothing if callers need none.
std::optional<std::string> token_of(const LiveChain::Node& node) {
  const auto bound = Address::parse(read_line(node.folder / kApiAddressFile).value_or(""));
  return bound && bound->is_loopback() ? std::nullopt : read_line(node.folder / kApiTokenFile);
}

std::string describe_as_json(const DevNetwork& network) {
  boost::json::array accounts;
  for (const auto& [seed, key, wallet] : network.accounts())
    accounts.push_back({{"key", to_hex(key)}, {"seed", to_hex(seed)}, {"wallet", wallet.string()}});
  const LiveChain::Node& home = network.nodes().back();
  boost::json::object document{
      {"api", api_of(home)}, {"accounts", accounts}, {"other_api", api_of(network.nodes().front())}};
  document["gateways"] = boost::json::array(network.gateways().begin(), network.gateways().end());
  if (const auto token = token_of(home)) document["token"] = *token;
  return boost::json::serialize(document) + "\n";
}

std::string describe_for_people(const DevNetwork& network, const std::filesystem::path& program) {
  const LiveChain::Node& home = network.nodes().back();
  std::string text = fmt::format(
      "A test network of {} nodes is running, with a block every 2 s. Ctrl-C stops it and deletes its "
      "chain.\n\n"
      "  Your node's API:  http://{}\n"
      "  Another node's:   http://{}  (to pay from elsewhere, or to try a double spend)\n",
      network.nodes().size(), api_of(home), api_of(network.nodes().front()));
  text +=
      fmt::format("  Gateways:         {}  (for wallets with no node)\n", fmt::join(network.gateways(), " "));
  if (const auto token = token_of(home)) text += fmt::format("  Your node's bearer token: {}\n", *token);
  text += fmt::format(
      "\nEach account starts with {}. The secret seeds are the same for everyone, so use them only "
      "here.\n\n",
      DevNetwork::kBalance);
  for (int number = 0; const auto& account : network.accounts())
    text += fmt::format("  {}  key  {}\n     seed {}\n", number++, to_hex(account.key), to_hex(account.seed));
  return text + fmt::format(
                    "\nTo pay 25 from account 0 to account 1:\n\n"
                    "  {} wallet pay {} 25 --order first --wallet {} --data {} --wait\n",
                    shell_word(program), to_hex(network.accounts()[1].key),
                    shell_word(network.accounts()[0].wallet), shell_word(home.folder));
}

ExitStatus develop(DevCommand options) {
  if (const auto api = Address::parse(options.network.api); !api)
    return fail(kBadUsage, "--api: " + api.error());
  options.network.node_program = std::filesystem::canonical("/proc/self/exe").parent_path() / "larkspur";
  options.network.confirm_after = from_seconds(options.confirm_after);
  for (const int signal : {SIGINT, SIGTERM}) catch_first(signal);
  DevNetwork network(options.network);
  while (!interrupted && !network.watching()) network.step();
  if (interrupted) return kDone;
  std::cout << (options.json ? describe_as_json(network)
                             : describe_for_people(network, options.network.node_program))
            << std::flush;
  while (!interrupted) network.step();
  return kDone;
}

}  // namespace

void add_dev_command(CLI::App& app, ExitStatus& status) {
  CLI::App& command =
      *app.add_subcommand("dev", "Run a chain to develop against: a few nodes, funded accounts and blocks");
  const auto options = std::make_shared<DevCommand>();
  command.add_option("--api", options->network.api, "Serve your node's API here (default 127.0.0.1:7401)")
      ->type_name("HOST:PORT");
  command
      .add_option("--gateway", options->network.gateways,
                  "Serve one of the three gateways here (default: a free port)")
      ->type_name("HOST:PORT")
      ->expected(1, DevNetwork::kPublicNodes);
  command.add_flag("--json", options->json, "Print the address and the accounts as one line of JSON");
  command
      .add_option("--block-bytes", options->network.blocks.bytes,
                  "The most that a block takes (default 8 MiB); small blocks make fees rise")
      ->type_name("BYTES")
      ->check(CLI::Range(0, 8 << 20).description(""));
  command
      .add_option("--makers", options->network.blocks.makers,
                  "How many of the public nodes make blocks and pledge payments (default 3); with 0, nothing "
                  "is pledged")
      ->type_name("COUNT")
      ->check(CLI::Range(std::size_t{0}, DevNetwork::kPublicNodes).description(""));
  command
      .add_option("--confirm-after", options->confirm_after,
                  "Keep each payment out of blocks for this long, to try shipping before it is confirmed")
      ->type_name("SECONDS")
      ->check(CLI::Range(0, 3600).description(""));
  command
      .add_option("--allow-origin", options->network.allowed_origins, "Let web pages from here use the API")
      ->type_name("ORIGIN");
  command.footer(R"(Examples:
  larkspur-lab dev
  larkspur-lab dev --api 127.0.0.1:0 --json
  larkspur-lab dev --confirm-after 30 --allow-origin http://localhost:5173)");
  command.callback([options, &status] { status = develop(*options); });
}

}  // namespace larkspur::lab
