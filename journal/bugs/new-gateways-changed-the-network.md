# New gateways moved a wallet to another network

**Found by.** An outside check of the wallets at `a106f72f`.

**How it showed.** A wallet that had learnt `lark` paid on `test`.

**Cause.** Only the saved gateways that were named again counted.

**Fix.** If none is, all count. `pay`'s JSON also names the network.

**Cost.** A change of network needs `--network`.

**Test.** `test_new_gateways_do_not_change_the_network…`.
