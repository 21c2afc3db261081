# Tor's return was noticed slowly

**Found by.** The swarm, by `3fb37f5`. The review of `3fb37f5` traced it.

**How it showed.** Tor came back while some public nodes were away. Waiting payments were then up to a second late, and wallets got `proxy-down` though Tor worked.
Swarm seeds 298, 607928, 615671, 600702, 611154 and 619676 showed it.

**Cause.** Only an answered probe shows that the proxy is up. Four probes began together, and then one a second. A probe to a node that is away takes 10 s to fail, and some circuits are slow.

**Fix.** When the proxy takes connections again, 24 probes begin together, and then four a second. Those six seeds now pass. So do 40 seeds of a scenario in which Tor returns while 30% of the public nodes are off, of which 3 failed.
It costs 20 more circuits at each return. Sending the waiting payments before any answer was not taken: they would have to be sent again at the first answer, and that would show spies which had come back by then.

Seed 619811 and `--shops` seed 706944 had [other causes](tor-recipients-away.md).

**Test.** `ProxiedPayments.TheProxysReturnIsNoticedAtOnceThoughMostVisitsFail`.
