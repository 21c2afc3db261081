# A sender with a proxy acknowledged more than its upload carries

**Found by.** [An outside check of real nodes with send proxies](../outside-checks/proxied-senders.md) at `749faea0`.

**How it showed.** One key paid 50 times a second on 1 Mbit/s. Nothing was refused, half took over 10 s, and a quarter over 30 s. In one run of five minutes, 1,565 of 5,905 expired before they got out.

**Cause.** Each payment leaves up to 32 times. Only visits on new circuits were watched for a queue, and a busy key needs none. A visit that took 4 s was also made again, which added to the queue.

**Fix.** [`Handovers`](../../src/proxied/handovers.hpp) sees the queue by late answers, and then paces the copies. First tries go first, and wallets are refused while many payments wait. It never asks whether a payment has come back.

These are real nodes, with 25 s of load through a stand-in for Tor, on four lines: 50 and 60 a second on 1 Mbit/s, 150 on 2, and 200 on 5. Each figure is one run on busy cores.

| design | the slowest payment, in seconds |
| --- | --- |
| As it was | 55, 28, 45, 21 |
| Only refuse | 26, 22, 17, 24 |
| Also don't repeat a slow visit | 11, 8, 18, 18; and 23, 25, 18, 12 with a delay measured from the quickest visit. A run of five minutes had 116. |
| Also hold all spare visits | 28, 16, 13, 20. One prompt answer let the whole backlog go. |
| Pace, with no floor | 10, 6, 8, 9. But a leap of Tor's own delay then made payments take 16 s in a unit test. |
| **Pace, at no less than half of what has lately got through** | 6, 7, 7, 7 |

[An outside check](../outside-checks/store-and-proxy-fixes.md) then broke that on an unlimited line. One pause of the proxy, or slow new circuits, started a pace as low as the load had been, and a batch took 15 s.
So the pace now doubles with each round trip until a paced visit meets a queue. Those cases take as long as without it, and the four lines take 6, 4, 5 and 7 s.

Before that last change, in two runs of five minutes, with 3 keys on 1 Mbit/s and 20 on 2, nothing expired or missed the 30 s. But 86 of 9,177 and 369 of 12,834 took over 10 s, and at most 19. About half and two thirds of the submissions were refused.

**Cost.** In the short runs 7 to 25% of the submissions are refused. On 100 Mbit/s none is, nor 50 a second on 5 Mbit/s. A payment's spare copies may be late or dropped while the pace holds. Real Tor was not tried.

**Test.** `ProxiedPayments.WalletsAreRefusedWhileTheUploadIsTooThin…`, `APauseOfTheProxyLeavesNoPace…` and `ABusyKeyIsNotRefusedForAProxysOwnDelay`.

## Left open

- A lasting overload makes 1 to 3% late, as above. That was not traced, and the cores were busy.
- Nothing is known of the line until answers are late. What a far too thin one has taken by then needs up to 24 s: `KnownIssue.ASuddenLoadThroughTor…`.
- This fix caused one bug. A leap of Tor's own delay looks like a queue until the quick visits are 15 s old. A sixth of the submissions of 40 s were refused, and none was late: `KnownIssue.ABusyKeyIsNotRefusedWhen…`.
- One pace serves all keys, so recipients may be able to link keys by it during an overload. Nobody has tried that.
