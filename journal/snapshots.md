# A snapshot says what it covers

**The problem.** A payment is `replaced` when the chain has spent its nonce on something else. A node saw only that an account had moved past the nonce, and that no block it knew had listed the id.
A snapshot skips blocks and lists only recent ids, so there that proves nothing. The node guessed: it timed its absences, and counted the spends in the accounts against the new ids.
[A review](study-wrong-answers.md) traced seven wrong answers and needless gaps to those guesses. Each earlier fix had added one more.

**The rule.** A snapshot has `since`, and is *complete* if that is at most the height of the block that it builds on. An account replaces a payment only if a complete block spent the nonce.
Otherwise it takes a confirmed rival that the node holds. This uses heights alone. It is checked in one place, where a policy gives a fate, so an embedder's policy gets it too.

| what it gained | before | after |
| --- | --- | --- |
| Expected-failure tests of this cause | 5 | 0 |
| Gaps after three short absences, a fork and a whole snapshot | 1 | 0 |
| The largest snapshot | 256 MiB | 60 million ids and accounts |

It saved no code overall. The guessing went, but the parts and the migration came: the commit adds 888 lines to src/ and include/, and removes 821.

## Remembering what has no verdict

| option | why not, or why |
| --- | --- |
| Keep no state, and give `replaced` only at the block that spends the nonce | Safe after any crash, and costs no memory. But an own or followed payment outside the pool is judged later, and would lose true verdicts. Not built. |
| No verdict for any payment that was live when such a snapshot came | Nearly every node starts with one, and would call nothing `replaced` by its account for 70 minutes. Not built. |
| Keep each account that an incomplete snapshot changed, before and after | Built. It takes up to 150 bytes an account, for as long as the snapshot is kept. |

The snapshot's age does not show that it can go, since the clock may have been behind. So it also stays until the entries that it left in doubt have expired.

A wrong guess: that a fork matters only if it changes an account. [The store's model](../tests/model/README.md) dropped a later snapshot that had listed the rival, and the loser stayed `replaced`.

## Parts

The interface has `more`, and no part number. So a last part looks like a whole snapshot, and a lost first part would call its payments `replaced`.

| option | why not, or why |
| --- | --- |
| Keep parts in memory | After a crash the last part passes for the whole. |
| Keep a mark on disk that parts were lost, and refuse the rest | The node can't tell a chain that starts again from one that goes on. A lost refusal breaks it too. |
| Keep only the newest unfinished snapshot | The same, once another snapshot comes between. |
| A file for each part, which stays until no block of its height can be taken | Built. One rule removes them, and repeats are found by their checksum. |

The last part joins them in memory. On a busy machine, ten million ids then took 8.9 s and peaked at 140 bytes each. Ten million accounts took 17.5 s and 240 bytes each. Those are single runs.

## Keeping blocks by time

The ledger kept 128 files of a million ids and accounts. At 10,600 payments a second those hold less than a payment's life. A restart then found a confirmed entry with a spent nonce and no block.
On a real node we confirmed a sale, posted 134 blocks of 2²⁰ accounts, and restarted it. `185ce3b3` said `replaced`. It now says `confirmed`, after a start of 15 s.

No file now goes while the pool holds an entry that it settled, whatever the rate. The count remains, at 512, only so that a chain which replays its history can't fill the disk.
The ids that the pool lacks were in a table for each file, so each lookup would have tried hundreds. They are now in one.

The model found three more ways to forget too soon. Each is closed by itself:

- A block went while its payment was neither fetched nor reported, and a restart then lost the gap. The relay now names the lowest block that it seeks.
- A slow clock made a block look old. It is now dated by its own `time` too, and stays for a payment that comes after it.
- A node with an empty pool believed a fast clock at once. It now does so only if it has no block either.

## The upgrade

An older snapshot did not say what it covered, so the migration makes it incomplete, and drops the replacements that it made. Most of those were true.
Keeping them would keep the rare false one, and nothing on the disk tells them apart. Those whose rival is in the pool come back at the start.
