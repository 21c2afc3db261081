# A node for any chain

**The problem.** With `Chain`, the relay no longer knew Larkspur's transaction, but the node around it still did. The store read the
payee at a fixed offset, and the API printed amounts and fees. The links and the configuration knew two network names. A new chain would
have had to copy all of that code.

**What we did.** `run_node` in `larkspur/node.hpp` is the whole node, with its command line. What it needs from a chain is in three places.

| where | what | why there |
| --- | --- | --- |
| `Chain` | `recipient`, `describe`, `is_spent` | They depend only on a transaction, or on a transaction and an account. |
| `Policy` | `covered`, `poll_coverage_change` | They depend on one node's pool. |
| `NodeProgram` | networks, flags, account fields, gauges, answers to refusals, the OpenAPI document | A program chooses among chains, so these can't belong to one. |

All of them are optional. `larkspur node` goes through the same function, so the process tests cover what another chain gets.

**Options that lost.** We weighed these without building them.

- *Everything as methods of `Chain`.* The flags must be read before the chain is known, and the simplest chain would face a dozen hooks.
- *Letting a chain add HTTP routes.* That puts the HTTP types, and Boost.JSON with them, into the public headers. Larkspur's only route of
  its own was `/v1/accounts`, and two field names are enough to describe it.

**Sizes.** The pool's index kept a size in 10 bits, above Larkspur's smallest. A chain's transactions may have 16 KiB, and the entry has no
bit to spare. A wider entry would cost every node a byte or two for each of its 30. So the high bits go in an array that a chunk of the index
allocates only once it holds a transaction over 1 KiB. The files on disk did not change.

**Forged repeats.** A wallet that repeats a known id was acknowledged without a check. That is right only if the id covers every byte.
Stellar's leaves out the signatures, so an envelope with a wrong signature would have been acknowledged. A second case was less obvious.
Bytes that a chain can't read get their BLAKE2b hash as an id, and on some chains that is the id of the transaction that they are the signed
part of. `Relay::submit` now checks a repeat in both cases, for everything but its expiry.

**The test.** `tests/process/test_another_chain.py` runs real nodes of a made-up chain, which links none of Larkspur's rules.

**Left as it was.** Every chain's metrics begin with `larkspur_`, so the dashboard and the alerts fit them all. The filter is called `payee`
for every chain. Larkspur's `openapi.json` is built into its chain's module, but the file is still in `src/node/api`.
