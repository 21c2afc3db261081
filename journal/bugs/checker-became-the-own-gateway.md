# A short outage made the checker a wallet's own gateway

**Found by.** An outside check of the clients at `1e7d734a`.

**How it showed.** With `--seed-node`, one command ran while both carriers were down. The checker was told the key, and was then the only gateway.

**Cause.** The list was thrown away when no carrier answered.

**Fix.** New gateways take only the spares' places.

**Cost.** Each command waits for gateways that are gone, until the user replaces them.

**Test.** `test_the_checker_keeps_its_role…`.
