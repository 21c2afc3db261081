# Through a slow proxy, `--seed-node` found no gateway

**Found by.** An outside check of the clients at `1e7d734a`.

**How it showed.** Circuits took 9 s. Named gateways worked.

**Cause.** The search waited 8 s for the seeds.

**Fix.** Through a proxy each step has 20 s, like any other request.

**Cost.** A search may take 40 s.

**Test.** `test_a_wallet_finds_a_gateway_through_a_proxy_whose…`.
