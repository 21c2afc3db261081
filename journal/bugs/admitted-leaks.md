# The leaks that the records admitted

**Found by.** Already known at `3fb37f5`.

Earlier pages admitted these, and none had a verdict. The promise is that spies name under a fifth of the senders.

| case | verdict |
| --- | --- |
| Spies delay only a new key's first payment. | Fixed for public senders, which [now wait for the tallies](impatient-public-sender.md). Open at home, where it takes spies as both the payment's pusher and the announcer. One such peer [names nobody](source-probe-test.md). The same patience at home was built, and made things worse. On 2,800 nodes and one seed, dropping-spies.toml then named 16.0% and not 14.4%. On black-holes.toml it was 12.4% and not 11.9%, and the p99 rose from 2.0 to 3.6 s. `KnownIssue.ANewHomeSenderShows…` |
| An echo names nearly every public sender whose first hop is a black hole. | No design can hide that, since the spies who echo know to whom they did. Such black holes are spies, which makes 15%. [combined-spies.toml](../../scenarios/combined-spies.toml) measures it. |
| On 2,800 nodes with restarts, spies named up to 26% of public senders. | This is the bug of [restarts](restarts-name-senders.md), which is smaller and still open. That run now names 17.2, 20.6, 16.7 and 18.5% on the same four seeds. Its 350 senders are too few for a verdict, and 14,000 nodes give 15.6%. |
| A home node that outlives its first hops ends with a spy, who never leaves. | The same bug, over a longer time. Each hop that dies must be replaced, and each new one is a spy one time in ten. Leaving a hop that lives would only add chances. |
| If all the spies are public nodes, they are 70% of first hops. | Outside the promise, which is for a tenth of the public nodes. |
| A node launches its own payment if its ledger is seconds ahead of both first hops'. | It can't tell them from two black holes, and the second promise then demands the launch. Spies can't bring it about, since they don't feed honest ledgers. `KnownIssue.ASenderWhoseLedgerIsAhead…` |
| A payment has no stem if a block listed it first, or if it comes back from being set aside. | The first is [fixed](confirmed-without-a-stem.md). The second is open. It takes over 16,384 stranded payments at one node, which then start their fluff there. Keeping them all in the outbox [was tried](../setting-aside.md#through-a-wallet), and let a cheat get honest wallets refused. `KnownIssue.AnOwnPaymentThatWasSetAside…` |
| An outbound peer repeats a body, and times the search for own payments. | [Fixed](timed-search.md). |
