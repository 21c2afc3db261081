# A cheap catch-up between pools that hardly differ

## The problem

A whole tally read most of the pool's log, settled entries included. It did so at both ends of every new link, after every reorganisation, and once more for each list of ids.
Links share the thread equally, so 110 strangers who asked for whole tallies stretched an honest catch-up from half a second to 27 s. The only cure is to make the honest catch-up need little.

## Two designs

**Read less.** Keep a bit for each entry that is not open, and skip those 64 at a time. The tally stays as it was, salted for each link.

**Don't read.** Keep a digest of each expiry minute up to date as entries come and go. The node sends its digests with its question, and the peer leaves out each minute
on which they agree. Any other minute is compared in the salted way, so there is no further round trip, and a node need not keep digests at all.

`bench/full_pool.py --only catch-ups`: two nodes hold the same 1.3 million open payments, and one returns having missed a few hundred more. The costs are those of the node that serves it.
Each row is one run on a busy machine.

| | CPU | bytes, with the payments themselves | time, beside 110 strangers |
| --- | --- | --- | --- |
| before (`a1d45d3`) | 0.21 s | 320 KiB | 27 s |
| read less | 0.17 s | 320 KiB | 33 s |
| and digests | 0.03 s | 384 KiB | 3.5 s |
| and buckets sized for the minutes that differ | 0.04 s | 128 KiB | 1.9 s |

Reading less does nothing for a pool in which all is open. Digests do nothing for a small pool with a long settled log, which is what a working chain leaves. So both stay, in
[open_entries.hpp](../src/relay/containers/open_entries.hpp). They replace its note of where each minute begins, which one old payment was enough to defeat.

## A digest that has no salt

Whoever can make two sets with one digest can hide a payment from a catch-up. These were reasoned about, and only the last was built.

| digest | why not |
| --- | --- |
| XOR or sum of the ids | Among any 129 fingerprints, some XOR to zero. Sums fall to lattice reduction. |
| XOR under a salt of the sender's, shared by all its links | Every stranger is told the salt, and can then make payments that cancel a chosen one. |
| A hash of the sorted ids, made afresh when a minute changes | A block changes many minutes, and each then costs a pass and a sort. |
| A product in a large group, or a sum of curve points | Microseconds for each entry, twice. |
| **A sum of long random vectors** (LtHash, after Bellare and Micciancio) | Chosen: [set_digest.hpp](../src/tx/set_digest.hpp). |

Each id becomes 128 numbers of 32 bits. A pool holds about 2²¹ entries, and with that many the generalised birthday attack takes about 2^(4096/22) = 2¹⁸⁶ steps. A lattice attack must find a vector
of 0 and ±1. By the usual rule of thumb, reduction with a root Hermite factor of 1.004 reaches a length of about 840 here, in about 840 dimensions, where such a vector has a length of 29 at most.
These are our own estimates, and no cryptographer has checked them. The published LtHash is four times as wide. The weaker link is the 128-bit fingerprint, which all tallies share.

On the wire a digest is 8 bytes, hashed under the link's salt.

## After a reorganisation

Both ends of a link used to compare pools as soon as they heard of a reorganisation. The first to hear then differed from the other by whole blocks, and had them all listed, though it held every one.
A node now waits 2 s. On 300 s of `scenarios/rolling.toml` (seed 31), catching up fell from 12.2% of a home node's payload to 1.3%. The price is that a reopened payment reaches a peer that lacks it 2 s later.

## The simulator

`scenarios/rolling.toml` on one thread, seed 31, in CPU-µs for each delivery. "After" is `361ab66`, and also has [the simulator's own gains](simulator.md).

| 70 nodes, ten minutes | before | after |
| --- | --- | --- |
| without a chain or faults | 2.0 | 1.5 |
| with blocks | | 3.1 |
| with reorganisations and rolling restarts too | 11.5 | 5.9 |

The aim was at most twice the first row, and **this misses it**, at four times. Blocks alone double the cost. At this size a fifth of the nodes also keep a shop's record for the judge, which a larger run spreads more thinly.

## Wrong guesses

- We expected reading less to halve that run. It changed nothing (11.5 µs). The passes there were over open entries that the peer had not yet reopened, and the policy's reviews cost more than they did.
- Digests were first kept from 32,768 open entries on. That made the run without a chain take 53 s in place of 33. They now begin at 262,144, below which a pass is a single step.

## What is left

- A minute is compared in full if anything in it differs, or is under 0.6 s old ([5 s on a chain](last-microseconds.md)). Wallets that all choose one lifetime keep one or two minutes busy. Wallets that choose many, or one sender who wants to, can keep them all busy.
  A catch-up then costs what it did before.
- A stranger can still ask for a full pass by sending no digests. Its budget and its share of the thread limit that.
