# A refused block left the ledger current

**Found by.** An outside check of the shops at `a106f72f`.

**How it showed.** After a block got `400`, the node stayed `watching` for up to a minute, and gave a funded wallet the final `422 unfunded`.

**Cause.** Each refusal had to remember to mark the ledger as behind, and only `409` and `413` did. A post that the HTTP server refused, or that broke off, never reached that code.

**Fix.** Any post that bears the chain's token and is not taken leaves the ledger behind. The intake does that in one place, and the server tells it of posts that never got that far. An earlier block that is still being synced does not make it current again. A stranger's post changes nothing.
[A check of this fix](../outside-checks/shops-fixes.md) found one more way: a head that was refused, as for `Content-Encoding: gzip`, was never looked at. Its path and token now are.

**Cost.** A faulty post restarts shops' counts.

**Test.** `test_a_post_that_is_not_taken_leaves_the_node_behind_until_one_is`, in eight ways, and `test_a_strangers_post_leaves_the_ledger_current`.
