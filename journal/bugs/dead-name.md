# One name without an answer kept a node from all its named peers

**Found by.** A tester of the operator's tools, on real nodes.

**How it showed.** A node was given two peers by name, and the name server of one was down. It never reached the other, so an acknowledged payment was still unsent after 120 s. A slow name server did the same to a seed.

**Cause.** All look-ups shared one thread, and the 2 s for a dial included the wait for it. The exit waited for that thread too.

**Fix.** Each name is looked up on a thread of its own, which nothing waits for. A slow answer is kept for later dials. So while the name server is slow, a dial may use an address that is one look-up old.

**Test.** `Names.OneThatGetsNoAnswerHoldsUpNoOther` and `Names.AnAnswerThatCameTooLateForOneDialServesTheNext`.
