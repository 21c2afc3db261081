# Wallets were refused after a heal at the peak

**Found by.** `AfterAHealAtThePeak…`, on five seeds of nine.

**How it showed.** After a partition of 15 s, home nodes said `queue-full` for a moment. Their wallets used a fifth of the upload.

**Cause.** A third of [the backlog](own-backlog.md) counted against 3 s of the upload. But an upload that has carried little has shown only that rate: 125 kB a second, of 625. It takes a second and a half to show the rest.
After 5 s the whole backlog counted at once. And it was noted only if a wallet paid during the outage, so not always after a restart.

**Fix.** [`HeldBack`](../../src/relay/stem/held_back.hpp) leaves the backlog out for wallets that offer under half of the upload. All must be out within 10 s of the return, once the rate is known.

**What was tried.** Each ran between relays in memory, with backlogs of up to 12 s, and wallets that offer up to 2.5 times the upload.

| rule | outcome |
| --- | --- |
| A window of 9 s and then 6 s, for any wallet | Wallets that sent too much kept it full. The sender launched about 5,000 copies, where it had launched none. |
| That window, shrinking by half of the upload's rate | It still launched 2,300 to 4,300. What such wallets add while the node waits for its hop passed for backlog. |
| A window of 7 s for modest wallets, whose deadlines wait | None refused behind 6 s, and next to no launches. But behind 8 s up to five times as many were late. A payment may take a second link, so the queue's length is not its wait. |
| **Modest wallets, while all can be out when the backlog is due** | That holds in any order. |

**Cost.** Behind a backlog of over 7 s, wallets may be refused sooner than before.

**Test.** `Rush.AfterAHealAtThePeak…` and `OwnUpload.WhatAnOutageHeldBack…`. `OwnUpload.WalletsThatSendTooMuchAfterAnOutage…` guards the other side, and passed before too.
