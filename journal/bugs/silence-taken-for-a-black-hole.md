# A sender took its own lag for a black hole

**Found by.** Outside checks of privacy and of the relay at `a106f72f`. Some cases were known issues before that.

**How it showed.** A home node launches only its own payments, so one launch names it to its peers. With honest hops, it launched:

- a bump, if the block that confirmed the original reached it 4 s late;
- a repeat, after a start or during a catch-up;
- a payment that it had made just before a stop;
- a first payment that waited behind a spike on a thin line;
- a payment of funds that its hops had yet to hear of.

It also blamed both hops, so its next payment left by a third node. In the simulator, spies named 38% in the spike, and had a precision of 22 to 25% after restarts with late blocks.

**Cause.** When a timer ran out, the sender took that for proof that the hop had swallowed the payment. But it may not have been able to hear the payment return. And a hop that held the payment already, or could not take it, said nothing.

**Fix.** A timer now only moves the payment to the next hop. [Blame and the launch need proof](../../src/relay/stem/hearing.hpp): the tallies of half of the sources, asked for after the payment was due.
Without that, the launch waits for the deadline. A hop is also blamed if the next one turns out not to hold the payment. That can never blame both.

A catch-up or a late block can outlast the deadline. So hops now answer `Declined`, and public nodes tell their `Height`. The payment's time stands still if the sender lags against every source, and two nodes' answers fit that lag.
After 20 s it takes a third. A hop that refused is given the payment again after each of its blocks. If another hop delivers first, it loses its place.

| considered | why not |
| --- | --- |
| Ask the peers for the payment's id, or for a prefix of it | The id names the sender as a launch does. A few prefixes of one key's payments do too. |
| Send the peers a question when the timer runs out | Its timing shows that a payment is overdue. Tallies are asked for anyway. |
| Wait whenever the node lags, with no word from the hops | Two silent black holes would then make a payment late. |
| Wait as long when the sender's ledger is the one ahead | The payment is valid then, and is due in the sender's own pool. A test of shops failed. |
| Go by most sources, and not by all | One honest peer must be enough for the ten seconds. |
| Wait for the tallies before the second hop too | One payment in twenty meets a black hole at once, so the p99 would pay for it. |

Two things failed in the swarm. A restored payment first went to a peer as a stem, so as to get an answer. That is a duplicate, so hops now answer a home node's launch too.
And four seeds of `most-nodes-fail` became late, as others had been before: a launch at 6.5 s leaves a slow network too little time. There a payment that seems swallowed is now launched up to 1 s sooner.

An outside check found a third. A payment was first sent again only when the two heights were equal. If the sender's chain stalled, they might never be, and an old refusal held the payment without end.

On seed 1 of each scenario, spies then named 17.1% in the spike, and had a precision of 16.2% with late blocks. Of 1,500 fresh swarm seeds from 90,000,001, none broke a promise.
Of 150 fresh seeds of `most-nodes-fail` from 2001, none was late, against two before. `black-holes` on 2,100 nodes and seed 71 took 0.41 s at the median, 1.00 s at p99 and 3.1 s at most, with 12.3% named.

**Cost.** Feature bit 5, with messages 23 and 24. A block costs each link one small message. A payment that both hops swallow is launched about 1.5 s later.
[Hops that lie together](two-lying-hops.md) can hold up a payment of a sender that really lags.

**What is left.** The second hop still sees such a payment. If the hops' blocks are the late ones, or only some peers side with the hops, a third hop gets it after 4 s, and the deadline holds. Hops and peers of the last release say nothing, so with them the deadline holds too.

**Test.** The suite `Hearing`, `ASenderWhoseDiskLags…` and `ASenderWhoseLedgerIsAhead…`. `tests/process/test_senders_stay_hidden.py` counts a real node's launches and third hops through nine stories. Seven of them fail at `a106f72f`.
