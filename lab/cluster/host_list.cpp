#include "lab/cluster/host_list.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <boost/asio/io_context.hpp>
#include <sstream>

#include "lab/scenario/format/keys.hpp"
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
  boost::asio::io_context loop;
  std::vector<Tcp::endpoint> machines;
  for (const Address& host : hosts) {
    boost::system::error_code error;
    const auto found = Tcp::resolver(loop).resolve(Tcp::v4(), host.host, std::to_string(host.port),
                                                   Tcp::resolver::numeric_service, error);
    if (error) return tl::unexpected(fmt::format("can't find {}: {}", host.host, error.message()));
    machines.push_back(*found.begin());
  }
  return machines;
}

}  // namespace larkspur::lab
