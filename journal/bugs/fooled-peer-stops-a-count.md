# A peer that liars surround stops a shop's count

**Found by.** The swarm, on fresh seeds. This bug is open.

**How it showed.** `swarm --shops` 31100585 and `--shops --edges` 13001149 report `count_stalled`. Honest sales are covered, and their counts stay at 0 until their blocks.
Over a quarter of the nodes in the second run are hostile, and about a third of the public nodes in the first.

**Cause.** A count needs five of a shop's eight peers to vouch. Three are hostile, and their tallies leave out the payment. So the shop needs all five honest ones.
One of those has mostly hostile peers itself, which tell it the same lie. A public node doubts a payment that most of its peers lack, so this one does not vouch.
The promises excuse that node, but not the shop.

**What was tried.** We switched that rule off. Both seeds then keep every promise. But `RivalAtTheEdge.StopsTheCountThoughTheSaleIsTurnedAwayThereAsWell` fails: a count runs while most of the network holds a rival.
A sale that waits is better than one that is not paid, so the rule stays.

Two more cures were weighed on paper. The shop could make do with four vouchers. But those may be three liars and one honest node that lacks the rival, while the four that object are right.
Or a node could replace the peers that lack what it holds. Honest peers that have turned a cheat's payment away look just the same, and liars would agree to anything. A cheat could then choose a node's peers.

**What it costs.** The sale is still confirmed, and no answer is wrong. If a tenth of the public nodes lie, about one node in 2,300 has five liars among eight peers. About one shop in 30 has three. So about one in 14,000 has both.

**Test.** `test_honest_sales_are_counted…` in tests/known_issues/test_now_passing.py.
