# Two first commands drew two lists of gateways

**Found by.** An outside check of the clients at `1e7d734a`.

**How it showed.** Twelve of twelve wallets told their key to two gateways.

**Cause.** Nothing was locked between reading the list and saving it.

**Fix.** A lock covers that.

**Cost.** The file `WALLET.gateways.lock`.

**Test.** `test_a_command_waits_for_the_list…`.
