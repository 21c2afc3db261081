# How transactions leave a pool

## The problem

A pool must give its space back, yet never deliver an id twice, and its peers' feeds and its readers' cursors
are positions in its log. Remembering every id that has left would grow for ever: 35 million a day. And expiry
is by the wall clock, which can jump either way.

## The rules

**Nothing is evicted.** A full pool refuses. An entry leaves only when it expires or the chain
settles it.

**Entries leave in place.** Leaving clears a bit; no position moves. Memory comes back a chunk of 1,024
positions at a time, and disk a 4 MiB segment at a time, wherever in the log they lie. The open segment stays
even when it is empty, and its name is the next position, so `seq` carries on after everything has expired.

**One number replaces the list of what has left.** The expiry is signed, and so is part of the id. The pool keeps
`expired_through`, the latest expiry that it ever removed, and takes nothing at or before it. It is synced
before any segment is deleted. A crash before that sync brings the entries back at their old positions, which
is no second delivery.

It is the latest expiry *removed*, not the latest clock reading. A clock that visits the year 2100 would
otherwise end the node's life; this way the damage is at most the 70 minutes that the pool held.

**A clock that leaps ahead is not believed at once**, since removal can't be undone and takes the outbox's
acknowledged payments with it. `relay/admission/expiry_clock.hpp` has the rule. A clock that goes back removes nothing,
and `expired_through` keeps what has gone from returning.

**For ten minutes after a start, expiry can be undone.** The outside checks restarted a node 30 minutes ahead for 3 s.
It emptied its pool, and with the clock right again it ignored and refused new payments, yet said `ready`. That is only a
boot and then NTP. But at a start a leap looks just like having been switched off, so the clock must be obeyed at once.
What it calls expired is therefore *set aside*: it leaves the index, and raises `expired_through` in memory only. If the clock comes back,
so do the entries, at their old positions; the summary and the settlement are recounted, and every peer is nudged. The ledger's old fates
and the outbox's shelf wait likewise. Only what expired 70 minutes before the latest entry goes at once, or short runs would fill the disk.

**A pool that is closed says so.** If `expired_through` is two minutes or more ahead of the clock, the node is not ready:
[operating.md](../docs/operators/operating.md#when-the-clock-jumps).

**`expired` is a courtesy.** The API can say it of the last 131,072 ids to expire (1 MiB; five and a half
minutes at 400 tx/s), and after a restart of those still on disk. Older ones are unknown. A wallet knows its
payment's expiry anyway.

## What was not chosen

- *A file for each expiry minute* would free space exactly on time. But a sync would touch up to 70 files, and
  the order of delivery would have to be rebuilt at each start.
- *Disbelieving a leap from the last time on disk*, as we do while running, leaves the entries present. Pages, totals, conflicts, repeats, payers'
  caps and catch-up would each need to skip them, after every ordinary restart. Set aside, they are absent to all of those by the usual code.
- *Compacting* old segments would rewrite records that are about to expire anyway. [An attacker made it necessary](bugs/expired-entries-fill-the-disk.md).

## What it costs

- A segment or chunk lasts as long as its longest-lived entry. With mixed expiries the disk holds up to 70
  minutes of deliveries: by arithmetic 540 MB at 400 tx/s, and 49 MB of index. At most `--pool-mb` of that has expired.
- A minute's entries leave in one step of the event loop: 11 ms for 24,000 (`make bench`).
- After a start, disk and index are given back up to 71 minutes late. A reader that went past entries while they were set aside
  is not shown them again, since a new `seq` would be a second delivery to others.
- A node whose clock *stays* far ahead does empty its pool, but [keeps its own payments](bugs/wrong-clock-took-own-payments.md). Once the
  clock is right again it turns away transactions that expire no later than those it removed, until time
  catches up or its `pool-*` files are removed. We prefer that to a shop seeing a payment twice.

## Settlement

A settled entry stays in the log until it expires, with a fate. [ledger-store.md](ledger-store.md) has how that is kept.

## Testing it

`tests/process/test_clock_jumps.py` moves the wall clock under real nodes. With libfaketime 0.9.10, a node whose
clock was ahead hung. `strace` showed the library shifting an absolute time on a *monotonic* `timerfd` below zero,
so Asio's timers never rang; the node was not at fault. A preloaded `clock_gettime` of our own replaced it.
