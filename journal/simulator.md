# The simulator

`normal.toml` is 168 million deliveries and `spike.toml` 1.2 billion, each made by the relay that ships, with no sampling.
The targets: 700,000 deliveries a CPU-second, 8 GiB for the one and 24 for the other, and a 12-fold speed-up on 32 cores.
[docs/research/simulator.md](../docs/research/simulator.md) lists what is modelled.

## Design

**Conservative windows.** No packet arrives sooner than the least latency after it was sent: 12.5 ms in `world.toml`. So
within a window of that length every host can run by itself, and threads meet only between windows. There is no global
event queue and no rollback, which would mean copying a relay. A host takes its packets in the order of time, sender and
the sender's sequence number, and draws from its own dice, so no result depends on the threads. A packet that would arrive
inside the present window is an error, not a silent reordering. The price is that very short links make many windows, so
latency is at least 1 ms.

**Messages with true sizes, and shared bodies.** The line is charged each message's encoded size and framing, but nothing is
encrypted, and a transaction is signed, hashed and verified once, in the catalogue. Its bytes never travel. Nodes still run
every other validity rule, and are charged the signature's time. A pool is 8 bytes a transaction plus its delivery times.
At first messages travelled as structures; now all but the catalogue's bodies pass through the real codec, which turned out
to be faster (below).

**The supernode is one small host for each link.** As one host with 14,000 links it would be a serial part of every
window. It has no caps and passes nothing on, so its links share nothing but the sightings.

## Speed

The first version made 530,000 deliveries a CPU-second on `normal.toml`, with mimalloc. The profile was flat, and nearly every
hot instruction was a first touch: a home node gets about one frame a window, and by then its state has left the cache.

Each row is two builds run side by side on `normal.toml` with 5 s of load and 3 of drain (4 and 2 in the last), with slices.
The machine was busy, and one build's figure moved by up to 40% with that, so only the pairs mean anything. No change moved
the p99 or the overhead in any digit.

| change | before | after | |
| --- | ---: | ---: | --- |
| Huge pages, and no returning of memory | 319,000 and 406,000 | 370,000 and 419,000 | kept |
| Link-time optimisation | 419,000 | 415,000 | nothing, while memory was the limit |
| Packets packed end to end; each host's state fetched three turns ahead | 405,000 | 518,000 | kept |
| Tallies solved 8 rows at a time; a timer's peers fetched together; a counting sort of the mail | 718,000 | 757,000 | kept |
| A shelf of lately freed blocks before mimalloc | 757,000 | 837,000 | kept |
| `-O3` and link-time optimisation, without the shelf | 757,000 | 811,000 | |
| The same, with the shelf | 818,000 | 810,000 | tried for a while, and removed in `e77cc51` |

- A message's lists were allocated on one thread and freed on another, and read cold in between. Encoding and decoding
  cost less than that.
- `operator new` was still 5% of the profile after that. mimalloc goes through a page's older holes before the block that
  was just freed, and they are cold.
- `Links::poll_ready` shows 5% for no work of its own. g++ builds its `optional` on the stack in pieces and loads it whole,
  which waits for every earlier store. Rewriting its loop did not help.
- Not built: home nodes are at least 22.5 ms from anyone, and could run every third window. By the profile that is worth
  3%, and it would complicate the one rule that everything rests on.

Whole runs, with slices, the judge included, on 32 shared cores under a load average of 60 to 330:

| | threads | deliveries a CPU-second | wall | peak |
| --- | ---: | ---: | ---: | ---: |
| `normal.toml` | 1 | 953,000 | 219 s | 2.9 GiB |
| `normal.toml` | 32 | 697,000 | 68 s | 3.2 GiB |
| `spike.toml`, estimators included | 8 | 833,000 | 448 s | 15.3 GiB |

The run on 32 threads got 3.5 cores on average, so it says nothing about the speed-up. That needs `bench/simulator.sh` on an
idle machine.

## Speed, again

**Problem.** The simulator had become slower than at `5504196`, and a long run with a chain cost about five times as much for each delivery as one without.
The aims were that commit's speed, or better twice the speed at `a1d45d3`, and a factor of two for the chain. The first was just met. The others were not.

**Method.** The machine had a load of 40 to 80, and one program's CPU time moved by a fifth from core to core. So each pair below shared one core at the same
time, which repeats to about 3%. It had no hardware counters, so a cache miss was known by the samples that fell just after a load. Every change left the
JSON of a seed as it was, but for `cost`. The short run is `normal.toml` on 2,800 nodes, with 6 s of load and 6 of drain.

| change | run | CPU-seconds before | after | |
| --- | --- | ---: | ---: | --- |
| Fetch ahead what each message, review and write will read; don't clear a scan's buffer (`148795f`, `63551ed`) | short | 10.7 | 9.2 | kept |
| The same, with no signature check of what the lab has just signed, and no allocation for a payment's history | 30 seeds of the swarm | 19.0 | 16.0 | kept |
| The same, and route trials that change in place | `active-public.toml`, 450 nodes, on different cores | 14.8 | 11.5 | kept |
| A payer's spends in a sorted array, not a tree | `half-hour.toml`, 350 nodes and 200 s, at different times | 122 | 90 | kept |
| Inline a tally's choice of bucket (`bba5ad2`) | short | 10.4 | 9.7 | kept |
| Each pass of a tally as one loop (`52fd1a8`) | short | 9.4 | 9.2 | kept |
| Every other window backwards, to begin with what is still in the cache | short | 9.3 | 9.3 | removed in `77cb12e`; never tried on an idle machine |
| Shelves for blocks of up to 32 KiB, and room reserved for a tally's doubts | short | 11.2 | 11.1 | not kept |
| Profile-guided optimisation | short, and the swarm | 9.5 and 7.3 | 9.2 and 6.9 | not worth a second build |

All of `normal.toml`, one pair of runs each: 189 CPU-seconds at `5504196` against 185 at `52fd1a8`, and 221 at `a1d45d3` against 201. The gain is less than
the rows suggest, partly because the simulator learned meanwhile to count compact sizes, which takes 4%.

`bench/long_run.py build/larkspur-lab --set load.rate=100 --threads 1` gave 2.04 µs a delivery without the chain and the restarts, and 5.85 with them: a factor of 2.9.
It was not run at the scenario's own 400 payments a second. Most of the rest is `AccountPolicy`, whose state for a payer has left the cache by that payer's next spend.
Halving that would mean that nodes share it, and then they would no longer run the code that ships.

- **The profile is flat.** No function has over 5%. Tallies take a fifth, since each entry is hashed for each link at both ends. Waiting for hosts' state takes an eighth.
- **A sorted array can be made to move all its entries for each new one.** With the chain's ledger, a payer has under 10,000. On an open ledger it has no limit, so past that
  many, its spends wait unsorted for the next review.
- **Link-time optimisation found a bug.** That build crashed in the judge. The lab had two classes each named `Catalogue`, `Line` and `Switchboard`, in one namespace, and the
  linker is free to mix up their inline methods. They were renamed in `a9f990b`, and `tests/tree` now looks for such pairs. That build was not timed again.
- **Left alone:** `active-public.toml` with 200 public nodes and its 1,000 senders was stopped at 34 GB, most of its time having gone to `RouteTrials`. Ways through relays that a trial
  already knows are never sampled, which is the likely cause. Sampling them would change the estimates. The estimator [now has a budget](bugs/estimator-without-a-budget.md).

## Mistakes in the model

Found by reading it against the scenario format, except the last, which showed as 141 false `invalid` violations.

- An overdue timer waited for the processor, but the next waiting frame was always due a moment sooner. A node that was busy
  reading never ran its timers, where the real one does between reads.
- A power loss spared whatever a crashed or paused process had not synced, though such a process syncs nothing.
- Frames that were queued, or held by a partition, arrived after their sender had lost power.
- A resumed node accepted dials that had been given up long before, and they took its inbound slots for a round trip.
- A greedy spy asked for every body, and its own relay then dropped its peers for wasting bytes. So it lost the links that
  it was meant to load, and the honest peers were blamed.

## Why the active scenarios are dear

active-home.toml and active-public.toml did not end in 210 s on 32 cores, and took over 33 GiB. We suspected the relay, or the `restarts` estimator, whose budget allows over a gigabyte a thread.
Two smaller runs at `e388099b` show no such growth. Neither broke a promise, and both have too few senders to judge privacy.

| scenario and seed | nodes | keys | deliveries | CPU s | GiB | to 99%: p50 / p99 / max | named | first hop a spy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| active-home, 9301 | 1,400 | 100 | 60 million | 731 | 2.8 | 0.92 / 1.29 / 7.73 | 13.2% | 12.0% |
| active-public at 16 payments a second, 9302 | 14,000 | 40 | 24 million | 1,547 | 5.6 | 0.98 / 1.53 / 5.09 | 9.9% | 10.0% |

A full run has 605 million deliveries. Ten times the first row is 7,300 CPU seconds and 28 GiB, so its size explains most of the cost. The estimator was not measured with 1,000 keys.
