#include "node/http/callers.hpp"

#include "link/address.hpp"
#include "node/http/http.hpp"

namespace larkspur {
namespace {

// Some proxies give a port too.
std::optional<NetAddress> parse_caller(std::string_view text) {
  auto endpoint = Address{std::string(text)}.literal();
  if (!endpoint) endpoint = Address::parse(text).value_or(Address{}).literal();
  return endpoint ? std::optional(net_address(*endpoint)) : std::nullopt;
}

}  // namespace

std::optional<NetAddress> caller_in_proxy_line(std::string_view line) {
  line.remove_prefix(kProxyLineStart.size());
  split_off(line, ' ');  // TCP4 or TCP6
  return parse_caller(split_off(line, ' '));
}

std::optional<NetAddress> caller_in_forwarded_for(std::string_view header) {
  return header.empty() ? std::nullopt : parse_caller(header.substr(header.find_last_of(", \t") + 1));
}

}  // namespace larkspur
