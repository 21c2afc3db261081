#include "lab/cluster/host_list.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "lab/scenario/format/keys.hpp"
#include "link/name_lookups.hpp"
#include "program/text_file.hpp"
#include "program/typed_path.hpp"

namespace larkspur::lab {

tl::expected<std::vector<Address>, std::string> parse_hosts(const std::string& list) {
  std::string text = list;
  if (list.starts_with('@')) {
    auto listed = typed_path(list.substr(1)).and_then(read_text_file);
    if (!listed) return tl::unexpected(listed.error());
    text = std::move(*listed);
  }
  std::ranges::replace(text, ',', ' ');
  std::istringstream words(text);
  std::vector<Address> hosts;
  for (std::string word; words >> word;) {
    const bool has_port = word.find(':') != std::string::npos;
    const auto host = Address::parse(has_port ? word : fmt::format("{}:{}", word, kLabPort));
    if (!host || host->port == 0) return tl::unexpected(word + " is not HOST or HOST:PORT");
    if (std::ranges::count(hosts, *host) > 0) return tl::unexpected(word + " is listed twice");
    hosts.push_back(*host);
    if (static_cast<double>(hosts.size()) > kMostMachines) {
      return tl::unexpected(fmt::format("a run may have {} machines at most", kMostMachines));
    }
  }
  if (hosts.size() < 2)
    return tl::unexpected<std::string>("name two machines or more; `testnet` runs on one");
  return hosts;
}

tl::expected<std::vector<Tcp::endpoint>, std::string> resolve_hosts(const std::vector<Address>& hosts) {
  std::vector<Tcp::endpoint> machines;
  for (const Address& host : hosts) {
    const auto found = NameLookups::ask_system(host);
    const auto machine = std::ranges::find(found, Tcp::v4(), &Tcp::endpoint::protocol);
    if (machine == found.end())
      return tl::unexpected(fmt::format("can't find {}: it has no IPv4 address", host.host));
    machines.push_back(*machine);
  }
  return machines;
}

}  // namespace larkspur::lab
