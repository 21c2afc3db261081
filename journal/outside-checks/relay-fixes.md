# A check of the fixes to links, discovery and the sender's patience

It ran real nodes of `5cdb61af` on one machine, and compared them with `a106f72f`.

## What was found

A fix caused each. `a106f72f` has none of them. All nodes were honest.

1. **A declined payment was not sent again.** A sender got each block 2.5 s before its peers, so their heights were never equal. A payment of fresh funds left 23 s after the hops could take it. With a lead of 30 s it had not left after 50 s.
2. **A wiped senior split a network of one group.** It joined by its old dialler, which then dropped its working peer for it. The two were still an island a minute later, and every node was `watching`.
3. **A flapping line gave senders away.** A moment's return used up a payment's waits. Five or six senders of ten then gave it to an ordinary peer, and up to two launched it.

At `4def29f0` the second and third still showed. The first was cured while the sender is ahead. It still took 25 s if the sender's chain stalled and its peers passed it.

Beside peers of `a106f72f` alone, sales come as slowly as gaps: 934 of 3,000 in 35 s, after a snapshot of 600,000 ids.

## What held

- Beside new peers all those sales came in 5 s, also through restarts. No peer was lost.
- Twelve nodes lost no own or guest's payment in a minute of kills and partitions: in one group, in three, and among mixed releases.
- About 7,500 odd messages, mostly of the four new kinds, crashed no node and kept no payment in.
- A payer filled its first gap at the cap, and all 900 payments reached every pool.

## Changed tests

These are the changes in tests/relay, peers, link, chain, wire and adversary, and in the estimators.

| test | as strict as before? |
| --- | --- |
| `ASwallowedOneIsStemmedByOtherHops…`, `EitherKindOfSenderTriesBothHops…` | No. The launch may be later by the time of the proof, which is the fix's recorded cost. The second gains a bound on the second hop. |
| `OneThatAFullPoolCannotTake…` | Its bound fell from 3 to 2, and it counts in another way. It still demands a second round. |
| `Spam.APeerThatSendsItUnasked…` | No. It now has a ledger, and frames are free. Both are recorded costs. |
| `AHopThatIsNotYetDueToSpeak…` | Its assertions are the same. Its peers now keep speaking. |
| `CloseAStalledLinkOnlyOnce…` | Yes. |
| `AStormOfMessages…`, `ASenderWhoseDiskLags…`, `ASenderWhoseLedgerIsAhead…` | Stricter. The last looks only at the first 3 s, so it can't see find 1. |
| The estimators | Yes. The old ones work as before. |

## What was left out

Links with delay or loss, heavy load, Tor, the simulator, changed process tests, and any attempt to tell a gateway's own payments from its guests'.
