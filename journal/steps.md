# The chain tells a node everything, in one step

**Problem.** The chain posted blocks with optional hashes, parents, times and parts, and the node inferred what each post meant: a repeat, a fork, a correction or a piece of a snapshot. Each wrong guess got another rule.
Blocks listed only ids, so the relay asked strangers for the payments, and could not tell a slow holder from none. Those two choices caused W16 to W20, W23 to W25 and U1 to U4 of [the wrong answers](wrong-answers.md),
and about 68 pages of [bugs](bugs/README.md): 28 on snapshots, 22 on forks and 18 on missed sales.

**Decision.** The chain says it. A [step](../docs/chains/blocks.md) names the block that still stands, brings whole transactions, and gives the accounts as they then are. The node takes it whole if its `version` matches. A snapshot is one streamed request.

| option | for | against |
| --- | --- | --- |
| Keep the request, and demand `hash` and `parent` | No break for chains that gave them. | A fork with no new block still can't be said, a fork still needs undo data, and ids still need a search. |
| The node pulls from the chain | The same guarantees. | Every chain needs a server. |
| The node asks the chain for each account | The node keeps no ledger. | Relaying stops whenever the chain's software does. |
| **Steps** | Nothing is guessed. It is ABCI's handshake, with a whole fork in one message as in reth's ExEx. | It breaks a published request. Bodies cost 9 MB/s on loopback at 30,000 payments a second, and twice that in hex. |

## What each part gains

| part | what it ends or deletes |
| --- | --- |
| `version` | The guess whether a slow post was overtaken, and all comparing of contents. |
| `keep`, with the fork's accounts | Undo data, and the 500 ms for which a wallet was held in case a branch had another block. |
| Whole transactions | The search for missed payments and the listings: 772 lines of the relay, two messages, and the gap `missed-payments`. An id by another hash can't be given. |
| `failed` | A till that ships on a payment which paid nobody. |
| The check that accounts show each spend | A confirmed payment that `best` offers again. |
| One streamed snapshot, with its count last | Parts, and every way of joining the wrong ones. |
| The peers' height | A stuck chain that repeats its block, and has a funded payer called `unfunded`. |

## Details that took a choice

- **A block's payments join the pool's log, already settled.** Gateways, older peers that ask for them, and the relaying after a fork then need no code of their own. Their signatures are checked first, since a peer that is served a forgery disconnects us.
- **An early refusal of a snapshot reads the rest and drops it.** Many clients read no answer until they have sent everything, and would otherwise see only a broken pipe.
- **A later snapshot takes the place of one that is still streaming.** A chain that restarts need not wait for its old connection to time out.
- **An unlisted sender is the last refusal.** A fork that confirms a payment again leaves its account as it was, so the chain should hear `missing-accounts`, and not `bad-request`.
- **The peers' height counts only while they still have it.** Taken literally, "10 s ago" would make every ledger stale for 10 s after a fork to a shorter branch.
- **A roster with no keys counts as none.** All of no makers would have pledged anything.

## Speed

On four cores of a machine with a load of 50 to 60, through HTTP, in three runs each:

| request | time |
| --- | --- |
| A heartbeat | 4 ms |
| A step of 20,000 payments that the pool lacks, with 40,000 accounts | 0.7 to 1.0 s |
| A snapshot of three million accounts, 307 MiB | 3.3 to 3.7 s, after which the node had 82 MiB. It took 3.9 to 4.2 s while each line's parser used the heap. |

## Wrong guesses

- Failed payments first stayed out of the pool. The store's model then showed a sale that a fork had opened again, and that nobody relayed.
- Steps first ran on the old ledger, block by block. That let callers move early, but it could not be made whole through a crash, and it asked for a snapshot after each. The model could be strict only on [the tables](engine.md).
