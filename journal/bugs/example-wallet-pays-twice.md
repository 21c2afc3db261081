# The example wallet paid twice

**Found by.** The review of `3fb37f5`.

**How it showed.** examples/wallet.py made a second payment if it was killed while it waited for `seen`, or if a proxy answered its retry with `404`.

**Cause.** It threw the signed bytes away at the `202`, and at any refusal. It also did not sync its folder or lock its file, and an expired payment left a gap in its nonces.

**Fix.** It keeps the bytes until it has said how the payment ended. After a refusal of bytes that may have gone out, only the chain decides. It syncs the folder, and runs take turns.
`wallet.json` has the expiry of each used nonce, where it had a counter. An older file must be deleted.

**Test.** In tests/process/test_examples.py: `test_the_wallet_pays_once_when_it_is_killed_while_it_waits`, and the three tests after it.
