// Looks up a name with c-ares, which reads /etc/hosts and /etc/resolv.conf, and loads none of the host's
// code.
//
// The C library's resolver loads the modules that nsswitch.conf names, and with them the host's C library. A
// static program has its own, and dies of a second one. The price is that it knows no names from mDNS or
// LDAP.
#pragma once

#include "link/address.hpp"

namespace larkspur {

// Blocks. None if the name does not resolve. `servers`, such as "127.0.0.1:53", replace those of resolv.conf.
std::vector<Tcp::endpoint> resolve_without_modules(const Address& address, const char* servers = nullptr);

}  // namespace larkspur
