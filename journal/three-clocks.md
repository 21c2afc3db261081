# Deleting takes two of three clocks

## The problem

A node had only its wall clock. A review traced seven wrong answers and losses to that. The worst was a node ten minutes slow: it acknowledged payments that had expired for
everybody else, and never got them out. Each earlier fix had added a rule in another place: a wait of two minutes, a probation, a second state for an expired entry, a hint for readers.

## The design

[`AgreedClock`](../src/relay/admission/agreed_clock.hpp) is pure, and gives three answers: the time to go by, what is hidden, and what is gone.
The relay corrects each time that it is given, so the simulator and an embedder's shell need only pass on a block's `time`. The store is given the corrected time, and has no rule of its own.

| option | why not |
| --- | --- |
| Go by chain time alone | Nodes that agree to milliseconds would be 5 s apart, and one wrong date would close every pool. |
| Hide and delete in one step, as the review proposed | Without chain time, a fast clock at a start would close the pool for an hour. `test_clock_jumps.py` forbids that. |
| Believe any block, as the review proposed | A node that was away is first given the chain's newest block. If the chain has halted, or makes a block in ten minutes, that one is old, and would overrule a right clock. So it takes three blocks that agree to put the time back. |
| The plain median | After a paused virtual machine, four of five blocks seem recent and are not. The newest block and the wall clock are two clocks, so they win. |
| At a start, hide nothing until the chain has spoken | Built first. A fast clock then cost nothing at all. But the store's model showed that with a right clock, each restart turned `expired` back into `seen` until a block came. |
| Restart from the disk when the clock goes back | It needs no code to bring entries back, but drops every link and stream. |
| **Hide by a horizon, and delete by a second one** | Chosen. |

A hidden entry used to leave the index's tables, with a bit to say where it had been, and was put back by a pass over the whole pool. Now it stays, and presence is judged by its expiry.
Bringing back is a sum over at most 75 minutes. That removed the bits, the second kind of sweep, and the search for hidden entries after a fork. A hidden entry keeps its two slots in the tables, about 12 bytes.

The third clock is kept in the pool's manifest, once a minute. Without it every start was doubted for 70 minutes. Now what had expired before the stop is not.
A short stop was at first not doubted at all, so a start with a clock 20 s fast deleted an entry early. With chain time, each block ends the doubt up to its own time, even a repeat.

## A reader that passes a hidden entry

Say that entry 1 seems expired and entry 2 does not. A reader gets 2, and the clock is then put back. Its next request, `after=2`, is the same as that of a reader which had both.
So the node must show entry 1 while it seems expired, or hold entry 2 up, or risk a miss or a repeat. We had called that incurable, by ruling out the first choice.

| option | why not |
| --- | --- |
| Give entry 1 a new number when it returns | The reader that had both gets it twice. Numbers that are apart from the log's positions don't help. |
| Put what was passed into the cursor | It takes five numbers to be exact, and readers resume from a plain `seq`. |
| Hold entry 2 up | For 70 minutes after any long stop. |
| Always show entry 1 | On a chain without `time`, every listing for 70 minutes after a long stop has expired payments. That trades a rare wrong answer for a common one. |
| **Show it in streams, and in pages if the chain gives its time** | Chosen. A stream's entries expire after they are read anyway. With chain time, an entry is hidden only while that and the wall clock disagree, or from a start until the first blocks. |

Hidden entries at the end of the log hold nobody up, so every reader waits before those. What remains is a page on a chain without `time`. It keeps `read_again_after`.

## What remains without chain time

The node then can't tell a wrong clock from a right one, so these stay, and [the limits](../docs/limits.md) list them.

- A slow clock acknowledges what has expired, and a fast one what no peer takes yet.
- A clock that is ahead for over 70 minutes, or in a flood, or on a short disk, closes the pool. [No bounded disk avoids that](bugs/left-open-in-the-store.md).
- For two minutes after a leap an expired payment is `seen`. Its successor used to get `409`, and is now told to try again.
- A clock that falls behind has the node send expired payments again.

The peers' clocks would be a fourth opinion, also for an open ledger. It was not built: a clock's error identifies a machine, and a tenth of the peers may lie.

## Measured

The soak `clocks` 14014 has 14 nodes whose clocks are up to four minutes off, and [was late without chain time](bugs/late-between-wrong-clocks.md). It was run twice with `time` added to its blocks, on a busy machine.
Its judge dates everything by `at_ms` and one error for each node, but a fast node now stamps by its wall clock until the third block after each start. So both runs reported thousands of late deliveries.
With each stamp of the second run resolved by when it was read, none of about a million deliveries was late or missing. Wallets with the wrong clocks got `bad-expiry` for a quarter of their payments.
The shops' events were not resolved in that way, so those runs say nothing of them. The soak still sends no `time`, and its known issue stays.

## Tests

`AgreedClock.NoOneWrongClockDeletesALivePayment` puts either clock wrong at random, through restarts. `test_chain_time.py` runs real nodes.
