# Two peers that echoed made a busy wallet's payments late

**Found by.** The outside check, in `test_the_promises_hold[spike]`.

**How it showed.** A home node had two hostile outbound peers that swallowed its stems and echoed them. Thousands of its payments took up to 20 s, in five runs of nine.

**Cause.** Tallies undo an echo. But a node names at most 256 entries to a peer that lacks them, and otherwise only hints. The peer then has the whole pool listed, which a home node does slowly, to spare its upload. That took 5 to 14 s.

**Fix.** A node also names up to 8,192 *rare* entries: those that two peers lack, and that no more are known to hold. It makes no difference whose they are, so a spy learns nothing by claiming to lack them.
After a hint, the receiver takes so long a list only from an inbound peer, and only while it is level with its own sources. In six runs the slowest payment then took 3.3 to 7.2 s.

It costs up to 64 KiB at once, and then 12 KiB a second or half of what the node has lately sent. On a line that is backed up, or if more peers echo than tell the truth, only the slow way is left.

**Test.** `Tallies.ThousandsThatOnlyAHomeNodeHoldsGetOutAsSoonAsAFewWould`.

**Two faults of the first fix.** It fetched such a list as a backlog, which is not pushed on. A tester of the fix found that one hostile outbound peer could so stop a node from pushing anything.
No unasked list is a backlog now. `Tallies.APaddedListFromAnOutboundPeerMakesNoBacklogOfFreshPayments` tests that.

The same tester had seven of a home node's eight peers return after 20 s. It told each of all that they had missed, which filled an upload of 0.25 Mbit/s and made its own payments late.
So the lists now share one allowance, and a whole round names only entries from before the node's start. `Tallies.PeersThatReturnAreNotAllToldOfWhatTheyHaveMissed` tests that.

**Still open.** Another tester had seven of eight peers echo 3,000 payments. The honest one fetches them on its link's budget, so it gets 512 KiB at once and then a few a second. That is older than this fix.
Making first copies free would let one hostile peer draw the whole pool from a home line. Giving credit for own stems would tell spies how much the wallets send. Neither was built.
`KnownIssue.ThousandsThatOnlyAHomeNodeHoldsGetOutByItsOneHonestPeer` shows it.
