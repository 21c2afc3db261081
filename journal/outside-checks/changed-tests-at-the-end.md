# The tests that changed at the end

This is a model's reading of `af0fb78d` to `2849a93f`, by one that wrote none of it. It ran only the tests near its own cures, so *no fault* means that reasoning found none.

## Faults in the new code

Each has a test that failed before its cure.

| fault | cure |
| --- | --- |
| `Inbox` came to keep pointers into waiting messages. If a policy or an account's read threw over one, the node closed that link and went on, and the next copy of a payment read freed memory. | A message withdraws its pointers however it ends. |
| Two changes crossed in a merge. A tally's lists left out old news, and the quick sum of its row did not. So a returning node's tallies did not add up, and its peers asked for lists. | The sum leaves it out too. |
| An entry that was replaced between the pieces of a snapshot got the height before, which may be final. Only the store's test shows it: a real node with 200 such payments answered rightly. | The height is noted as the accounts show. |

It found no fault in the ledger's background load, steps that are written while signatures are checked, the outbox's mending, a new disk's first block, the pledge book and marks,
`plain_run`, frees on the pool's writer, the huge-page heap, or small writes on workers. No sanitizer ran.

## Looser

None was restored, since each has a reason.

| what | change | verdict |
| --- | --- | --- |
| The judge of unpaid sales | A fork's dropped earlier nonce also excuses a sale if a draft turned that nonce down, or it was replaced on the branch that turned the sale down. | Justified: "Nor may a fork drop the payer's funding or an earlier nonce." |
| The stand-in chain's forks | It makes none that would let a cheat's last-minute payment expire. | Justified, since a fork's block has no draft, and makers must "keep their rules". **No run now tries such a fork**, and a real chain must avoid it. |
| The stand-in chain's patience | It passes over a missing nonce only after the wallet's retries. | Allowed, since blocks only come later. But runs with retries now pass over fewer nonces, which is how a wrong answer was found. |
| The judge's pool bytes | They count what a dropped block had brought, which can excuse a refusal. | Justified: the promise holds "with the pool under half full". A payment that is dropped twice counts twice, which is a little too kind. |
| `ALagThatStands…` | Its limits stand, but own payments now take three times the lag to return. With prompt returns, a new test demands that no steady wallet is cut. | A changed rule, which the guide states. The promise forbids needless refusals. Its leap is no longer tried with prompt returns. |
| The lab's feeder | Busy blocks that are due share a step. | Allowed by the interface. No block is posted before it is due. |
| The store's model | Two new stories are expected to fail. | Both are **wrong answers that are not traced**, and known issues. |

## As strict, or stricter

- The judge now holds nodes to a payer's earned cap. Its other changes are for speed, or add figures.
- Five cases of expected failures became tests, and seed 1010 may no longer lose payments. One limit left `docs/limits.md`, and none came. No scenario, promise test or soak plan changed.
- `tests/tree` lets the files that `relay.cpp` was split into see a stem, and bars their headers to all others. It lets `accounts.hpp` name payers, and only `src/chain` include it.
- The test of a timing leak on a large ledger now sets a small memory, so that the ledger is not resident. It asserts the same.
- `AFileThatIsCut…` went with `cut_at`, which nothing called. The handover's rule in the lab is stricter.
- The baselines' tests, the planted bugs and the embedder's test were ported with the same assertions.
