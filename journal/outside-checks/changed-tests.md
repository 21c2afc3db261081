# The changed tests

This reads the changes to tests and judges from `b9bb2ddb` to `0a9ca414`, which brought one commit for a step and its events, computed states and the slow start. The verdicts are model-labelled.
Nothing was built. Two small trials ran on real nodes, and are marked *tried*.

A test of a deleted mechanism may go. A test of what a user sees must keep its faults and stay as strict, and a judge may excuse only what a promise does.

## Promises that were rewritten

Both are in [the list](../../tests/promises/LIST.md). The new contract names neither change.

| promise | what changed | verdict | what would restore it |
| --- | --- | --- | --- |
| S16 | An operator's reset of the ledger gave `ledger-reset`, and `unsettled` for each recent `confirmed` and each `replaced`. Now it deletes all events, unread ones too. A sale that neither the pool nor the snapshot has is never mentioned again. | Broken. The contract allows this for damage, but a reset is none. The changelog has since gained the step that a shop must take. | A reset that keeps the shops' tables. Or change the contract, and give the step. |
| V4 | A quiet node refused its wallets at a lag of 4 s, and now does at 0.7 s. | Weakened, and the changelog says so. Promise 4 stands. | It is a trade for fewer late payments, so the contract should name it. |

By their code, the example shop, processor and `Watch` of `96436352` ship nothing wrongly after a reset. They trust no earlier `confirmed` after either gap.
But a program that waits for `unsettled` to recall a shipped order gets only the gaps. No test runs an old program through a reset.

These tests of S16 lost their point.

| test | what is no longer demanded |
| --- | --- |
| `AResetOfTheLedgerUnsettlesIt…`, `…LeavesItConfirmed…`, `AResetTakesAReplacementBack…`, `AnOldReplacementThatOutlastsAReset…`, `AfterAResetASnapshotThatListsTooFew…` | They are gone, or ask only for a new stream. |
| `test_a_shop_hears_that_an_expired_sale_is_confirmed_no_more` | `unsettled` and `unknown` after a reset. |
| `test_a_reset_of_the_ledger_leaves_a_confirmed_payment_known…` | A paid sale's lookup had the `outcome` `unknown`, and is now a plain `404`. [The manual](../../docs/shops-and-wallets/api.md) still promises the first. An unpaid sale's `expired` is not asked for. |
| `test_a_reset_leaves_a_sale_of_a_month_ago_confirmed…` | It now demands the opposite of its name. It has since been renamed. |
| The soak of verdicts | `start_over` throws away what a node's readers had recorded before a reset, so that is never judged. |

## Failures that are new, or that no test shows

| test | what changed | verdict | what would restore it |
| --- | --- | --- | --- |
| `SoIsEveryAnswerThoughThePoolAndTheTablesAreRuined` | It was added, failed, and was taken out. Damage can cost the pool an entry while its readers are not told. | An open wrong answer, against the contract on damage. It is listed, and no test plays those stories. | Cure it. Until then, pin it as an expected failure. |
| The model's seeds 124000586 and 324001238 | Shops get no gap after a kill and a reset. A final payment says `"final": false`. | Open wrong answers, listed with no test. | Likewise. |
| `TwiceWhatANetworkCarries.OnItsHomeLines…` | Its first refusal may take 2 s, where it had 1 s. The old bound is an expected failure. | A limit was doubled to pass, though openly. Nothing may be late, as before. | Refuse within the second. |
| `ANodeThatFetchesAnUnfundedBacklog…`, seed 18 | It passed, and may now have two late payments. It also passes with none, so it will not show a cure. | Promise 2 is broken on a seed that kept it. No peer may be dropped, as before. | Trace it. |
| Seed 63000796 | It passed at `96436352`, and is an expected failure. | An old bug on other dice. | Compare the share of failing seeds. |
| `test_twice_what_the_public_uploads_carry…` | It moved to seed 702, which already failed under another name. | No test has its own seed any more. | Keep that one too, as whatever it now is. |
| `test_spies_name_under_a_fifth_in_an_overload`, `test_a_longer_route_makes_no_payment_late` | They are new expected failures. | Promises 5 and 2 are broken. The second was in time before this work. | Cure them. |

## Looser tests and judges

| test or excuse | what changed | verdict | what would restore it |
| --- | --- | --- | --- |
| The model's 42 `cured` seeds and six known issues | All went. `stories.txt` has two scripts, both for `bad-expiry`. | The 42 pinned little. But the six had shown their bugs, and five of them now have no story. | Shrink those at `b9bb2ddb`, and store them. |
| The model's `of_all_clocks` | Until it has chain time, a node may go by one block that is hours ahead. | Right for admission, and `bad-expiry` still needs the wall clock. But it also excuses a `202` for a date that only that block accepts, which is owed `ledger-behind`. | Keep the old bound for acknowledgements. |
| The model's `has_chain_time`, and `kRoomForBlock` | One wrong block after a restart takes chain time away. A step may be refused with 256 bytes more room for each block. | Plausible. The first has no `Excuse:`. | Mark it. |
| `ADamagedEventRaisesTheAlarm…`, `DamageThatOnlyARunningNodeReads…` | They went with the log. | A fault was removed. Only the bare engine is damaged past a start's checks, so nothing shows that a running node's reader is not stepped over it. | Damage a table under a node, and read its events. |
| `spoil_a_sector` and the read error that passes, for events | They now hit only the keys' copy, or a ledger with no shop. | Weaker. | Give the node of `test_ledger_disk.py` a shop. |
| `NothingIsDeletedBecauseOfOneThatIsNamedExactly…` | A stray file stopped the start. Now an upgrade takes it for damage. | *Tried*: `events-0000002024` costs a sound folder its events and keys. `events-2026010112` costs nothing, so it is remote. | Refuse to start, as before. |
| `OneWrongByteAnywhereLosesNothing` | It skips the tables, so the events too. | The contract allows that. Its name is too wide. | Rename it. |
| Three checks that no `events-*` file exists | Events are no longer in those files. | They now see only the keys' copy. | Demand no `ledger-tables` either, as they now do. |
| `PoolExpiry.OfAHugeMinute…` | It looks up the first entry, and no longer the last. | The last was the one that waited for the sweep. | Look up both. |
| `ARepeatIsAnsweredFromTheRecord…` | It asks only that the body has gone, where it demanded `unknown`. | Looser. | Demand the state. |
| `test_nodes_discover_each_other…` | The run ends after 8 s, not 5, and each wallet has 1,000 keys, not one. | Timing and load were changed to pass. The cause was in the stand-in chain, and the relay's deadlines stand. No payer now has a run of nonces. | Mend the chain's handling of a skipped turn. |
| `Lag.AFewPaymentsThatKeepWaiting…` | Its pulses' other samples are replaced by one that the node holds. | Its input was changed to pass, with the same demands. | Nothing, if another test has mixed samples. |
| All tests of real processes | Their files are in `/dev/shm`. | No demand changed. But hardly any acknowledgement now waits for a real sync, and kills seldom land in one. | Run the tests under faults on a disk too. |

## As strict, or allowed

- **The order of events.** A block's sale gets `seen` and `confirmed` together, and each payment's own order is as before. A rival that only a block brings gives `replaced` with no `conflict`, which the manual allows, since the sale is settled by then.
- **The hung disk.** Those tests now hang the ledger's. A hung node takes no step, so the failover tests rightly don't wait for it. They skip a slow one too, which they need not. A new test holds a page to `events-pending` while a fork waits.
- **Full pools** are stricter: the rival must arrive and end the cover, and five seeds that were expected failures pass. A full node's one more catch-up is the sifting.
- **The excuse for a fork** is narrower than before, and within the promise. So is the new one for wiped makers, which needs all of them wiped and no rival built. It counts from the payment and not the pledge, so it could be narrower still.
- **A slow processor** excuses only its own node.
- **The wallets' restored tests** demand exact answers and count what was signed. Their model skips the stale ledger once a file is restored.
- **A heartbeat after a boot** was added to several tests, as the rule for a new block needs.
- **The model** lost its excuses for `expired` in place of `replaced`, for a missing `height` and for a stranger's `final`. It now reads during steps.
- `ThinDownloads`, `HoursOfBlocks…` and `AStepThatDoesNotFit…` are restored. The tests of the old log's cleaning, audit and files went with it.
- The sanitized tests may take 1,800 s, not 600. That only catches a hang.

## The claims of [the wrong answers](../wrong-answers.md)

Every test that it names exists. Those of the rows from W16 on were mostly read, and bear their rows out, but for these.

| row | finding |
| --- | --- |
| W25 | Neither of its tests resets the ledger. |
| W44 | Its test never reads `/v1/pool/changes`. |
| W35, W37 | They say that readers are told of damage. The model's seed 600000066 is a case in which they are not. |
| W49 | The known issues don't list what remains at a gateway. |
| W50 | Only `bad-expiry` has a pinned story. One of the four "other" kinds is `"final": false` again. |
| None | The table lacks the wrong `covered` of seed 92550037, and the needless `late-key`, whose row left the known issues untraced. |

## Not read

- New test files, but for `one_commit_test.cpp`, `test_ledger_disk.py`, `test_old_shop.py`, `test_upgraded_watches.py`, the bystander, and parts of the tests of full pools and imported sales.
- The tests that W1 to W15, W28, W31, W37, W39, W40, W42, W43, U5 and U7 name.
- The product's code, but for lookups, repairs and the import of old events.

## Seeds that moved with further hops and watermarks

This is by the author of [further hops](../further-hops.md), and is no outside check. Any change of the relay's timing shifts these seeds, so the shares of failing runs were compared first.

| runs that break a promise | `c800241b` | `5203ad3f` |
| --- | --- | --- |
| `swarm`, seeds 7520001 to 7520600 | 0 of 600 | 0 of 600 |
| `most-nodes-fail.toml`, seeds 4001 to 4300 | 3 of 300 | 1 of 300 |
| `swarm --uploads --lines`, seeds 1022 to 1171 | 20 of 150 | 20 of 150, with about 30% more late payments |

| seed | what changed |
| --- | --- |
| `--uploads --lines` 1036 | **Looser.** It passed, and is now expected to have 255 late payments. A wallet overfills an upload of 0.4 Mbit/s. It turned with the changes to the fluff between `61ce8e27` and `1fadd47c`, and is not traced. |
| `--uploads --lines` 1133 | **Worse, and newly pinned.** Its slowest payment took 18 s, and 512 now miss the 30 s. Builds in between gave 15 and 28 s. It is not traced. |
| `--uploads --lines` 1021 | It no longer has late payments. Seed 1102, which fails in both ways before and after, has its place. |
| `swarm` 3690 | It became late, and was cured. |
| `swarm` 63000796 and 14037221 | They pass, and must. Other seeds show the first's bug. Nothing was done about the second's. |
| `most-nodes-fail` 1342, `most-peers-lost` 1217 | They were not late in most builds. Seed 4108 is. |
| `burst-after-a-heal` 20, `return-beside-a-backlog` 3 | They stopped being late. Seeds 96 and 6 are. |

These unit tests were ported. `HeardSender`'s black holes now answer stems as honest hops do.

| test | what changed |
| --- | --- |
| `EitherKindOfSenderTriesBoth…` | A peer gets the payment by the time that the launch was due. The launch follows three peers, by the deadline. |
| `TwoBlackHoles…` | The first payment comes back from a peer, and must not be launched. |
| `AWaryNodeCallsAReserveInTime…` | A hop hangs up first. Otherwise the reserve now serves at once. |
| `AHomeSenderLaunchesAtNoPeerThat…` | **Narrower.** It sets `restems = 0`. After five hops a launch is late, and goes to the payment's sources too. |
| `AStormOfMessages…` | It has the new message too. |

## With a standing lag

The author of [that change](../standing-lag.md) lists these.

| test | what changed |
| --- | --- |
| `ALagThatStands…` | It is new. **Looser** than its first form, which never refused steady wallets at 0.5 s. |
| `SlowPublicNode…` | They came back from `8748ee76`, and the slow node now also reports waiting input. |
| `test_a_slow_node_among_four…` | Stricter. It may only be late, and has a second seed. |
| `test_twice_what_the_public…` | It is no longer expected to fail. |
| `test_a_longer_route_makes…` | Seed 812 is now expected to refuse, and not to be late. Seed 9201 is new, and late. **It passed at `c800241b`.** |
| `test_an_overload_by_quiet_wallets…` | Stricter. It counts late payments that the judge excuses. |
