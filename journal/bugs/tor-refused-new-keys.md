# A node behind Tor refused wallets that used many keys

**Found by.** Already known at `3fb37f5`.

**How it showed.** From about ten new keys a second, wallets got `queue-full`, however idle Tor was. The judge excused it. Without that excuse, swarm seed 25576 and `--shops` seed 30374 failed.

**Cause.** A node had 256 places for visits, and a new key takes four of them for seconds. It also took at most 1,024 keys at once. Both numbers were guesses at what Tor can carry.

**Fix.** The node measures it. Tor builds circuits in turn, so a visit is in no queue once a later one has been answered. Wallets are refused only while 256 visits are 3 s old and have not been overtaken so.
Only ten visits a second begin meanwhile. When visits wait for their turn, every key's first route goes before any second one. The limit on keys is gone, and so is the judge's excuse.

Up to 16,384 visits may now be open, or half of the spare file descriptors. That is enough for about 1,500 new keys a second, whose circuits would need well over 100 Mbit/s of upload.
Beyond that the ports run out, and wallets are still refused. `KnownIssue.ThreeThousandNewKeysASecondAreTakenThroughTor` shows it. Sharing circuits would tie keys together.

A slow Tor shows only after 3 s, where the old limit refused after about 2 s. What a node accepts until then may be late. No design avoids that: until its first answers are due, a slow Tor looks like a fast one.

**Test.** `ProxiedPayments.NoNewKeyIsRefusedOrKeptWaitingWhileTheProxyKeepsUp`, `ProxiedPayments.WalletsAreRefusedWhileTheProxyIsCloggedAndWhatItTookGetsOut`,
`SwarmFinding.NoWalletIsRefusedWhileTorCarriesPaymentsToAnybody` and `SendProxy.NoNumberOfKeysExcusesARefusal`.
