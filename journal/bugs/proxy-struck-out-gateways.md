# Through a proxy, the wallet struck out gateways that shared a port

**Found by.** An outside check of the clients at `831a808e`.

**How it showed.** Of three seeds that were gateways on port 7402, it kept one, and took that one's word for everything. It deleted saved lines too.

**Cause.** [An earlier fix](seed-counted-as-two-gateways.md) took any two addresses with one port for one machine, since it can look up no name through a proxy.

**Fix.** No saved line is erased on that guess. Among a search's results, only a name and an IP address can be twins. For each port, the more numerous kind stays.

**Cost.** A later search through a proxy may add a saved seed again by its address.

**Test.** `test_through_a_proxy_no_gateway_is_struck_out…`.
