# Pools that rightly differ

## The problem

Until there was a chain, every honest pool tended to the same set, and the fluff leans on that everywhere: an offer stays open until all of it is in the pool, a
tally that doesn't add up is itemized, and an offer that stays open for 4 s starts a catch-up. A chain breaks it in three ways.

- Nodes hear of a block seconds apart, so one has removed what another still holds.
- For the same reason one takes a payment that another finds unfunded, and the second must get it later.
- Two nodes keep different spends of a cheat's nonce, for good.

Read against the old fetcher, the last is a loop: ask, refuse, give up after 4 s, catch up, ask again.

## Settled entries stay in the log

| option | why not |
| --- | --- |
| Remove them, and keep a list of settled ids | Every tally that spans a block fails on one side or the other. The list needs a short-id index of its own, and a request for an entry that was settled after it was offered would lapse, which puts an honest peer under doubt for 30 s. |
| Peers tell each other their heights, and tally as of the lower one | A new message, a claim that a peer can lie about, and a pool that can be read as of any recent height. |
| **Mark them, and let them expire as before** | Chosen. |

Only the last was built; the others fell on paper. The fresh path (push, offer, request, tally) never learned that blocks exist, and no message changed. Catch-up
alone skips what is settled. The mark is also what keeps a transaction from coming back, and it lets a shop that was away ask for `settled=true`.

A payment that reaches a node *after* its block is taken too, and marked at once. That began as a way to keep tallies equal, and turned out to matter more
for shops: a block names only ids, so without it a shop would never learn what a quickly confirmed payment was for.

The price is that a chain frees room in the pool but not on the disk or in the index, which hold 20 minutes of traffic either way (70 at most).

## Declining, and asking again

A refusal has to be remembered, or it is fetched again; and it has to be forgotten at the right block, or a payment is lost.

| option | why not |
| --- | --- |
| Keep the bodies in a waiting room | 300 to 1,024 bytes each. A flood at the cap would need 8 MiB from 16 peers, so a second tier for what overflows would be needed anyway. |
| Keep the ids, forget them at each block, and catch up | A cheat's spends are then downloaded again at every block, which is the loop once more. |
| **Keep what the verdict needs: payer, nonce, cost and size** | Chosen. After a block the node asks for exactly those that now fit. |

The trap in it: a declined id crosses off *every* peer's offer. A hostile peer could bring an honest payment just before its block, wait until honest offers had been
crossed off, and then withhold it, leave, or flush it out with spam. So each such entry is marked once it has covered another peer's offer, and losing a marked
one, or not getting it within 2 s, starts a catch-up with everyone.

## Two spends, and which two

Keeping the two *lowest ids* would make all pools agree. But a cheat can sign a million spends and release them in falling order, and each would cross the whole
network; and it means evicting. So a pool keeps the first two, and pools differ.

Limits can hide a double spend: pay the shop, run up to the balance or the cap, and the second spend is refused as one too many. So a second spend need only be
affordable by itself. A node that had room for neither still takes a payer's first pair. [conflicts.md](conflicts.md) says how the halves find each other.

## The overdraft

The overdraft, and the rule for pairs, were removed in `1571c4b`: see [covered.md](covered.md).

The pair rule needs both halves to reach one node. If a third nonce has used up the balance everywhere between them, each stays where it was acknowledged.
So a pool lets a payer's three highest nonces go beyond its balance. "Highest" makes it a property of the set, which holds for every subset too: what
one pool took, another takes in any order. It also costs three lookups, where "dearest" would cost a scan for each piece of spam.

The cap has no overdraft, since nobody gets there by accident. So the pair rule stays: for the cap, and for an overdraft that is used up.

The price is that a shop may see a payment which its payer can't cover together with its others, with no alert, where before it would have seen nothing.
A side effect is that new money seldom waits for its block while older money is unsettled: on 60 nodes that hear of blocks up to 4 s apart, the median to all nodes is
0.78 s with only fresh funds and 0.75 s with none, and p99 is 2.8 s against 1.5 s. The test that looked for that wait in the median now looks at p99.

## Wrong guesses

- That peers should allow twice the wallets' cap, as slack for a late block. Asking again at the block makes slack needless, and slack only widens what a cheat can send. (The overdraft is for another reason.)
- That a test's failed tallies came from blocks. They came from its bursts of 100 at one instant, which overfill a bucket with no block at all.
