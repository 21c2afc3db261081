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

## One honest peer of eight

**Found by.** Another tester, on real nodes.

**How it showed.** Seven of eight peers echoed 3,000 payments. The honest one got 512 KiB of them at once, and then a few a second.

**Cause.** It paid for each from its link's budget. And peers that count an echo into their tallies make an entry look common, so it was not named either.

**Fix.** Nothing now depends on what the other peers claim, so the rare entries and their allowance are gone.

- A peer that lacks many fresh entries is told of 257, and then of two more for each that it requests.
- Any peer may borrow for the first copy of an entry, up to 32 MiB with its savings. It pays that back from allowance that it does not use. So a day still costs under 2 GB.
- Loans have a pace, and stop while the line has a queue. The borrower's own answers must show that queue too, or seven peers could feign one.

Neither rule asks whose a payment is. These are the slowest payments between relays in memory, with seven peers that count them into their tallies:

| entries in the pool | echoed | with loans alone | with both rules |
| --- | --- | --- | --- |
| 20,000 | 3,000 in a second | 23 s | 4.7 s |
| 20,000 | 1,000 a second for 10 s | 49 s | 5.4 s |
| 100,000 | 200 a second for a minute | 49 s | 4.2 s |

**Cost.** A hostile peer can draw 32 MiB once from a node with a small pool. A pool of a million entries always gave it as much.
While it does, an upload of 1 Mbit/s with a deep buffer has a queue now and then. [On thin lines](hostile-peers-on-thin-lines.md) that can be seconds.

**Tests.** `Tallies.ThousandsThatOnlyAHomeNodeHoldsGetOutByItsOneHonestPeer`, the two after it, `Budget.APeerThatBorrows…` and `Budget.NothingIsLent…`.
On real nodes: `test_one_honest_peer_is_enough_for_a_busy_home_sender…`.

The traitors' judge multiplies 20 s up to a day, so it took a loan for a lasting rate. It now counts the whole loan once in the day.
At first it excused every first copy, even one that savings had paid for, and that could hide junk that the traitor sent. Now it excuses only what the node has booked as a loan, and has given beyond the savings.
No such run reaches the cap, so `Budget.APeerThatRequestsALargePool…` guards it.

**Three more holes.** A tester attacked that fix on real nodes, with 200 payments a second.

- The seven feigned a queue, and the honest peer was 0.52 s away. Its distance counted as a queue, so it got no loans. Now up to a second of a round trip may be distance. A hostile peer can hide as much of a real queue.
- A slow spell had lowered the pace of its loans, and a feigned queue kept it down. Now the borrower's own answers must show that queue too.
- The list of 64 debtors ignored loans, so small debts could push a large loan off it. This one was found by reading.

The tests are `Budget.AFeignedQueue…` and `Budget.AnAddressKeepsItsLoan…`.

**What no design can fix.** The echo may go on beyond the loan, at over 2 GB a day. Take two runs. In one, a busy key is the node's own, seven peers echo it, and the honest one asks for its payments.
In the other, the key is a stranger's, the seven are honest, and a hostile peer asks for the same. The node must serve the first (R24), and must not serve the second (R31).
The runs differ only in whose the key is. So a node that kept both promises would tell that to any spy that asked. `KnownIssue.OneHonestPeerGetsAllThatSevenEcho…` shows it.

## Thin and far lines

On an upload of 2 Mbit/s, second attempts and launches took half of the line. They went ahead of what the honest peer had asked for, and seven in eight went to peers that echoed.
With a far peer, a round named only 257 of its 400 entries, or none if a queue showed. The rest waited for a whole round.

Each row adds to the one before. These are the late payments of 6,000 on real TCP, and the slowest. The machine was overloaded, and the changes were tuned on these two tests.

| change | 2 Mbit/s | a peer 0.52 s away |
| --- | --- | --- |
| Before | 1,207 to 2,910; 24 to 34 s | 151 to 336; 17 to 24 s |
| Copies of an echoed payment are spare, and are named if they find no room. Names wait for the scheduler, and no longer for a guess at the queue | 28; 13 s | 29; 23 s |
| A round names up to 1,024 | 0; 7.1 s | 0; 8.6 s |
| An inbound peer's own lateness does not narrow its request window | 0; 7.0 and 9.1 s | 0; 8.5 and 9.2 s |
| A public node takes offers from an inbound peer that keeps having news | 0; 2.4 s | 0; 6.8 to 8.5 s, and only in the first seconds |
| A subscription at home reaches back 5 s | 0; 2.6 and 2.8 s | 6.8 to 8.7 s in nine runs, and 10.8 s in one |

The third change and the last showed no gain by themselves.
