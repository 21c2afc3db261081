# A check of the dates on demand, and of clusters after they were taken out

This checks `7ebd994bc` and `05f46d504` from outside, on real nodes and real TCP. Home nodes of `749faea0` ran beside them on equal lines.

## The dates on demand

`ec153f7eb` caused three faults. `55e0d14e1` took it out, and they went with it.

| how it showed | at `749faea0` | cause |
| --- | --- | --- |
| A home node with named peers has a slow way up, and its router forgets its connections. Its own payments take 19 to 23 s, in six pairs of six. | 7 to 16 s | Dead links are kept for 15 s. |
| A far node downloads 64% of the traffic for a minute, and hardly ever sets `line_too_thin`. One run, of three nodes. | It is set for half of the time or more. | Only a share under 40% counts. |
| A burst of 200 payments through a proxy fills the upload, and direct peers are asked for dates. Two runs of two. | There is no such message, though round trips grow too. | Questions follow the upload's queue. |

Its gain was large too. Behind 1.2 to 2 s of another program's upload, 0 to 12 of 4,224 payments were late, against 484 to 2,453.

`ready` fell within 3 s, and no node was `watching` while over 4 s behind. Five liars among six peers made nothing late.
Among peers of `a106f72f`, a queue of 2 s delayed payments by up to a minute, with the change or without.

## The day's judge

Its new rules for settled payments and for `watching` are as strict as the promises. So is that for `safe`, except in the first 10 s of a cut.
One new excuse was looser: with `--grace`, any slow `queue-full` passed. `05f46d504` took that out.

## Clusters

Seven clusters of 9 to 24 nodes at `05f46d504` acknowledged 121,911 payments, and two at `55e0d14e1` another 21,378.
They met kills, power cuts, partitions, wipes, old and short disks, forks, snapshots, wrong clocks, failing proxies, hostile peers and older releases.

No open payment was missing at the end, and none was delivered twice. Samples of the flags were traced, but for those of older releases and those that the checker knows.
Payments were late at nodes that lacked blocks, or had booted with a wrong clock. Wallets were refused while the time was in doubt, and some expired payments were `confirmed` with no height. These match known issues and limits.

## Leads

- A node in doubt, whose clock is 80 s fast, can remove entries from `/v1/pool/changes` as `expired` too soon. It showed in two clusters, and has no test.
- A clock that is 45 s fast ends a rival's two minutes that much sooner.
- On a far line that is too thin, `line_too_thin` goes off and on.
- Behind 2 s of upload queue hardly any dial succeeds, so lost peers are not replaced.
