# An own gateway that got no blocks overruled two that said `confirmed`

**Found by.** An outside check of the clients at `831a808e`.

**How it showed.** `state` said `confirmed` once, and then `seen`. `cancel` failed, though the chain had confirmed the cancellation.

**Cause.** For a payment that was known to be out, the own gateway's `seen` ended the inquiry. That spares the checker a list at each poll.

**Fix.** It now does so only if the last state was `seen` too, and that gateway says that it is `watching`. A limit on time instead would show the stand-in ever longer prefixes of a payment that waits.

**Cost.** One small request at each such poll.

**Test.** `test_an_own_gateway_that_gets_no_blocks…`.
