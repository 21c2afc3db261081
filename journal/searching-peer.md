# The searching peer

An audit broke promises that our own hostile peers had never touched. Those peers wrap an honest relay and follow a script,
so they only try what we had thought of. The searching peer is a client of its own. It runs
[a small program](../lab/adversary/search/attack_program.hpp) that is decoded from bytes, and a search tries many programs.

```sh
ninja -C build attack_fuzz && build/fuzz/attack_fuzz --random 1 15000 136   # random programs, about 100 ms each
scripts/fuzz run attack                                                     # guided by coverage; needs clang
build/larkspur-lab swarm --seeds 1..1000                                    # a fifth of these have a searcher
scripts/plant-bug renew-claims unbudgeted-upload                             # shows that the search can find a bug
```

The figures below are from the old wire. [traitors.md](traitors.md) has the new one, and the outbound seat.

## Programs

A program has up to ten steps, grouped into rules. A rule fires on a timer, on a new link, on a new id, or on a message. A step
sends any type of message, answers the message that fired it, or reconnects. Its ids are overheard, invented or repeated, or belong to
transactions that the peer signs. This is the audit's censorship, as random program 134 found it. Most of its other steps are left out:

```
0 ms after connecting:
    send 3 x Offer on each node's next link (4096 newest heard, colliding, variant 41)
    send 1 x Request on the node's next link (4096 named, both, variant 78)
20 ms apart:
    reconnect the same link
```

The fuzz target runs a program against ten relays for 16 s of virtual time. [siege.hpp](../fuzz/siege.hpp) has its limits. The
limits on work were set before the first run, and have not been changed.

## It finds the audit's two worst defects

Each search started from nothing. The table counts programs until the first finding.

| code | search | censorship | parked offers |
| --- | --- | --- | --- |
| the fetcher of `5504196` | random | 134 (2.3 s); 16 of the first 20,000 | 46 (0.7 s); 653 of the first 20,000 |
| `b49d982`, with the defect planted | random | 134 | 152 |
| after `e487020`, with the censorship's patch remade | random | 1,393 | 152 |
| `b49d982`, with the defect planted | libFuzzer, three seeds | 1,249, 811 and 3,588 (36 to 129 s) | 26, 4 and 172 (5 s at most) |

Program 134 was luck: about one random program in 1,250 censors. libFuzzer ran without sanitizers. It did no better than chance here.

**It did not find the false backlog**, in 20,000 random programs against the old code. The vocabulary can say it in one rule:
"295 ms after any message, reply with 256 new transactions of your own". That kept the old node unready for 13 s, and is in the corpus.
We wrote that input by hand, and made replies more likely after reading the audit.

## What it found

**A timeout or a hang-up cost work for every other announcer of the id.** This was in the new fetcher. Each such event looked in the pool
once for each announcer, sorted them all, and compared each with all the others. A throwaway hill climber found it after 691 programs, as
three times the allowed look-ups at worst. By hand, 120 links offered the same 256 ids three times (372 kB) and then hung up. The hang-ups took
0.75 s, and the whole took 5.7 million look-ups. After `df23212` that is 0.07 s and 184,000.

**A replayed stem is forwarded again. This is not fixed.** A stranger sends one stem on many new links, and the node passes on each copy.
In `larkspur-lab swarm --seed 5457`, at `ec9bff0`, one honest link carried it at least eleven times, and the judge allows eight. The node handles each
link's copy by itself on purpose: dropping a repeat would tell a prober that the node holds the stem. The stranger pays a byte for each byte forwarded,
and only until the stem's fluff begins.

**Reconnecting renews a link's allowance of requests. This is not fixed either.** A peer that asks for one large body again and again gets
about 250 bytes back for each that it sends. The limit on bytes sent back permits that, since a short id does buy a body.

**The judge did not know that a node may refuse for its peers' full pools.** A searcher's presence shifted swarm seed 44 into that case.

After the fix, no program broke a limit of the fuzz target:

| search | code | programs |
| --- | --- | --- |
| random | `aa7defb` | 15,000 |
| the hill climber | `df23212`'s fetcher, and `aa7defb` | 28,811 |
| libFuzzer, 23 minutes in all | `b49d982` and `92e75c2` | 30,018 |

The swarm's first 9,896 seeds have 1,964 searchers. At `ec9bff0` only seed 5457, above, broke a promise.

In the first two searches of that table, the longest wait for a payment was 3.0 s, and the most look-ups were a quarter of the limit.

## Wrong guesses

- We expected libFuzzer's own mutations to do. After 4,876 inputs and 100 s they were still 8 bytes long, which is a header without a rule.
  The target now has a mutator that adds and removes whole steps.
- The swarm's searcher at first remembered every id that it heard. A flooder's false offers then took 121 GB. It now dials only honest nodes, and its memory has a bound.

## What it cannot see

- It always reads, and never falls silent. It does not try to unmask anyone.
- Work is counted at the pool, the signature checker and the links. Work inside the relay's own tables does not show.
- The fuzz target's pools hold hundreds of entries, its links have no limit on bandwidth, and no block comes. The swarm has those, but it
  does not count work, and its searcher signs nothing.
