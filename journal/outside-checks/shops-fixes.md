# A check of the fixes to watches, posts of blocks and the store

This checks `5cdb61af` from outside, with the unchanged programs as separate processes.
Each find showed three times, and passed with its trigger left out. `a106f72f` has them all, so each is a case that a fix left out.

## Finds

| find | promise | what |
| --- | --- | --- |
| 1 | L13, S11 | `Watch` reads a fork from a node that is not watching, and then calls a spare on the losing block caught up. An unpaid order ships, with either client. |
| 2 | L13, S11 | The node that is read goes back to a backup from before a fork, with its chain's software. `Watch` calls it caught up, and an unpaid order ships, with either client. |
| 3 | C18 | A snapshot from zeros gets `204` and mends nothing, if the wrong ledger came from such a snapshot of the same block. |
| 4 | C11 | A block that is refused for a header, such as `Content-Encoding`, leaves the node `watching`. An unpaid order ships, and a funded payer gets `unfunded`. |
| 5 | C18 | The parts of a wrong snapshot are joined to the snapshot from zeros that should replace it. |

## What held

- **One node against a model chain: 7 runs of 15 to 40 s, 800 steps.** Each began on `a106f72f`, and upgraded its folder. Then came forks, complete snapshots in parts, snapshots from zeros, and 363 kills or stops during or just after a post, some with a SIGTERM during the next start.
  In four runs the clock leapt, so that sales expired. Two had a nearly full disk, and 24 posts got `503` and passed once there was room.
  After each step, a key's stream, a watch's stream and `from_height` had the right last word, `seq` had no hole, the last `confirmed` named a block that stood, and sampled accounts were right. No block that got `204` was lost.
- **The processor of `a106f72f`** worked through an upgrade of each node and changes of nodes, and today's went on from its books. Eight orders shipped once each, with no gap.
- **On `lark`**, eight paths refused no token and the chain's token. The probes needed none. A block with no `time` or a bad one got `400`, and the API's token posted none.
- A post with an unknown member or parameter, a bad chunk or too large a length, or one that broke off, ended `watching`.

Some programs that follow the docs of `a106f72f` stop working, by design: a caller with no token or a block with no `time` on `lark`, a first snapshot that names its true parent, and a later one with no parent on a chain with hashes.
By its code, today's `Watch` refuses a node of `a106f72f`. At `5cdb61af`, CHANGELOG.md has no entry for these.

## Four older scripts, with only the snapshot's `parent` changed

Each passed twice.

| script | new parent | the project's test of that case |
| --- | --- | --- |
| hidden_earlier_spend.py | zeros | `Vouching.TheCountBeginsOnlyOnceMostPeersHoldTheEarlierSpendsToo`. It has the same cause, but no rival and no real processes. |
| reset_without_gap.py | zeros | `test_a_reset_that_erases_the_record_of_a_missed_sale_is_a_gap`, with both of the script's cases |
| dropped_snapshot.py | block 2 | `test_a_dropped_snapshot_leaves_an_expired_sale_confirmed_by_the_block_below_it`, with the node running |
| dropped_snapshot_unconfirms_sale.py | block 2 | The same test, with the node off |

The first pass is weak evidence. The script waits for a batch that takes over 18 s, and in the run whose output was kept whole none took over 1.5 s. So the earlier spend is not held back. The unchanged script also runs out of batches, and passes, on `a106f72f`.

## An earlier rival in `/v1/pool?payee=`

By the words of A23, "lists every payment to that key and their rivals", this is still a breach. The promise has no exception for a rival that came first, and the guide uses "lists" for entries: "Check each entry's own `payee`". An id in `conflicts` is no entry.
The sentence that was added to api.md weakens the promise, and fixes nothing. The script that found it still shows it.
The harm is small. `conflicts` named the rival while that was open, after its payer could no longer afford it, and once it was confirmed.
The journal's argument holds for a reader that has passed the rival's `seq`, given A8 and A9. It does not hold for a reader from the start, which is the case that was found, and the journal admits that this one could be served.
So list it for such readers, or keep it as a known issue with a test that is expected to fail. Today's test demands the omission.

## Changed tests

| tests | as strict as before? |
| --- | --- |
| test_events.py, test_watches.py, shop_events_test.cpp, safekeeping_test.cpp, test_pool_feed.py | Yes. They demand the new answers exactly. The fork in test_events.py leaves open only the order between two payments. |
| reorganisation_test.cpp, snapshots_test.cpp, test_reorganisations.py, test_snapshot_stories.py, store_test.cpp, old_folders.py | Yes. Parents, `since` and the format's number changed, and one refusal was added. |
| test_reverse_proxy.py | Stricter about the token. One check of a warning went with the waiver that it warned of. |
| test_openapi.py | The two probes need no token now, on purpose, and it demands exactly that. |
| test_disk_trouble.py | Yes. It damages both copies of `format`, and a new test has the case of one. |
| The store's model | Yes. Three expected failures must now pass. A `503` is excused only with under 8 MiB free. A `late-key` on a first page is judged by the same rule as a later one. |

## Left out, and leads

- Not run: power cuts, cleaning of events, deletion of old blocks, folders of formats 1 and 2, interrupted upgrades, hung disks, the example shops, and load.
- A post that stalled halfway, with its connection open, left the node `watching` for the 7 s that were tried. Seen once.
- By the code, `Watch` stays at a node whose chain software is stuck and repeats its last block, however far ahead the spare is.
- By the code, the pause in dropping between a rollback and its block is kept only in memory, so a crash there ends it.
