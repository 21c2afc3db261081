# Study: the causes of wrong answers

The way to `185ce3b3` had been to add a rule for each failure, and 41 losses and wrong answers were still open. We sorted them by cause, reproduced about a third, and read the rest from the code.
Five causes explained all but seven, which are limits. This page has the diagnosis. Each cure that was built has a page of its own in [the index](README.md).

| cause | how it showed | the rule that we proposed |
| --- | --- | --- |
| A rival travels only as a pool entry | A shop's count ran on beside a rival, if the only node between them had a wrong clock. | Pass on evidence of a rival over a wider range than a pool takes. |
| A snapshot does not say what it covers | A paid sale was `replaced`, and shops got needless gaps. | A snapshot states the height from which it lists every id. |
| A payment's state is put together from several places | `confirmed` turned into `expired`. Six places decided `replaced`, and five took it back. | Keep one record for each payment that somebody follows. |
| One clock decides what can't be undone | A reader missed entries for good. A slow node acknowledged a payment that had expired everywhere else. | Two of three clocks must agree. |
| A final answer comes from a view that may be old | A repeat got `unfunded`, though the payment went through. | Say "try again". |

## What the sorting found

**The hidden rival was far easier than we had said.** The known issue needed a node that was over five minutes slow. In fact 10 s slow is enough, if the rival is dated 70 minutes ahead at the turn of a minute.
So is 2 s fast, if the rival comes just before its expiry. On seven real nodes, the count then reached 38 s beside the rival. With right clocks it stopped within 1.5 s.

**An own payment could turn `seen` with no witness**, and with no fork. A block only had to make it unaffordable.

**The swarm could not have found most of these.** The simulator has a pool, a ledger and a shop of its own, and runs none of `src/store`. Seven of the ten known wrong answers had their tests there.
So the store needed a seeded model of its own before it was rewritten.

## Cures that fail

| idea | why not |
| --- | --- |
| Take a rival up to 75 minutes ahead, and in its last 10 s | We tried it. It only moves the edge: a node that was 30 s slow still hid a rival for 30 s. So will any rule with one threshold. |
| The chain's time in place of the wall clock | Blocks reach nodes up to 5 s apart, which opens the same gap everywhere. And one misdated block would close every pool. |
| One table of the states of all payments | 80 minutes at the peak are 14 million ids. |
