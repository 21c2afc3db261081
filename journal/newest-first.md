# A node catches up newest first

## The problem

A peer listed its pool from the oldest entry on. But what a returning node lacks is the newest, and so is [what is due in 10 s](bugs/due-payment-in-a-backlog.md).
It also listed far too much. Each bucket of the newest minute differed, so that whole minute was listed. And what the node had requested after a new link's first offers
counted as too new to be in any tally. So those buckets were never explained, and every peer listed them again.

## What changed

| change | why |
| --- | --- |
| Pages begin with the newest | It needs no change to the wire. |
| As many parts as outbound peers, and not eight | With six peers, the newest of two parts waited for the oldest of the others. |
| After 1,024 ids in vain the tally is solved again, and the list ends if it is explained | The rest of the minute is then never listed. |
| What came by request is doubtful, and an explained bucket stays so | Other peers' parts need no second list. |
| The next page is asked for while this one is fetched | The line stood idle for a round trip. |
| A peer that answers promptly is asked for up to 4,096 confirmed ids at once, and not 512 | A sale waited a second for each 2,560 newer ids. |
| Doubts and offered ids have room for seconds of the present traffic | They were fixed for 3,000 payments a second. |
| A public node pushes on what an ordinary tally shows, if that is a part of the last seconds' traffic | At 10,000 a second, a hiccup of 13 ms made a backlog, which its subscribers never got from it. |

These were made together, so we can't say what each gains alone. [The study](study-thin-lines.md) tried the first two with longer pages.

## Results

These are simulated, with each file's own seed. A simulated node could check 19,000 signatures a second, which limits the last three.

| scenario | late, before | after | slowest catch-up, before | after |
| --- | --- | --- | --- | --- |
| `far-return-in-a-spike` | 123 | 0 | 15.6 s | 8.2 s |
| `crash-among-slow-links` | 121 | 175 | 25.0 s | 23.7 s |
| `return-beside-a-backlog` | 1 | 1 | 11.5 s | 17.1 s |
| `wiped-sender` | 0 | 0 | 12.9 s | 11.6 s |
| `far-return-in-an-overload` | 1,460 | 697 | 24.6 s | 16.7 s |
| `far-heal-in-an-overload` | 481 | 545 | 18.4 s | 16.5 s |

On `national.toml` with 37 s of load, nodes that had been away for 10 s caught up in 4.8 s, and no payment took longer. That was one seed, with the simulated processor at today's costs.
With the older costs they were short of processor time: 49 payments were late, where 90 had been.

Tallies take the deciding thread about 0.3 µs a payment with 120 peers, by one profile of `capacity relay` at 6,000 a second. That leaves out reading the pool's rows.
Those took about 1.5 µs for feeds and tallies together, and were not made quicker.

## What was on its way comes first

Nodes often go down together. A payment that was in its stem then is due 10 s after its sender returns, at nodes that return in the same moment. It is the oldest of their backlog.
So a node now says [where it left off](../src/relay/fluff/tallies/tally_sender.hpp), and every peer lists the next three seconds after its first page.
The figures below had them before that page. A fresh payment then took 54 s in one run of `return-to-a-thin-line.toml`.

These are the late payments in a harder copy of `lossy-spike.toml`: 40 nodes, most homes on 16 Mbit/s, and 30% restarting.

| option | seed 1 | seed 2 | why it fell short |
| --- | --- | --- | --- |
| Before | 2 | 50 | |
| List ahead, and fetch each part's last page early | 7 | 33 | A peer that has restarted too lacks its part. |
| That, and take parts that nobody has in hand | 5 | 41 | A lossy link needs all 10 s for its own part. |
| That, and ask every peer for each last page | 3 | 36 | A last page can be half of the backlog. |
| One peer lists everything, and all fetch its last page | 9 | 55 | Not traced. |
| **`LeftOff`**, with 1.4 s of entries | 0 | 0 | Seed 3 had 8, of which the one traced had waited 1.8 s in its stem. |

With three seconds, seeds 3 to 6 have none. The 200 nodes of `lossy-spike.toml` keep every promise on seeds 41 to 43, where seed 41 had 10 late. The losers were not committed.

**A catch-up that never ended.** The pace of a crowded line held requests back, and only further offers woke them once it was lifted. If the traffic stopped just then, the node stood still.
`crash-among-slow-links.toml` showed that once, with 9,090 payments missing at one node. The fetcher now looks once more when the pace ends.

## What it does not cure

By itself it left `far-return-in-a-spike` failing 7 of the fresh seeds 101 to 120. We traced a late payment in three. Each had waited 12 s at its sender, after a short partition.
With [the upload's window](upload-window.md) as well, all 20 passed. At `7480ac23`, 9 of the seeds 201 to 220 fail, and only one of those has late payments.

The late payments that we looked at in the table's runs are *old* ones, whose senders had crashed or been cut off. Their 10 s start again when the sender is back.
[Only the sender knows which they are](bugs/old-payment-timed-as-new.md), and newest first puts them last.

Offering a whole backlog on was not built. For 100,000 entries and 120 peers that is 48 MB, nearly all to peers that have them.
