#include "lab/dev/dev_network.hpp"

#include <fmt/format.h>

#include <boost/asio/executor_work_guard.hpp>
#include <fstream>

#include "cli/api_client.hpp"
#include "cli/wallet_file.hpp"
#include "node/contact_files.hpp"

namespace larkspur::lab {
namespace {

constexpr int kDevAccounts = 10;
constexpr Duration kDevStep = std::chrono::milliseconds(10);

std::vector<DevNetwork::FundedAccount> make_accounts(const std::filesystem::path& folder) {
  std::vector<DevNetwork::FundedAccount> accounts;
  for (int number = 0; number < kDevAccounts; ++number) {
    const std::string name = fmt::format("larkspur dev account {}", number);
    const SigningKey::Seed seed = TxId::of(Bytes(name.begin(), name.end())).bytes;
    const std::filesystem::path wallet = folder / fmt::format("{}.wallet", number);
    const auto key = create_wallet(wallet, seed);
    if (!key) throw std::runtime_error(key.error());
    accounts.push_back({seed, key->public_key(), wallet});
  }
  return accounts;
}

Balances balances_of(const std::vector<DevNetwork::FundedAccount>& accounts) {
  Balances balances;
  for (const auto& account : accounts) balances[account.key] = DevNetwork::kBalance;
  return balances;
}

std::filesystem::path log_of(const LiveChain::Node& node) { return node.folder.string() + ".log"; }

}  // namespace

DevNetwork::DevNetwork(const Options& options)
    : accounts_(make_accounts(folder_.path())),
      chain_(loop_, balances_of(accounts_), options.confirm_after, options.blocks) {
  std::vector<std::string> links;  // each node dials all the public nodes before it
  const auto with_links = [&](std::vector<std::string> flags) {
    flags.insert(flags.end(), links.begin(), links.end());
    return flags;
  };
  for (std::size_t count = 0; count < kPublicNodes; ++count) {
    const std::string gateway = count < options.gateways.size() ? options.gateways[count] : "127.0.0.1:0";
    std::vector<std::string> flags{"--api=127.0.0.1:0", "--listen=127.0.0.1:0", "--public-api=" + gateway};
    if (count < options.blocks.makers) flags.push_back(fmt::format("--make-blocks={}", options.blocks.bytes));
    start_node(options, with_links(std::move(flags)));
    gateways_.push_back(read_line(nodes_.back().folder / kPublicApiAddressFile).value());
    links.push_back("--connect=" + read_line(nodes_.back().folder / kListenAddressFile).value());
  }
  start_node(options, with_links({"--api=" + options.api}));
}

void DevNetwork::start_node(const Options& options, std::vector<std::string> flags) {
  LiveChain::Node& node = nodes_.emplace_back();
  node.folder = folder_.path() / fmt::format("node{}", processes_.size());
  flags.insert(flags.begin(), {options.node_program, "node", "--network=test", "--ledger=chain",
                               "--data=" + node.folder.string()});
  for (const std::string& origin : options.allowed_origins) flags.push_back("--allow-origin=" + origin);
  processes_.emplace_back(ChildProcess::Command{.arguments = flags, .log = log_of(node)});

  std::optional<std::string> address;
  for (; !(address = read_line(node.folder / kApiAddressFile)); std::this_thread::sleep_for(kDevStep))
    check_health();
  const Tcp::endpoint api = Address::parse(*address).value().literal().value();
  node.api_port = api.port();
  node.api_host = api.address();
}

void DevNetwork::check_health() {
  for (std::size_t index = 0; index < processes_.size(); ++index) {
    const auto ending = processes_[index].ending();
    if (!ending) continue;
    std::string last;
    std::ifstream log(log_of(nodes_[index]));
    for (std::string line; std::getline(log, line);) last = line;
    throw std::runtime_error(fmt::format("a node {}. Its last words: {}", *ending, last));
  }
}

void DevNetwork::step() {
  check_health();
  // A node counts its ledger as current only from a block that comes after it is ready.
  if (chain_.height() > 0 || all_say("ready")) chain_.step(nodes_);
  const auto keep_running = asio::make_work_guard(loop_);
  loop_.restart();
  loop_.run_for(kDevStep);
}

bool DevNetwork::watching() const { return all_say("watching"); }

bool DevNetwork::all_say(std::string_view status_field) const {
  return std::ranges::all_of(nodes_, [&](const LiveChain::Node& node) {
    const auto api = larkspur::ApiClient::locate({.data = node.folder});
    if (!api) return false;
    const auto status = api->get("/v1/status");
    return status && status->at(status_field) == true;
  });
}

}  // namespace larkspur::lab
