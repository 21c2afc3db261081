# One stream for a shop

## The problem

A shop followed the pool's stream, in which an id comes once. To learn what became of a payment it had to poll each id, and the node
forgets an id soon after its expiry. So a shop that was down for an hour could miss a sale and not know it.
[docs/shops.md](../docs/shops.md) describes what replaced that.

## Whose changes to log

A node could log every change for every payee, or only for the keys that somebody has asked about. The first needs no first request.
`bench/shop_cost.py` measures both on three home nodes that get the same 300,000 payments, at 3,000 a second with a block every 5 s.
This is one run, on a machine whose 32 cores were all busy:

| the node follows | CPU for each transaction | memory | events on disk |
| --- | --- | --- | --- |
| nobody | 72 µs | 20.5 MiB | none |
| one shop that gets 1% of the payments, and reads live | 77 µs | 21.4 MiB | 1.4 MiB |
| every payee | 90 µs | 65.5 MiB | 131 MiB, which is the limit |

A payment that is seen, covered and confirmed takes about 490 bytes. With every payee, 128 MiB hold 90 s of history, which is no use to a shop that
restarts. Memory would also grow with the pool, to about 600 MiB for the 3.6 million payments of twenty minutes. The shop with 1% keeps
two and a half hours, and one that makes a sale a minute keeps half a year. So the node logs only for keys that were asked about.

A second run gave 76, 79 and 91 µs.

An event reached the live reader 41 ms after the node noticed the change at the median, and 122 ms at p99. That is two syncs: the pool's, and then the log's.

## How events are found

Nothing in the relay emits an event. Whatever may have changed a payment puts its id in a queue, and `ReportedPayments` compares
the payment's state with what the log last said. At start-up the pool and the ledger replay what they recover through the same two calls.
So a crash between a change and its event needs no code of its own, with one exception.

The exception is a payment that has expired from the pool, and whose block is then dropped just before a crash. After the restart the ledger says
nothing of it, which is also what it says of a payment that was confirmed long ago. So a `confirmed` event keeps the block's height. If the ledger still has
that height and does not name the payment, the block was dropped. At first only the newest 50 heights counted, [which was too few](bugs/crash-kept-confirmation.md).

These options were reasoned about and not built:

- **Reading the pool's pages for each followed key.** It needs no hook in the pool. But pages show only synced entries, so the pool would sync 20 times a second
  for as long as a shop exists. It would also miss a payment that expires while the node is down.
- **The whole payment in every event.** That spares a shop one table, but more than doubles the log. `expired` would also need bytes that the pool has just deleted.
- **No checkpoints, with the log as the only state.** Deleting an old file would then forget payments that are still in the pool, and they would be `seen` twice.
- **A plain number as the cursor.** After a wiped or restored disk the same number would name another event. So a cursor also has 32 random bits,
  drawn at each start and stored with each event.

`larkspur wallet watch` stays on the pool's stream. It also watches all payees, and a glance at a key should not make a node follow it for good.

## What is left

- A checkpoint is built on the event loop, at 56 bytes for each followed payment when this was measured, and 104 now. Adding `seen` events to an `EventLog` in a loop,
  the longest pause was 2 ms with 40,000 payments and 11 ms with 200,000. With 3.6 million, which is every payment of the network's peak, it was 342 ms.
  Checkpoints then took the files to 590 MiB, and the process held 630 MiB. A node that must serve such a shop needs smaller checkpoints.
- A payer can fill the log by paying a shop, or by making its own payments to that shop lose and regain their cover. Other shops of that node
  then get `too-old` if they were away meanwhile. They are never misled. A share of the log for each key would not stop this. A shop's key is public, so the payer could fill that shop's own share, and more cheaply.
- A key's own stream can't be ended. [A watch](watches.md) can.

## A wrong guess

Adding the payment's terms to the pool's entries looked free. It made an entry without `hex` 2.8 times as long, so a stream sent 448 entries in a turn
where it had sent 600, and a test noticed. `terms=false` gives the short form, which the lab's readers use.
