# Sharing the thread by measured time

## The problem

Inbound links cost a stranger nothing, so every budget for one link was multiplied by 120. The links shared the thread by bytes read:
4 KiB a visit for an inbound link, and 64 KiB for an outbound one. But bytes say little about cost. A few bytes can ask for a pass over the
whole pool. Writing, accepting and handshakes were not counted at all. One address could also take every slot.

## What we built

[peer_links.hpp](../src/link/peer_links.hpp) has the rules.

- Every step of work is timed. All inbound links together get one share of each turn, in three equal parts: newcomers, reading and writing.
- Within a part, the link that has taken least time goes next ([fair_queue.hpp](../src/link/fair_queue.hpp)).
- Steps are kept short. A catch-up reads the pool 262,144 entries at a time, and an inbound link's transactions are checked 32 at a time.
- One machine gets an eighth of the slots.

## The figures

`bench/hostile_inbound.py` runs nine public nodes on loopback at 3,000 tx/s, each with a million payments in its pool. 160 strangers compete for the
victim's 120 slots, from new addresses each time, and 1,000 more connections idle. It checks the arrival of every payment.
"Before" is 7e3e83d, which has today's greeting, the shares in bytes and the old fetcher. So the gain includes that of the new fetcher.

The data folders were in memory (`TMPDIR=/dev/shm`). The 32 cores were shared with other work, at load averages of 22 to 38. The honest peers'
wallets, which nobody attacks, show that noise. Each row is one run.

| strangers | | payments at the victim, p50 / max | its wallets, p99 | its peers' wallets, p99 |
| --- | --- | --- | --- | --- |
| all 21 kinds | before | 1.42 / 4.76 s | 75 ms | 5 ms |
| | after | 0.05 / 1.63 s | 29 ms | 23 ms |
| parked offers (`--only park`) | before | 3.78 / 9.12 s | 452 ms | 6 ms |
| | after † | 0.04 / 1.29 s | 17 ms | 15 ms |
| a catch-up on each new link (`--only rescan`) | before | 3.57 / 7.71 s | 100 ms | 19 ms |
| | after † | 0.04 / 1.31 s | 20 ms | 10 ms |
| the same 400 valid stems on every link (`--only restem`) | before | 2.15 / 6.32 s | 235 ms | 155 ms |
| | after | 0.03 / 1.27 s | 12 ms | 4 ms |
| | after, again | 0.03 / 1.27 s | 15 ms | 7 ms |

† Before transactions were checked 32 at a time, which these strangers don't send.

With the whole mix and `--homes 1`, a home node that has no other peer got every payment within 1.48 s.

**Misses.** No payment was late at the victim in any run. But three runs of `--only restem` on the final code missed the wallets' target, with 123, 285 and 374 ms. Each
shared the machine with a second copy of the benchmark, and the peers' wallets waited 76, 300 and 403 ms. One earlier run of the mix had a p99 of 1.5 s
at all nine nodes, and the script itself was 0.8 s late. We did not find out why. The benchmark needs a quiet machine.

With the data folders on the disk, the whole mix gave 0.05 / 1.45 s and 27 ms. An early version on a busy disk missed, with 230 ms where the peers had 184.

With [one tally for each peer](../src/relay/fluff/fluff.hpp), and strangers of 23 kinds for that wire, one run on the disk gave 0.02 / 0.19 s and 34 ms, where the peers'
wallets had 31 ms. The victim used 91% of a core, and the load average was 45. The nearest kinds to `rescan` are now `scan`, `itemize` and `hint`.

## The benchmark delayed its own wallets

Three later runs of `--only restem --seconds 15` gave the wallets a p99 of 175, 457 and 153 ms. We suspected that thousands of embargo timers
ran out in one `Relay::tick`. We found no sign of that. On 12 cores, a separate process waited at most 25 ms for a GET at the victim, and 40 ms for a payment.
The misses came back on 6 cores, at the peers as much as at the victim, and showed two faults in the benchmark.

- The strangers' threads shared a cache of signed stems, but all that missed it at once signed the same 400 stems. A run signed 1,139 to 1,428
  batches where 20 are enough. Most stalls came with a new batch, every 2 s. The stems are now signed before the attack starts.
- Once `Load` was behind, it read no answers until it had caught up. So each payment dialled a new connection, which put it further behind.
  In one run it reported a p99 of 2,353 ms, while the separate process never waited more than 74 ms. It now reads after every 32 payments.

Delays still count from when a payment was due. The strangers send the same messages as before, and no fewer bytes.

| `--only restem --seconds 15`, on 12 cores and the disk | load average | its wallets, p99 | its peers' wallets, p99 |
| --- | --- | --- | --- |
| before, one run | 13 | 26 ms | 27 ms |
| stems signed beforehand | 5 to 8 | 12, 11 and 11 ms | 4 ms each time |
| both changes, beside other work | 36 to 40 | 18, 20 and 19 ms | 12, 15 and 13 ms |

The first three misses were not confined to 12 cores, and we did not repeat them that way.

## What we tried

| option | result |
| --- | --- |
| After a long step, all inbound work rests for as long as it overran | Built. The victim met both targets. But each long read left only 0.7 ms for writing, so the home node got 357 of 60,000 payments late (p50 2.84 s). |
| A long step is paid for out of its own part, in the next turns | Chosen. The home node's p50 fell to 0.12 s, and it needs no timer. |
| Whole frames, of up to 400 signatures | Under `restem` the wallets' p99 was 34 ms where the peers' was 10. In four busier runs it was 74 to 255 ms, always well above the peers'. |
| A plain rotation, one step each | Not built. A round of 120 costly links could outlast the 5 s after which a quiet link is dropped. |
| A fixed cap of half the thread | Not built. It would also slow a node that has only inbound peers, such as a seed. |
| One queue for newcomers and links alike | Not built. Accepting would get a 120th of the time, so a slow storm could keep everyone out. |

**The limit for one machine** is 15 of 120 slots. With 2,000 public nodes, about 3,750 home nodes would have to share one address to average that many at each.
Those who meet the limit are sent elsewhere. Localhost and private addresses are exempt, because an onion service, a container's
port forwarder or a test network shows every caller under one of those. The benchmark's strangers have all the addresses that they want, so it does not test this.

## Wrong guesses

- We expected the whole mix to be the worst case. The old code passed it. Each kind then has only a few links, and they evict each other.
  A single kind on every link is worse, which is what `--only` is for.
- We thought that one rest for all inbound work was simplest, and fair. It starved writing, as above.

## What is left

- Work in the relay's `tick` is charged to nobody. Its own limits must bound it.
- Strangers can still keep the thread busy when nothing else wants it.
- Time is measured by the clock, so a link is also charged when the kernel takes the processor away. A quiet link can save up 100 ms against that.
- With the chain's ledger a pool's log can be far longer than a million entries. Each 262,144 of them add a round trip to a catch-up. That was not measured.
