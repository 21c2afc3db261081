# The clients feed a node for any chain

**Problem.** A chain's software had to follow about 25 rules to tell a node of blocks, and neither client nor any example did it.
Each of seven slips that a new user made was answered with `204`, and some made a till ship unpaid goods (U1 to U7 in [the table](wrong-answers.md)).
Steps removed the guesses, but a chain must still find the fork, restate accounts, split long absences, and choose between a step and a snapshot.

**Decision.** Both clients have a `Feeder`. Its user writes four functions that only read the chain. It keeps no state, and begins each round by reading the node.

## What it asks of a chain

| option | why not |
| --- | --- |
| The chain pushes each block to it | It would have to queue for a node that is away, and remember what a wiped one has lost. Reading on demand needs neither. |
| Blocks by hash, walking back from the tip | A day's absence would be read twice, or held in memory. By height it streams, and each block's `parent` shows whether the chain forked meanwhile. |
| Accounts "as they are now" | The chain may grow between two calls, so a step could show a nonce as spent without its block. A paid sale would be `replaced`. So accounts are asked for by a block's hash. |
| Accounts at any block | Many chains keep only their tip's. So that call may answer nothing. The feeder then tries one step of up to 256 MiB, and after that a snapshot. |

Three choices follow from asking what a node may be told:

- A snapshot never says `newest`. That member is in its first line, and the last may come minutes later. A heartbeat follows it.
- A chain that is catching up, and is below the node, sends nothing. It has not dropped the blocks that it lacks. One that says `newest` there has.
- A step is never sent twice. After any failure the feeder reads the node and the chain again.

## What the checks found

`tests/process/test_feeder.py` plays random stories of forks, kills, wipes and restores against both clients. `tests/soak/processor.py` runs the example processor behind it.
Four seeds of that had 1,182 paid orders among 233 faults and forks. Each shipped once, and no other did. Neither check found a fault in a feeder.

Porting the older tests to steps found three faults of the new store, which its model had passed:

- After an upgrade, the chain's snapshot made each sale of formats 1 to 4 `unsettled` and then `confirmed` again, 51 of them in each stored folder. Those releases kept no link from a sale to its last event, and no link was taken for "moved". An audit of the log now finds the event.
- Events that were put back from before a fork, over 80 minutes earlier, kept a dropped sale `confirmed` and a paid one `replaced`. The start looked for the fork only among the blocks whose ids it still had.
- An account that was read during a fork had the new branch's balance and the old branch's height, in two runs of five. Its reader now waits from the moment that the accounts show.

A fork is one commit on disk, but the pool follows it in pieces. So until the `200`, a lookup can call a payment `seen` that both branches confirm. A stricter checker met that in one run of two.

**Wrong guess.** A fork was expected to need just the accounts that the dropped blocks had changed. The node keeps the keys of each *step*, and an earlier fork's step also has those that it restated. So every chain must handle `missing-accounts`.

## The pool's cursors

`epoch` was optional, so most readers passed from a wiped pool to the next unawares. It is now demanded.
One lasting name for each log would be simpler, but a restored folder would have the same name. So each start still draws a name, and the node lists those that belong to the present log.
After a vast flood the pool can't tell which entries it has shown. Beginning a new log at each such entry would let a cheat keep readers from ever reaching the end. So one begins at most once a minute.
