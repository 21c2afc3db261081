# Speed and fleets, at `45cbe4e4`

Sixteen recorded networks of real nodes acknowledged 940,566 payments through 283 faults and upgrades. None of those was lost or delivered twice, and no forged payment was taken.
Seven of them ran at `45cbe4e4`, after the last change to the node. An older recorder found one small wrong answer, and two runs above the peak rate had late payments.

The promises are from the brief, the manual and the changelog. The recorder was written for this check on [lib.py](../../tests/soak/lib.py), and is not in the repository. The causes that are given for the finds are model-labelled.

## What ran

Each network had 7 to 21 nodes with `--ledger chain`, which found their own peers. Those of 21 had quiet links. Public nodes were gateways, and most new nodes had `--signature-check avx2`.
Wallets offered 250 to 3,500 payments a second, with leaps to 4,000. Batches had 3% more that were forged. Half of the payers were never confirmed, so only the relay could bring their payments.
Blocks came every 2 s, and forks dropped up to three. Each node had a reader of its pool and of a shop's events, and was asked for states, most often during a step.

Faults were kills, power cuts, pauses, cuts in one or both directions, thin lines, resets of the ledger, bans, drains, and reloads that lowered `pool_mb` and `max_inbound`. A starved node was stopped for 98% of 18 s.
**After a drain's `204` the node's disk was thrown away.** Some nodes were cut off during their drain.

| commit | networks | acknowledged | faults and upgrades | forks |
| --- | --- | --- | --- | --- |
| `cae8f672` | 5, and an upgrade | 301,490 | 103 | 46 |
| `c81a380e` | 2 | 159,996 | 29 | 8 |
| `bc209404` | an upgrade | 42,496 | 21 | 10 |
| `45cbe4e4` | 5 | 361,368 | 76 | 34 |
| `45cbe4e4` | 2 upgrades | 75,216 | 54 | 16 |

An upgrade began with two fifths of the nodes at `96436352`, two fifths at `c800241b` and the rest new. They were upgraded in a random order, under load and among other faults.
The checker found all ten errors that were planted, in each of three records.

## The promises

The counts are those at `45cbe4e4`.

| promise | result |
| --- | --- |
| What is acknowledged survives, and reaches every node, whichever hops or sources fail. | Held. All pools were whole at most 12 s after the last fault. |
| It does so within 10 s. | Held at up to 2,500 a second, where the slowest took 8.0 s. **Not at 3,500**: the second find. Only senders and receivers with no fault in the 10 s before were timed. |
| No id comes twice in a pool's log, and only a lost disk begins a new one. | Held. |
| Nothing invalid is taken, and no valid payment gets a final refusal. | Held, with 13,853 forgeries. |
| `avx2`, `avx512` and `libsodium` give the same verdicts. | Held for 30,000 signatures, through wallets and peers. Over half had a point of small or mixed order, a bad encoding or a scalar out of range. |
| Shared and lent pushes change no byte. | Held, at the quarter of the nodes whose bytes were read. No log told of a peer that misbehaved. |
| A payer earns a cap of up to 4 MiB. | Held. One had 4,008 open payments of 1,000 bytes at every node. |
| A starved node, or one on a thin line, catches up. | Held. |
| A drain fails `/readyz`, then refuses, and answers after 15 s. `204` means that all is out. | Held. Six said `204`, and nine that were cut off said `503`. |
| A reload closes banned links, and a faulty list changes nothing. | Held, for quiet links too. |
| A reload that shrinks the pool drops nothing, even through a power cut. | Held. |
| A reset of the ledger keeps the shops' cursors, and gives `ledger-reset`. | Held. |
| A shop sees each sale once, and its last event is true. | Held. |
| Gateways' lists, lookups and the pool's pages are of one whole step, in a fork too. | Held, in 210,414 states. |
| Three releases work in one network, and an upgrade keeps payments and cursors. | Held, through 27 upgrades. |

The repository's recorders held at `45cbe4e4` too: `verdicts forks 881025 --doctor`, and `quiet`, `chain-mayhem` and `crowd-flicker` of tests/promises on seed 881030.
So did `processor 881011` at `cae8f672`, and `pledge_soak.py` on seed 881013 at `c81a380e`.

## Finds

1. **A wiped node says `watching` as soon as it is `ready`, with no step in between.** [The contract](../../docs/interfaces.md) demands such a step. Its ledger was current all the same. [Cured since](../wrong-answers.md), as W62.
   `python3 -m tests.promises shops-mayhem --seed 881010 --public 5 --home 4 --rate 200` gave `watching-unduly` in three of three runs, at `c81a380e` and `bc209404`, and not in one at `c800241b`.
   By reading, it is older than both: since `01910d5b` the status hides `ready` during a refetch, and the relay's own `ready` does not.
2. **Payments took up to 12.0 s at 3,500 a second**, with four public nodes of which two or more had faults. At `cae8f672`, on busy cores, 3,136 of 186,446 timed deliveries took over 10 s.
   At `45cbe4e4`, on quieter ones, 16 of 246,487 did. The slowest took 11.6 s, and its sender had restarted 16 s before. That rate is above the brief's peak. Not traced, and not compared with `c800241b`.
3. **The scripted peers of tests/promises hung up on `Alias`**, which failed both runs that were tried. The node was within the protocol. Cured.
4. The changelog and two pages had outdated lines on resets, forks and the cap. Cured.

Smaller things:

- A payer that went beyond its cap, by paying at many nodes at once, waited up to 23 s. Such a surplus is promised nothing, so later runs kept within the cap.
- SIGHUP in a node's first 10 ms ends it.
- `verdicts forks 881003 --doctor` missed the damage `no-gap`, probably since the node that it damages had no gap. That record had no violation.
- The run at `c800241b` in the first find had one late payment, which a node acknowledged just before it was wiped.
- One record had a line of warning or error with no `event`. Its log was not kept.

## Not checked

Speed, privacy, and forged watermarks. The order in which a slow node is served. Hostile peers that state the new feature bits, and rates above 4,000 a second.
No run shows that pushes were lent or passes paced, though the load was meant to bring both about. A busy payer beside older nodes, drains behind a load balancer, damaged files and large ledgers were left out.
