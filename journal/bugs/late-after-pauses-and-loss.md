# Payments are late after a pause, a shortage of CPU or heavy loss

The far peer's pause is open, and no fix was tried for it. The tests of the other two now pass. All are at the normal load, on real nodes.

**Found by.** Testers of the last fixes found the first two. The developers had admitted the third.

**A spell of loss.** Every line loses 22% of its packets for 12 s, and is then perfect. Payments that are made just afterwards take 11 to 19 s, in eight runs of ten. Without the loss they take 0.5 s.
The cause is not traced. The network [used to stay collapsed](longer-routes.md), and that is mended.

**A far peer pauses.** A home node's only peer is 0.7 s away, and pauses for 5.3 s. Payments take 13 to 16 s, the pause included, in every run. After a pause of 3.5 s they take 5 s.
Five silent seconds end a link. So the likely cause is that the node must dial again and fetch a backlog, at a round trip for each step.

**A node is short of CPU.** A public node runs for 0.3 s of every 2 s, which is about twice the time that it uses. Payments take 10 to 22 s to it, or to a home node that has no other peer, in four runs of four.
Given the same share in turns of 30 ms, it is in time. With a fifth of the time, in long turns, three runs of five were late, and the worst took 30 s.
The cause is not traced. In one late run the node had set no limit on its upload, and the home node's request window was at its narrowest. Relays in memory that pause in the same way are in time.

**Tests.** `test_payments_that_follow_a_spell…`, `test_a_short_pause_of_a_far…` and `test_a_node_that_is_short_of_cpu…` are in tests/known_issues/slow.py. The second is expected to fail. Each script takes `control` as its argument, and then holds.
