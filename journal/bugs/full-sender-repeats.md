# A sender with a full pool repeated its stems

**Found by.** The swarm, in `swarm --shops --edges`: seeds 12102121, 12105181 and 12105484.

**How it showed.** A node sent one stem over eight times on a link. The pools held about 0.1 MB.

**Cause.** A sender whose pool is full can neither launch its payment nor see it return. It tried two first hops, waited 2 s, and began again, for as long as the pool stayed full.
In all three runs no node launched the payment for 40 s or more. Relays passed each round on, so the ninth copy was often theirs.

**Fix.** Each wait is four times the last: 2 s, 8 s, 32 s and so on. That makes seven rounds in a payment's longest lifetime.
The wait ends within 2 s if the node's pool gains room. So it does if an outbound peer newly reports room, or one with room is dialled or speaks after a silence. The waits then start again from 2 s.

**Cost.** A hop may become able to launch the payment with no change in what it reports, as when a block funds the payer there. If the sender is still full, the payment then waits for the next round.

**What remains.** A hostile outbound peer can report room and take it back, and so get the old pace.

**Loops.** A full relay forgets a stem that it can't launch, so it passed on every round. Among five public nodes a stem goes round a loop, and `full-pools-apart.toml` had such repeats in about 4% of 1,500 seeds.
Later rounds now ask the first hop to launch, so nobody passes them on.
With a backlog, each block also made room for a moment, and so began a round. The second time, the sender now uses that room to launch the payment itself.

Of 898 seeds with small pools, four had such repeats before and none after. No other verdict changed.

**Left open.** In `--shops --edges` 86002314, a sender with a full pool is one of three public nodes. It sends one stem nine times on a link in 40 s, in five rounds.
In the first and fourth, the stem has all its hops, and comes round to its sender twice, which passes it on. The waits had begun again in between, as they do when room comes and goes.
A sender that dropped its own stem would show whose it is. One that did not begin again would be late once there is room. No cure was tried. That seed now passes, but its scenario fails with 5 of the seeds 1 to 60. `test_a_full_sender_among_three…` is expected to fail.

**Test.** `OwnPayments.OneThatAFullPoolCannotTakeIsStemmedEverMoreSeldom…`, and `SwarmFinding.ASenderWithAFullPoolDoesNotRepeatAStemOverAndOver`.
