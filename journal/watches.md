# Watches

## The problem

A payment processor has a fresh key for each order, and two nodes. Each key took a stream and a connection, and none could be dropped. A cursor means nothing to another node, so a failover read everything again.
[The guide](../docs/shops-and-wallets/many-keys.md) describes what was built. Options without figures here were reasoned about, and not built.

## One mechanism

A stream has any number of keys, and a key's own stream is one with a single key and no name. One table says which streams follow a key. A sale's record has what each of its streams was told, so a stream that joins late catches up by the usual comparison.

A watch could have been a merge of its keys' streams. But its cursor would then have a part for each key, and each key would cost 200 bytes of memory and 400 of disk.

The format only grew at the ends of its items, so older folders open unchanged.

## Gaps

Each stream [copied every gap](bugs/work-that-multiplies.md) at its next event, at 120 bytes each. It now leaves their `seq`s free, and puts a signpost at the first and at each rounder one. A thousand gaps take ten at most.
With one signpost for them all, a reader in their middle would search backwards for it, for each page.

Streams now depend on the shared gaps. So an eighth of the log keeps old ones without their ids: some 200,000. Beyond that a reader gets `too-old` for those alone, and keeps its earlier events.

## Reading from a height

| option | why not |
| --- | --- |
| Go back to the `seen` of the oldest payment in question, and show all from there | One payment that is stuck for an hour makes that 10 million events, at 1,000 sales a second. Anybody can leave one. |
| The same, filtered by each sale's record | It reads as much, and records are deleted long before a quiet watch's events. |
| Make up events from the sales' present states | The states change between two pages, and no cursor could resume. |
| **Link each event to its payment's last, and cut the stream where the ledger first passed the height** | |

The cut goes by the highest block that the node has ever had, so it can be found by bisection whatever forks came.

**A wrong guess:** that whatever is settled above a height has an event after the cut. One reorganisation can move a sale from block 2 to block 3, and the comparison then saw no change.
[The store's model](../tests/model/README.md) showed that within 4,000 seeds. A watch is now told again.

A processor adds keys all the time, so "a key came after the height" would put a gap in every failover. A new key's search finds what the pool still holds. So the gap comes only if a payment that was confirmed above the height had left the pool by then.
A start first took all earlier blocks' payments to have left. A minute of kills then gave 2 to 10 needless gaps in each of 12 runs. It now reads their expiries from the ledger.
Counting the payments that it still seeks left up to 8. Those are reported in any case, and without them there are none.

On a busy chain some payment is always confirmed just before it expires. Only the caller knows that nobody could have paid a key yet, so it may say `fresh`.

A block may also name a payment that had expired before a key came. That gave no gap at first. The ring of expired ids now has their expiries, for 0.5 MiB, and a watch notes the minute of its last late key.

## A gap at one node of two

The clients kept one height for all nodes, and moved it on at a wiped node that had taken a snapshot. The other node had the sales in that gap, and was never asked. The example missed 11 sales so, in 3 of 22 runs with such wipes.

Each node now has its own height, and any gap holds the others' until each has been read. The cursor has the lowest, so a restart of the reader forgets nothing.
A dead node was left alone for 30 s, and is now tried again sooner. It then dropped shipped orders' keys before it had caught up, and the benchmark found 18,481 sales that it never saw. So only removals still wait.
A cursor for each node would read less. But a node tells changes against what it has said itself, and the reader has since believed another.

## Searching the pool for new keys

Beyond 16 waiting keys, a search read every body in the pool. With fresh keys all the time it would never have ended, and no page would have been called up to date.
It now notes four bytes of each payee, and reads a body once. A reader waits only for the keys that came before it.

## Only a watch gets `safe`

At first a key's own stream had it too, since shops are told to ignore unknown types. But our own `shop.mjs`, which people were invited to copy, asks only while a payment's last event is `covered`. Its test showed that it then waited for the block.
Hiding the event from such readers would leave holes in `seq`. So that stream stays as it was, and a shop that wants `safe` makes a watch of one key.

## The clients poll

They read pages ten times a second, and no stream. A frozen node then shows in 5 s and not 30, a page is one transaction of the caller's database, and each page comes with the status that dates it.

[The page itself now says](bugs/short-page-passed-for-caught-up.md) how its node stood, and [removals wait](bugs/lagging-node-dropped-keys-early.md) for a node to catch up.

## What the benchmark showed

[The guide](../docs/shops-and-wallets/many-keys.md#what-it-costs) has today's figures.

- **Deleting a million keys held the event loop for 1.3 s.** They are now freed in steps, and the answer takes 0.04 s.
- **A change of nodes pauses shipping for 8 to 10 s.** The first guess was the million keys that the client gives the new node before it reads. Reading between those requests gave 10.5 s, and was taken out again by the commit "Give a node its keys before reading it, as before".
  A profile shows two costs that add up in any order. Listing, checking and sending the keys takes 3.5 s. Then nothing ships until 20 blocks' 100,000 events have been read again.
  On a crowded machine, with a pause of 14 s, each was nearly half. A smaller `depth` shortens the second. Sparing the first needs a way to ask a node whether it has all keys, which is not built.
- **On an overloaded machine the nodes take turns to stop `watching`,** and each change costs that pause. The benchmark waits only 3 s at its end, and one such run ended with 20,406 orders unshipped.
  In a repeat that waited longer, 9,060 were unshipped then, all of the last eight blocks, and none 3 s later. A node that lags so far also lacks some shipped sales, probably since their keys were removed first.
- **With blocks 16 s late, most sales ship on `safe`**, 3 s before their block at the median. That run needs flatter payers (`--lag 8 --skew 4`), or the busiest reaches its cap.
