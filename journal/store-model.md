# The store is held to a seeded model

**The problem.** The simulator runs none of `src/store`, and seven of the ten known wrong answers had their tests there. Three rounds of fixes had each found new
ones by hand, at the edges of the last. The store was about to be rewritten, and nothing would have shown what the rewrite broke.

**The decision.** [tests/model](../tests/model/README.md) plays random scripts to one whole node, on virtual threads, and holds every answer of its API to a model.
A seed takes about 12 ms of one core, and replays exactly.

## Where to cut

| option | why not, or why |
| --- | --- |
| Drive `Store` and `Relay`, with a copy of the node's wiring | Not built. The copy would drift, and the API itself corrected the store's answers. Each change of the store's interface would change the model. |
| Real processes, with the testnet's shim for clocks and power | Not built. A page waits 50 ms for the pool's sync and a gap takes 10 s, so a seed would take a minute. Nothing would replay. |
| The real node in one process, on real threads | Not built. The store's waits of 2 ms, 50 ms and 1 s are by the real clock, and the order of its threads is chance. |
| **The real node, with the C library's threads and clocks replaced** | Chosen. It takes 190 lines, and the node gained one function, `serve_without_sockets`. The model speaks only HTTP requests and peer messages. |

The rewrites of the ledger, the clock and the records changed no line of the model's adapter. The price is that threads give way only where they wait, so it shows no data race.
The sanitizers can't follow its stacks either.

## What it found in `185ce3b3`

It had to find the known cases before it was trusted. Commit `2829e00b` is the model on that store. Its chain posts snapshots as that version's
documents say. A case is named by its cause in [the study](study-wrong-answers.md) and a letter. The counts are of seeds 1 to 100,000. A count is of a symptom, which several cases may share.
The seed is one whose shrunk script shows that case.

| case | symptom | seeds with it | seed |
| --- | --- | --- | --- |
| 2a | A sale is falsely `replaced` | 18 | 3825 |
| 2b, 2c | A replaced sale stays `seen` | 154 | 2189, 15142 |
| 2c, 2e | A needless gap | 37,759 | 3 |
| 2f | A replaced sale stays `expired` | 2,631 | 22 |
| 3a, 3b | `seen`, though no peer has shown it | 1,143 | 2038, 10816 |
| 3d, 3f | `confirmed` turns `expired` | 182, of which 8 have no restart | 7233, 148 |
| 3e | A fork and a restart take `replaced` back, though by a dropped snapshot and not a late rival | about a dozen | 8806 |
| 3g | `replaced` turns `expired` | 4,028 | 13 |
| 4a | A reader steps over an entry | 610 | 21 |
| 4b, 4c | `202` for a bad expiry, though blocks tell the time | 1,533 | 54 |
| 4e | A fast clock hides or deletes a live entry, though blocks tell the time | 814 | 11 |
| 4f | A clock that falls behind reopens an expired sale | about 200 | 1439 |
| 5a | `unfunded` for higher nonces' sake | 627 | 346 |
| 5b | `unfunded` by a ledger that is behind | 23,963 | 2 |
| 5c | A repeat gets `bad-expiry`, under a fast clock | 17 | 3272 |
| new | `seen` goes back to `relaying` with no crash, as when the peers leave | 858 | 540 |
| new | A sale is missed, and there is no gap | 9 | 14819 |

| not found | why |
| --- | --- |
| 2d, a snapshot that leaves an id out | That version's chain never left out an id that its documents asked for. Today's posts any `since`. |
| 2g and 4g, after an upgrade or a wipe | No step upgrades or wipes the folder. |
| 3c, [`confirmed` to `expired` with no peer](bugs/confirmed-went-back-to-expired.md) | It takes four hours of blocks and hourly restarts with no peer, in that order. The check that would see it is the one that finds 3d. |
| 3h, a gap after a crash; 4d, two minutes after a leap; 5c after a true expiry | The documents allow them. |
| 3i, a forgotten confirmation | It takes two million ids. |

## What it found in the cures

It was run on each rewrite before that was merged.

| in | wrong answer |
| --- | --- |
| snapshots | A fork dropped the snapshot that listed a rival, and the payment stayed `replaced`. |
| the ledger | One wrong clock, fast or slow, had it forget a block of a live payment. That paid payment was then `replaced`. |
| the ledger | It forgot a block whose missed payment was still sought, so the shop got neither the sale nor a gap. |
| chain time | After a fast clock, every page of events got `503`. |
| chain time | A restart took `expired` back for two minutes, and a good payment got `unfunded`. |
| chain time | One wild block time, followed by a halt, closed the pool for hours. |
| records | A reset under a wrong clock left a live payment `confirmed` for good. |
| records | A power cut in the middle of a block left a replaced payment `relaying`. |
| records | A sale that a fast clock hid when its key was first followed was never `seen`. A hidden rival that came back was no `conflict`. |
| records | After a clock went back and then ahead, pages of events got `503`. |
| records | The note of a fork outlived two crashes and its blocks, and a paid sale was `replaced`. One seed in 100,000 showed it. Aimed at it, 540 did, and none after the fix. |
| records | A fork and a restart repeated an older snapshot's gap. A shop that followed late was told the wrong block. |

## Where it stands

Each row is 100,000 fresh seeds, played after the finds of the row before were cured.

| first seed | seeds that failed | causes |
| --- | --- | --- |
| 1,000,001, on `f10bdddc` | 34 | Mostly lookups of expired payments. |
| 5,000,000, on `da49afda` | 9 | A fork did not reach a record that had been given up, so a restart or a clock brought back a false `confirmed`. A replacement was dated like a confirmation. A start forgot that a payment which a snapshot listed again had been delivered. A clock's step of 20 s deleted an entry. Two were the model's own error. |
| 5,100,000 | 6 | Five came of guessing at a start which records had been given up. A replaced sale that had been forgotten passed for delivered, and hid a gap. |
| 5,200,000 | 5 | A rival that a clock brought back was not named, if the sale had a newer one. A late block bore out a slow clock. A hidden entry that was listed again passed for missed. |
| 5,300,000, on `71d62b1d` | 0 | |
| 5,400,000 | 2 | A needless gap after two snapshots had listed a payment again. The other was the model's error again. |
| 5,500,000, on `4a17e57f` | 0 | |
| 5,600,000, on `c81b213f` | 3 | A start was believed at once if its clock was under 90 s fast. The relay went on sending what the outbox had given up. Only the shops' log knew that the pool had had what a snapshot listed again, and a power cut lost that. |

Later runs were not all made after the cures of the one before. Seeds from 100,000,000 have watches.

| seeds | code | failed | causes |
| --- | --- | --- | --- |
| 100,000 from 7,000,000 | before those three cures | 0 | |
| 100,000 from 107,000,000 | the same | 2 | A needless gap, which those cures ended. A dropped block's note hid the gap for a forgotten sale. |
| 100,000 from 7,100,000 | with them | 1 | A fork dropped the snapshot that listed a sale, after the ledger had forgotten the incomplete one that spent its nonce. The sale was `replaced`. |
| 100,000 from 107,100,000 | the same | 2 | A leap gave up a record whose entry the pool had yet to hide. Seed 107195385 still fails, and seems to be the model's error: it dates a watch's key only after judging the first page. |
| 30,000 from 107,200,000 | with all six cures | 0 | |
| 100,000 from 7,200,000 | the same | 1 | Seed 7201070 is [open](../docs/known-issues.md#with-no-test-yet). |

Without its migrations `src/store` has 10,275 lines, against an aim of under 8,850. No pass was made to shrink it after these cures.

The guess about records that were given up went by their file's age, and had been patched three times. A fourth patch cured one seed and broke five. Giving a record up is now written to the log, and the guess is gone.
The finds came at a few in 100,000, so a clean run does not show that none is left.

The model's error was to hold a gap to the payment's latest block. A shop that reads late may find the gap of a dropped block, from when no peer had the payment, or the clock was wrong.

The model was tightened as the documents changed, and twice loosened with them. Both are limits that `185ce3b3` had too: a needless `missed-payments` for an expired payment after
a restart, and a new node that believes its first clock.

## Planted bugs

Each was one line of the new store, and seeds 1 to 2,000 were played.

| bug | the commonest wrong answer that it caused | seeds with it |
| --- | --- | --- |
| A rollback spares the lowest block that it drops | A stale `confirmed` | 75 |
| An incomplete snapshot counts as complete | A false `replaced` | 45 |
| A fork is not noted on disk before the records are erased | A stale `confirmed`, after a crash | 6 |
| A new file's name is not synced | An event changes under its cursor | 169 |

## Wrong guesses

- **That one mixture of steps would do.** With each seed only weighting the steps at random, 100,000 seeds missed 3d, which takes six particular steps. Keeping a third of the kinds
  of step, at random, missed it too. Half of the seeds now keep to one of four subjects. The first was chosen with 3d in mind, so that find is not a blind one.
- **That a peer can just push.** A home node takes nothing that it has not subscribed to, so one seed in seven had a payment "lost". The peers now wait for the subscription.
- **That the first wrong answer should end a run.** It was never built so: needless gaps and `unfunded` would have hidden all else. A run notes each kind once and goes on.
- **That a block's time may be wild at any moment.** A wild time that is a run's only one does move the node. The documents forbid it, so the model sends one only among good ones.
