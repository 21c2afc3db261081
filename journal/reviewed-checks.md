# Checks that were loosened, read again

A check that is changed by whoever makes the code pass it proves little. So each such change was read by somebody who wrote neither, and run both ways.

## Before `185ce3b3`

| check | verdict |
| --- | --- |
| A full pool excused silent rivals (`b7cab0f7`) | Too loose, and gone. |
| The outside checker's cap (`312301ad`) | The old check was wrong. The new one stays. |
| The source probe on real nodes left CI (`871e0f38`) | The old test was wrong. It is back, in a sound form. |

**Silent rivals.** The promise has promise 2's excuses, so one for a full pool was in order. But this one also covered a node that held the rival, which promise 2's does not. It had no test.
We first narrowed it to a node that lacks one of the payer's spends. Then evidence of a rival, which takes no room in a pool, made it needless.
The figures are the seeds with a `silent_rival`, of `swarm --shops --seeds 1..600 --set network.pool_mb=0.1`.

| | with the excuse, wide or narrow | without it |
| --- | --- | --- |
| before `126de7ff` | 0 | 3: seeds 120, 177 and 488 |
| with evidence of rivals | not run | 0 |

Six other seeds break other promises with pools that small, whatever this rule is. They are now a [known issue](../docs/known-issues.md).

**The cap.** No promise says that a pool refuses a payer's surplus. Only [the protocol](../docs/protocol.md) does, and it loosens the cap while a ledger may lag.
The checker's rule is that of `PendingSpends::fits_if_ledger_lags`, and it works out the lag from its own posts, not from the node's word.
We recorded `spam` 15038 again, and gave one record to both checkers. The old one found 90 entries, and the new one none.
All 90 were taken 5.2 to 11.1 s after their node's last block, with nonces under 1,600. The protocol allows 3,216.

**The source probe.** One process carries all the links, so its stall is an outage of every peer, and a sender must then show itself. But the test that replaced it runs no socket, thread or timer of a real node.
The probe now times its own event loop, and leaves out a trial during which that stood still for 150 ms, whatever the trial showed. It needs ten others, and is skipped on a machine that can't give them in four rounds.

| run | named, of the trials that count | named, of those left out |
| --- | --- | --- |
| as it is | 0 of 100 | none left out |
| the probe stalls for 0.8 s every few seconds | 0 of 15 | 1 of 84 |
| a planted fault: relays wait 3 s, and senders 0.3 s | 9 of 91 | none left out |

So one run in CI finds a leak of that size about four times in five. It can't see a stall of one node alone.

## Since `185ce3b3`

| change | verdict |
| --- | --- |
| A line's rate may change (`b7325b93`) | Sound. A constant line gets the same arithmetic and cohorts, and 156 seeds of the swarm gave the same report as in `185ce3b3`. A changing line is excused only while the payload alone keeps its queue full, as the promise says. |
| A cover may be right by chain time (`63f9db3c`) | Sound. The swarm's chains lag by 25 s at most, so it touches only a node whose clock is 25 s fast or 50 s slow. Rivals are still counted. With blocks 45 s apart it would touch every node. |
| `--version` names the commit (`test_help`) | As strict. |
| `Allow` lists `HEAD` and `OPTIONS` (`test_openapi`) | Weakened by a slip: the assertion had left its loop, so only one method of a path was checked. Restored. |
| SOCKS reply 2 is no refusal by the proxy (`socks_test`) | Right, since one exit's policy gives it. A new test pins all 255 codes. |
| `ProxyHealth.AFreeze…` first says that a wallet waits | Right. What it says of a freeze is unchanged, and an idle node's pace has its own test. |
| A wallet's line that lacks only its full stop keeps its payment (`nonces_test`) | Right, but the test took its expectation from the code under test. It now states it. |
| Snapshots gain `since`, in tests of real nodes and of the ledger | As strict. Each gets the `since` that its story implies, and no expected answer changed. |
| Tests of the guess at what a snapshot covers are gone (`shop_events_test`) | Right. They tested the counting of ids and of minutes. What a shop is told stays tested there and in `test_snapshots`. One reset of the ledger now gives a gap, where it gave nothing. |
| The rest of a snapshot as a plain block is no longer tested | Right, since `more` replaces it, and the changelog says so. |
| Five known issues of clocks pass once their blocks have `time` | Fair, since [the limits](../docs/limits.md) say what remains without it. In one, a wallet now gets `queue-full` where the test asked for an acknowledgement, until a block comes. |
| The stream of `/v1/pool` shows an entry that one clock calls expired (`test_clock_jumps`) | Stricter: the reader can no longer miss it. The changelog has it. |
| A nonce among dropped spends is taken (`set_aside_test`) | Stricter: it was refused as `pool-full`. |
| Seven tests of doubts run without evidence (`vouching_test`) | Five test doubts themselves. Two test that a shop's count stays at zero, and no longer did so for the node that ships. They now run both ways. |
| Declined answers cost a peer a rest, and not its link (`budgets_test`) | Right. That was the known issue. The test of offers after a freeze went with its rule. |
| A bridge's clock counts as skew, for the end of a deadline (`clocks.cpp`) | Sound. It is the old rule for a new kind of clock, and other scenarios get the same figure. |
| Tests of format 1, and of the documents' links, left their files | Moved, and none is lost. |
| Tests of the archive, the outbox's rewrites and old notes are gone (`bd3c5fc0`) | Right, since those mechanisms are. Power loss, damage and forged records are tested on the new log, and one damaged copy must now cost nothing. |
| `reported_payments_test` is gone | Two of its tests were of what a shop sees: `uncovered` comes before `conflict`, and no flood makes the node forget a confirmed sale. They are back, on the real store, and pass. |
| The test that a start reads no expired own payments is gone | It guarded [an old bug](bugs/faults-of-the-archive.md), which is back for payments that no block confirmed. A start read 100 MB for 100,000 of them, and 263 MB for 500,000. `11b63783` mended it for floods, where a start now reads only the files' indexes, and tests that. Below 131,072 expired records it still reads them all, so that test is weaker than the old one. |
| A repeat of an expired payment gets `202` | Right: "a repeat gets the same answer". The changelog has it. |
| An own payment that is set aside is `relaying`, and not `seen` | A change that a wallet sees. The interfaces allow it, and the changelog has it. |
| Hours after its expiry, a stranger's unpaid payment gives `404`, and not `expired` | Weaker, but true, and the manual always allowed it. |
| A reset of the ledger takes back every `replaced`; a start on a full disk tells of a sale, where it gave a gap | The first is more cautious, and the changelog has it. The second is stricter. |
| The upgrade's tests leave out a sale that a snapshot's guess had replaced | Right. Its answer must change, and has its own test. |
| The lab's judge takes `ledger-behind` (`f639a43d`) | Sound. It is excused only where `unfunded` was: a repeat on fresh funds, at a node that lacked their block. The judge does not check which of the two codes was due. |
| It excuses a `queue-full` for a repeat whose money a higher nonce has taken | Too loose at first, since any block that the node lacked would do. It must now be one that the higher nonce was signed on. The promise does not name this refusal, but it stands in for an `unfunded` that was excused. |
| The outside checkers take `ledger-behind` | Sound. The first wants a reason for an old ledger, and then the old excuse for `unfunded`. It counts a restart, and a block that got `409`, as such reasons. The soak no longer takes `unfunded` from an empty ledger, which is stricter. |
| A new or wiped node's 30 s count from its first peer (`6203a645`) | As the promise now says. The time is the node's own word, and one that never has a peer owes no sale. The second promise still binds it, and a needless gap is judged as before. |
| Simulated wallets try again after a `503` (`348d9af3`) | Sound. Every refusal of a try is judged, by its own times. |
| The recorder of verdicts allows `relaying` for a payment that an old release had replaced (`d8b83970`) | Narrow: only an own payment that the pool never showed, and only for a block that the old release took. It is a weaker answer, but no wrong one. |
| A forwarded request that names loopback needs no token (`test_reverse_proxy`, `f4da73b1`) | Weaker than the test before it, and the same as `185ce3b3`, whose manual allows such a proxy. A proxy that passes on a caller's `Host` lets him claim `localhost`. The manual says so, and its own settings are now tested against that. |
| `test_send_proxy` waits for "it cannot be reached" | Stricter: it is the text that the test goes on to demand. |
| `test_alerts` adds `--again` to an order that differs only in its fee | As strict. It still demands the node's refusal of that fee, and the changelog has the new flag. |
| A record with no verdict yet does not overrule a confirmed entry (`fb85d32e`) | Sound, by reading. It gives the answer that the lookup gave before the record was made. |

## Since `da49afda`, and two from just before

| change | verdict |
| --- | --- |
| `Teeth.AKeyReused…` went from "over half" to "at least half" (`906e533a`) | Fitted to its seed, but the old test was a toss-up too: seeds 1 to 4 give 0.50, 0.60, 0.56 and 0.49. It asks for over half again, of two seeds together. |
| Six hostile peers are an eclipse, where it took eight (`c7aed660`) | Right, since six are now all of a node's peers. But spies that relay everything counted as hostile, before that too. They no longer do. |
| The model excuses a gap from when no peer had the payment, or the clock was wrong (`shop.cpp`) | The old check was wrong for a late reader. The excuse covered the payment's later blocks too, and now holds only at that height. |
| From a height, a payment may be told twice (`processor.cpp`) | Too loose: it covered any payment. It must now have changed during the walk, as the guide says. |
| No gap for a payment that expired before its key came | It excused a wrong answer. That is cured, and the excuse is gone. |
| No word of a sale that is no longer followed, or was confirmed before a reset | Sound. These are the shop's own excuses, and a missed sale still needs its gap. |
| `test_what_expired_does_not_return…` ticks by 1 s, where it stepped by 60 | Right: the step deleted payments that had not really expired. After a step a payment does come back now, but under its old `seq`. That case had lost its test, and has one again. |
| The benchmark's pushing peers hold back a payer's surplus (`23d8e33a`) | The old count was wrong. A held payment is still timed from when it was due, and one that stays held fails the run. |
| The testnet's pool readers take more at once (`9d949cc5`) | As strict. An entry is still dated when it is parsed, which is never early. |
| An outage of the hops ends once one is back (`3d25bea2`) | Sound, and tested both ways. A return of 50 ms counts, though the node may not have noticed it. |
| False tallies are measured against a run without them (`70d2df4a`) | The old test counted the burst's own 27 MiB. The limit for a stranger is the same. This test no longer bounds the burst. |
| A flood from a hundred groups may evict a new sender (`5ece28f2`) | Weaker, and [a stated trade](quiet-places.md#what-it-costs) against a leak. Older senders are still tested. |
| Damage to a segment and its index gives "unreadable", and not "confirmed" | Fair. The wrong answer was "unknown", and an error is none. |
| Expected failures that pass: full pools apart, public uploads, quiet wallets, two seeds of the model | Their seeds and limits are unchanged. |
| `test_chain` takes two new fields of an account | Stricter, since it checks them. |
| `Teeth.RelaysThatKeepBeingReplaced…` has twice the senders (`cf1f9956`) | As strict. The load is there to reach the budget, and nothing may be given up. |
| A relay passes on one copy of a stem, and a peer gets a payment later | Stricter. |
| Two stalled peers are an outage, where it took three (`outage_test`) | It follows the rule. So two hostile peers can now feign one, which the old test ruled out. |
| The known issue `most-nodes-fail` runs its nine worst seeds, and not the first sixty | Right, since the bug is not gone. |
| `return-beside-a-backlog` runs four seeds, and swarm seed 124328 is an ordinary test | Right. Both bugs keep a case that fails. |

## Since `5c25bb7b`

A verdict with no figures is by reading alone.

| change | verdict |
| --- | --- |
| The judge of light wallets (`named_wallets.cpp`) | Sound, and generous to spies in what it tells them. Its wallets take `prefix_bits` from their own gateway, as the real ones do. Only an expected failure would have noticed if it ignored checks, so it now has a test of that. It leaves out checkers that list half of the suspects, to see who asks again. |
| Its figure of under 13% | It needs a busy network. On 1,000 nodes, seeds 131 and 132, checks add 1.6 and 1.5 points at 400 payments a second, 2.0 and 1.6 at 20, and 4.6 and 5.0 at 2. With a tenth of the wallets light, they add 2.0 and 3.7. |
| Seed 47 of `most-nodes-fail` is expected to fail (`16b6426a`) | Fair. `185ce3b3` passes that seed, but fails 3 of the fresh seeds 3001 to 3120, where `e388099b` fails one. But 47 led a loop that ends at its first failure, so nine other seeds never ran. Seven of them pass and are ordinary tests again. Each of the three others must fail by itself. |
| `return-beside-a-backlog` runs four seeds in such a loop | Seeds 2 and 4 fail. The loop is there to keep a failing case when the dice shift. |
| `ALineIsNotBlamedForDelays…` and `test_peers_that_vary_their_delay…` are expected to fail (`7b1711fa`) | The tests were right, and their cure was taken out. The bug has its row. |
| `wiped-sender` and `far-return-in-a-spike` are expected to fail (`7a61c6c2`) | The tests were right, and both are regressions with rows. The second is deterministic, yet its mark is not strict, so it checks nothing. |
| `starved_peer`, the thin case of the echo, and four kinds of spy must pass | Stricter. |
| The soak excuses a missing payment if a third spend of its nonce was taken (`1a0d5830`) | Wider than it need be, since it covers all three spends. But taking the third is itself a violation, unless a clock hid the others. |
| The soak lets a gateway tell a payee twice, after a rollback or a snapshot (`8fed5f99`) | As the guide says. Telling it never is still a violation, except for a payment that a snapshot left in doubt. That older excuse hides a wrong answer: the lists leave it out with no `gap`. |
| The gateway's fuzzer sets no wait; a crowded gateway waits; a stand-in is asked first; one copy of a stem; 17,000 echoed payments | As strict, or stricter. |
| `KnownIssueOfARush` takes seed 3 (`22839ef0`) | Right. Seed 1 is an ordinary test, and the bug is not gone. |
| `OldPushes.CostItTheLink…` names the reason (`2695e7aa`) | Stricter. Repeated pushes still have their own test. |
| A cluster's run with a chain is judged once machine 0 has finished (`27b03adc`) | Sound. A lost machine still fails the merge, and a test shows that. With `--direct`, no overhead is judged. |
| The soak's verdicts, and its timed judge (`d8450a92`) | Stricter. `first-hop-away` is excused only if both hops were away within 8 s, or just after the node's own freeze. |

## Two seeds with a send proxy

Both fail `swarm --set network.send_proxy=0.3`, and both are [known issues](../docs/known-issues.md) that now name them.

- **701298** fails without a proxy too. In the network's first 30 ms, three nodes [replace a seed that has yet to get a block](bugs/replaced-on-an-old-count.md). With that rule taken out, the seed passes.
- **702880.** Of 19 public nodes, 16 go down while a payment's first four visits are under way. A black hole answers, so the key is not stranded.
  When it is widened, one of its new routes leads to an honest node that is up, by a circuit that stalls. The other such node is tried 3 s later, and the payment is 1 s late.

## From `a106f72f` to `adf3486f`

Every verdict is by reading alone. Nothing was run.

| change | verdict |
| --- | --- |
| Swarm seed 14037221 had to pass, and is now expected to be late (`a94eccaf`, `0bff79bf`) | **Looser.** The test was right, and the node was not fixed. R10 may excuse a wiped node while no seed is up, but the judge calls this run late and the known issues list it as a bug. That new messages only shifted the dice is plausible, but no trace or count of seeds is recorded. Any lateness in this run now passes, though a loss does not. |
| `swarm --uploads --lines --seed 1021` is expected to refuse needlessly, where it was late (`a94eccaf`) | Stricter than at `a106f72f`, when any violation would do. But it now shows a breach of R19, and no longer the lateness that it is named for. |
| Each expected failure names its kinds of violation, and each seed runs alone (`26a9c398`) | Stricter. It still bounds neither how many violations there are, nor how late a payment is. |
| Seeds 9210135, 63000796 and 63010533, nine of `most-nodes-fail` and two of `return-beside-a-backlog` must pass | Stricter. No seed was dropped, and each bug keeps a failing case. |
| `uneven-delays`, `spike-on-thin-lines`, `late-blocks-after-a-restart`, and new tests of `Teeth` and of light wallets | Additions. Those that are expected to fail replace no passing test. |
| `KnownIssueOfARush` takes seed 4 (`9419be2a`) | As strict. Seed 3 must now pass. Whether seed 4 failed before that change is not recorded there. |
| The test of scarce slots in a power loss is split in two | Stricter. Without the wait, refusals no longer count as acknowledgements. With it, the old checks stay. |
| A backlog is due 30 s after the last full pool has room (`fd71ad0a`) | Stricter, and tested both ways. It only adds a deadline. One honest pool that stays full to the end turns that off for all. |
| The testnet dates a skewed node's entries by when it read them (`c9e3d008`) | The old sum was wrong for a node that goes by the chain, and deadlines are mostly stricter now. But it is **looser** in two ways, in runs with a chain, for each node that is 50 s or more off. Nothing checks its `at_ms`, or that an entry shows soon after it, and A9 has no such exception. And an entry that is first read after a pause or a crash counts from that stop, if either reading of its claim falls in the 5 s or so before. The wrong reading does so when the outage is about as long as the skew, so an arrival after the return can count as one before the stop. That lasts only until the first complete page. |
| The simulated shop ends the cover of what a start has expired (`5b113a5a`) | **Looser, and fair.** The old record kept a cover that S1 and S2 forbid, and so reported false silent rivals. But the lab now ends it by itself, so the simulator can't notice a real stream that fails to (S19). It has no test of its own, and three of its twelve seeds were not replayed. |
| The traffic meter names four new messages | As strict. The names are in the messages' order. |
| The model dates a watch's key before it judges the first page (`c1c5c470`) | **Looser, and right.** A first page may now have `late-key`, on the same terms as any later page. W5 asks for that gap. |
| The model's short disk (`c1c5c470`) | An addition, on new seeds only. It has two excuses. A block may get `503` with under 8 MiB free, which is wider than the documented 2 MiB left over, but its repeat must succeed. And after one squeeze the node may trust its clock until the next leap of two minutes, even once the disk has room and across restarts. That is wider than the guide, and can hide an early deletion (Z1, Z4) on those seeds. |
| The model's node sets `blocks_lack_time` (`b18af835`) | As strict. It keeps the old stories, and the refusal has its own test. |
| Three known issues of the model, and six more seeds, must pass | Stricter. |
| `TheWallClockIsInCharge…` asks for deletion only after the probation | **Looser, and allowed.** Hiding is still due at once. The old line had a clock 55 s fast delete early, against Z1. But it was relaxed for the right and the slow clock too, so this test would miss a node that keeps expired payments for 70 minutes after a start although blocks bear its clock out. That costs disk (O13). The new test of a fast start limits such a lag to a minute after a restart. |
| A guest's payment is `relaying` at the node's own API, and `kOwn` in the store, where it was unknown | As strict. The old answer broke A20. N3 and G2 bind the public address, whose checks are unchanged. It must still stay out of the own outbox. |
| The other changes to the tests of gateways, their twins, guests and the configuration | Additions. The bulletin's old tests get a ledger that has spent nothing. The test of a stop tries again only if its own timing missed, and each try must get `202`. |
| The soak no longer excuses a gateway for a payment in doubt (`34deb093`) | Stricter. |
| The documented commands pass `--order`, and the rolling upgrade `--again` (`e90fd283`) | As strict in what they assert, and the nonces must still have no gap or repeat. They follow a changed command, which now refuses an equal order while the first is unconfirmed. So the upgrade no longer shows that an unchanged script goes on paying, and such a script would not. No promise says that it does. Nor does it show a plain command resuming what the old program left unfinished (N6). |
| The planted bug `unsigned-stems` | The same bug, moved to fit the code. |
| `Echo.OfAnyNumberOfAccomplices…`, for [the test that took three witnesses](bugs/two-accomplices-end-the-relaying.md) | The reasoning is sound: no count of witnesses can keep R2 with one honest peer, and delivery to that peer is the better check. The count is still **looser** than before `c7aed660`. R2 allows that only if tallies count as relaying. The new test never asserts that the honest peer lacked the payment at the echo, or that the outbox emptied, and it restarts only if it did. So it could pass with no attack or restart. It leaves out echoes before the second attempt, and its restart loses no unsynced write. |
| [Nothing but an id cures a kill as `pay` returns](bugs/killed-as-pay-returned.md) | Sound, if the call stays as it is and an equal second order must be paid: the retry and the new order then have the same disk and the same arguments. As worded it says too much. Refusing every equal order for good, unless it has `again`, would end the double payment for plain calls, and leave it only for those with `again`. A second call, by which the caller says that it has recorded the result, is another way, though it changes the interface as an id does. The entry weighs neither. |
| The check of that kill now passes an id | **Looser.** L10 says "through errors and crashes", and asks for no id. So the bug is open for calls without one. A strict expected failure keeps that case for both clients, but the wallets' model kills such calls only at their first two syncs. It is listed in the limits, and not in the known issues. By the guide, the command line has the opposite harm: it takes the next equal order for the first. |

The scenario of seed 14037221 was then run on seeds 1 to 200. Five were late at `a106f72f`, and three at `adf3486f`. So that bug is no more frequent, and its seed had passed by chance.

`ShopEvents.TheDiskStaysBounded…` failed once under the address sanitizer, with 168 kB against 120. It measured the files as soon as the last event was on disk, and by the code cleaning can still be under way then. It now lets cleaning go on first, with the same limit. The failure did not repeat, and nobody else has read this change.
