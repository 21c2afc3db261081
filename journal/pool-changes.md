# A copy of the pool is a walk and a short log

## The problem

`/v1/pool` shows each id once. So a maker of blocks that streamed it never heard of a payment that a fork had opened again, nor of any that had left.

## Options

These were weighed on paper, and the last was built.

| option | why not |
| --- | --- |
| A log of changes on disk | It writes for every payment, with or without readers. Fates are rebuilt at a start, so it would need reconciling too. |
| A queue for each reader | Its memory grows with a slow reader, and a reconnection loses it. |
| One ring of all changes, and a snapshot first | The snapshot of 512 MiB must stand still while it is sent. One large block, or one minute's expiry, overflows the ring for every reader. |
| Compare the pool with a copy after each block | It needs no hook, but finding what has reopened reads every settled entry: 14 million at the peak. |
| **Walk the pool's own log for what is new, and log only the changes behind that** | Chosen. |

A reader takes all changes before it walks on. So the first walk needs no snapshot, and later ones are the same code.
The relay reports only positions, which are kept as bits. They become records when the foremost reader asks, so a burst never outruns that reader, and a change that is undone in time costs nothing.

A removal must name an id, but an expired or dropped entry has no bytes left, and the index has only half of its id. So the ids of open entries are kept once for all readers, and only while there are any.

A restart sends every reader the whole pool again. That is at most `--pool-mb`, and usually a few blocks' worth.

## Noticing a wipe

A reader of `/v1/pool` resumes from a number, which a wiped node uses again. `wallet watch` guessed by `at_ms`, and a wrong clock misled it.

One random name for the pool would show a wipe, but a restored copy has the same name. So each start has a name, and the folder lists where the log ended at each.
A reader gives the name with its `seq`. It is opt-in, since `seq`, `next_after` and the stream's `id` are documented as plain numbers.

## Tests

`ChangeLog.*` holds readers of every speed to a naive pool. `test_pool_changes.py` compares copies with real nodes' pools through forks, set-asides, expiry, reconnections and restarts.
