# The eighth check

This checks from outside that the work on speed costs no right answer: threads for HTTP and ciphers, cold entries, admission by lag, quiet links, the new catch-up and the upload's window.
Its author wrote none of that code. It ran while the last changes came in, so each run names its commit.
The machine was overloaded throughout, so nothing here judges speed. [The seventh check](seventh.md) lists the promises that `verdicts` judges.

## Runs

`cold` is [a new recorder](../../tests/soak/README.md#cold-entries). One of its runs has about 300,000 payments, 20 to 30 faults, 12,000 clients that hang up, and forks that reopen over 100,000 payments.

| commit | runs | result |
| --- | --- | --- |
| `2e737e2e` | Verdicts `forks` 18001, `upgrade` 18002, `sleeps` 18003 and `clocks` 18004 | held |
| `2e737e2e` | A first draft of Cold, `forks` 18011 and `sleeps` 18012 | Not counted. It misread the events, and read pools that were still catching up. Nothing was missing at its second reading. |
| `2e737e2e` | Two nodes with 80,000 confirmed payments, whose oldest index or segment is damaged, with and without a fork | find 1 |
| `c65feb99` | Cold `forks` 18013, and `upgrade` 18014 from `185ce3b3` and `916b2b2d` | find 3 |
| `95f20b6d`, with the upload's window | Cold `quiet` 18015 and `sleeps` 18016 | held |
| `95f20b6d` | 64 reproductions of older losses and wrong answers | Find 2. Nine could not be set up, and nor could they at `916b2b2d`. The other 54 held. |
| `4c7dc0de` | Cold `forks` 18017 and `sleeps` 18018, the first to damage indexes in use | held |

## Finds

| find | what | now |
| --- | --- | --- |
| 1 | An index was damaged while its node ran. Until the node stopped, 10 s later, cold payments got `404`, and a reader of the pool was moved past 2,304 entries. | Mended in `31b99cf0`, and checked again. If the segment is damaged too, the answer is now `503 disk-failed`. |
| 2 | Just after a burst of 200,000 payments, 118 strangers each sent one false tally. The node grew from about 40 MiB to between 120 and 258. At `916b2b2d` it grew to 56. | The room for each one's doubts grew with the rate. Sharing it among them gave 66 MiB. It is now a constant again. |
| 3 | After an upgrade from `185ce3b3`, one own payment that was `replaced` was `relaying`. | It looks like the seventh check's find 1, which is now mended. |

## The promises

| promise | result |
| --- | --- |
| An acknowledged payment that is still open is in every pool, after crashes, power cuts, pauses and forks. | held |
| A cold payment is `confirmed`, with its block's height. A fork opens it again, and a rival in the new branch replaces it. | finds 1 and 3 |
| A repeat gets `202` from the node that acknowledged it, also in runs that refused many new payments. | held, in over 100,000 repeats of confirmed payments |
| A rival of a cold payment is refused. | held |
| The pool lists each entry once, and under the same `seq` after any restart. | held |
| A sale's last event is what the node's blocks say. | held |
| An index that is missing, cut short, altered, stale or another's at the start changes no answer. | held |
| A folder that `185ce3b3` or `916b2b2d` wrote under load opens whole, beside a peer that stays at `185ce3b3`. | held, but for find 3 |
| A client that hangs up in mid-request does no harm, and `SIGTERM` under load is a clean stop. | held |

## Not checked

Quiet links that discovery finds, privacy, Tor, thin lines, a full disk under load, and rates over 2,500 a second under faults. No bad signature was sent.
Nothing made sure that a repeat came at the very moment of an overload. Unlike `verdicts`, `cold` has no doctor that tests its judge.
