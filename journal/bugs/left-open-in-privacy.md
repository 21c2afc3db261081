# What still shows a sender

**Found by.** A reading of the documents and the journal at `a106f72f`. [The known issues](../../docs/known-issues.md) name the tests.
[Partitions](sides-of-partitions.md), [echoes](echo-names-a-public-sender.md), [lying hops](two-lying-hops.md), [replays](stem-passed-on-twice.md) and [a payment that spies hold back](first-payment-in-a-sudden-queue.md) have their own pages.

## The ten seconds force the sender's hand

A valid payment that both hops can't or won't pass on must go by somebody else. Each such node is another chance of a spy.

| case | what was tried, or why nothing can help |
| --- | --- |
| Both hops' blocks are over 4 s late | Waiting longer makes the payment late, and rewards two hops that only claim an old height. The sender could wait while no peer has the block either. But then liars would gain as much as the sender's blocks come early. Not built. |
| Both hops swallow a payment, and its sender launches it | `protocol.restems=2` tries a third hop first. On `black-holes` with 2,100 nodes and seed 81, spies named 10.8% for 11.0%, and the slowest took 3.2 s for 3.0. Some last step must be a launch, so the default stays. |
| That launch waits for tallies, and the slowest payment takes 3.3 s where it took 1.5 | `3eaa16d8` goes by the first source's tally, and not by half of them. On that seed the slowest took 2.7 s for 3.0. One lying peer could then bring on a launch, so it was not kept. |
| Cuts of 8 s bring on third hops | [Longer waits](../reserve-hop.md#partitions) broke the second promise. Noticing a cut sooner would only refuse more wallets. |
| Spies knock out each hop in turn | A node may refuse wallets for 20 s. After that it must use another hop. |
| Hops leave over the weeks | The same. Only fresh keys, a trusted hop or Tor keep those draws from adding up. |
| A flood evicts a sender at its hop | A table that is blind to addresses can't tell it from the flood, and [the one that could, leaked](../quiet-places.md). |
| Through Tor, a key that gets no answer turns to another key's recipients | When most nodes are away, those are the only ones known to be up. Nothing else was tried. |

## No route hides it

| case | why |
| --- | --- |
| A key pays only while its node is up | Spies need no sighting of a stem for that. |
| All spies are public nodes | They are then 70% of the first hops, and a first hop knows its sender. |
| Somebody watches a home node's line | Cover traffic would have to be as large as the busiest wallet's, on lines whose bytes are to be saved. Not built. |
| Two seeds lie together | Honest seeds name different nodes too. A sender can't tell a few false names from those. |
| A light wallet's checks name a busy key, or any payment on a quiet network | Each check narrows the payments to a prefix. Only fetching every new id hides that, at a cost near a node's. Not built. |

## Not tried

- **Busy public senders** had 21.5% named in one long run. A few keys decide such a run, so it needs many, and none was made.
- **Over 16,384 payments wait for funds.** The rest are set aside in the pool, and later leave with no stem. Keeping them out needs a shelf on disk.
- **Spies look for quiet links** [by handshake tables, by an older hop's slots, or from the sender's own address](../quiet-discovery.md#what-is-left). `probing-spies.toml` has only the probes of addresses and of free slots. They name 9.7% on seed 1.
- **A gateway's beat** was never loaded beyond a turn of 50 ms.
- **Four attacks have only been named:** timing a signature check, mapping routes with a spy's own payments, the gap that a stem leaves in a full upload, and a swallowing gateway whose checker is its accomplice.
