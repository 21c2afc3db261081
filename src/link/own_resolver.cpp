#include "link/own_resolver.hpp"

#include <ares.h>
#include <poll.h>

#include <cstring>

namespace larkspur {
namespace {

void keep_addresses(void* found, int /*status*/, int /*timeouts*/, ares_addrinfo* answer) {
  if (answer == nullptr) return;
  for (const ares_addrinfo_node* node = answer->nodes; node != nullptr; node = node->ai_next) {
    Tcp::endpoint& endpoint = static_cast<std::vector<Tcp::endpoint>*>(found)->emplace_back();
    std::memcpy(endpoint.data(), node->ai_addr, node->ai_addrlen);
  }
  ares_freeaddrinfo(answer);
}

// Returns false once no query is under way. It does not use `select`, since a node has high descriptors.
bool await_name_servers(ares_channel channel) {
  timeval room{};
  const timeval* left = ares_timeout(channel, nullptr, &room);
  if (left == nullptr) return false;
  std::array<ares_socket_t, ARES_GETSOCK_MAXNUM> sockets{};
  const auto wanted = static_cast<unsigned>(ares_getsock(channel, sockets.data(), sockets.size()));
  std::vector<pollfd> waits;
  for (std::size_t each = 0; each < sockets.size(); ++each) {
    const bool reads = (wanted >> each & 1) != 0;
    const bool writes = (wanted >> (each + sockets.size()) & 1) != 0;
    if (reads || writes)
      waits.push_back({sockets[each], writes ? short{POLLIN | POLLOUT} : short{POLLIN}, 0});
  }
  ::poll(waits.data(), waits.size(), static_cast<int>((left->tv_sec * 1000) + (left->tv_usec / 1000) + 1));
  for (const pollfd& wait : waits) {
    ares_process_fd(channel, (wait.revents & ~POLLOUT) != 0 ? wait.fd : ARES_SOCKET_BAD,
                    (wait.revents & POLLOUT) != 0 ? wait.fd : ARES_SOCKET_BAD);
  }
  return !waits.empty();
}

}  // namespace

std::vector<Tcp::endpoint> resolve_without_modules(const Address& address, const char* servers) {
  std::vector<Tcp::endpoint> found;
  ares_options options{};
  options.tries = 2;  // as the C library
  ares_channel channel = nullptr;
  if (ares_init_options(&channel, &options, ARES_OPT_TRIES) != ARES_SUCCESS) return found;
  if (servers == nullptr || ares_set_servers_ports_csv(channel, servers) == ARES_SUCCESS) {
    const ares_addrinfo_hints hints{.ai_family = AF_UNSPEC, .ai_socktype = SOCK_STREAM};
    ares_getaddrinfo(channel, address.host.c_str(), nullptr, &hints, keep_addresses, &found);
    while (await_name_servers(channel)) continue;
  }
  ares_destroy(channel);
  for (Tcp::endpoint& endpoint : found) endpoint.port(address.port);
  return found;
}

}  // namespace larkspur
