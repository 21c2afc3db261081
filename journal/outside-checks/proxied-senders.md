# A check of clusters, and of senders that use a proxy

This checks `749faea0` from outside, on real nodes with the defaults of `lark`. The proxy was a local stand-in for Tor.
Clocks, boots and power cuts were made by a preloaded library.

## Runs

Five clusters of 9 to 23 nodes acknowledged 45,884 payments, at 40 to 300 a second. They had gateways, shops, forks, snapshots, late blocks and senders with `--send-proxy`. Some had quiet links.
Nodes crashed, lost power, paused, were cut off and wiped. Some had wrong clocks or short disks. Proxies were killed or paused, hung, or refused.

## Finds

Each showed at least three times, and passed without its trigger.

| find | promise | what |
| --- | --- | --- |
| 1 | B2, B4, N19 | A sender with a proxy acknowledges more than its upload carries. At 50 payments a second on 1 Mbit/s it refused none. About half took over 10 s, and a quarter over 30 s. One batch of 1,000 on 2 Mbit/s took 21 s. Without the proxy, the slowest payment at 50 a second took 0.1 s. In one run of five minutes at 60 a second, which was not repeated, 1,565 of 5,905 short-lived payments expired before they got out. |
| 2 | R6, T4, R19 | A new sender with three seeds, of which one is down, learns no recipients. When the other two go down, an acknowledged payment is stuck and wallets get `proxy-down`, though the proxy works and five public nodes are up. |
| 3 | R4, R6 | A sender with a proxy makes no attempt from 15 to 30 s. When the block with a payer's funds reached the others 16.5 s late, the payment came 14 s after that. |
| 4 | R16 | After a boot with a fast clock, a fork drops the block that confirmed a hidden entry. Asked by id, it gets `404` until blocks settle the time, and not `ledger-behind`. |

## What held

In the clusters, every pool had every open payment at each run's end. None was late or delivered twice. No `confirmed`, `replaced` or account was false, and no sale was missed without a gap. No payment left while its proxy was away.
On an uncapped line, a proxied sender carried bursts of 5,000 payments, 300 new keys at once and payments that a block had listed, in under 2.5 s.

## Leads, and what was left out

- A node twice stayed `watching` on a short disk. Its dropped spares had probably made enough room.
- By reading, a proxied payment that a block has listed is retried ever more slowly, dead ones count towards the limit of own payments, and proxied wallets are not held back in an overload.
- Refusals by nodes in doubt of the time were taken for the known issue, and not traced.
- Not checked: real Tor, hostile peers, older releases, 3,000 a second, and privacy.
