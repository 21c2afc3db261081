# Only a block's time expires a payment

**Problem.** A payment could be hidden, gone, lapsed or seemingly expired. The time could stand, be in doubt, be contested, or be that of the peers. The index of bugs had 37 pages on clocks,
and W26 to W29, W43, W44 and U5 of [the wrong answers](wrong-answers.md) were still open. In each, a clock decided what only the chain can: whether a payment may yet be confirmed.

**Decision.** A payment is `expired` once the newest block's time has reached its expiry. Deleting it takes the wall clock too. Blocks still correct a wrong clock for admission, and peers have no say.

| option | for | against |
| --- | --- | --- |
| [Two of three clocks](three-clocks.md), with the peers' time after a boot | A node with a wrong clock relays before its first block. Payments expire during a halt. | One silent or lying peer was a veto, and every fix of that added a state. A halted chain may still confirm what running time calls expired. |
| Chain time alone | One clock. | One wild block deletes the pool. |
| Call it expired only when the block and the wall clock both have passed it | One wild block changes nothing. | A node with a slow clock holds a nonce that the chain has freed, for hours. |
| Hide by the wall clock, and only *say* `expired` by the block | The pool never holds what peers refuse. | It keeps the state "seemingly expired", and for up to a block's interval after every expiry. A maker with a fast clock would hide what it has pledged. |
| **The block expires, and both delete** | Each answer is a fact about the chain. | Nothing expires in a halt. One wild block hides payments until the next. |

## What each part gains

- **Expiry by the block** ends the lookup's `503` for a doubtful clock, the second clock of the shops' events, and the wait of a third spend. A node that boots three hours fast now shows its pool at once.
- **No say for peers** deletes the message `Clock`, the vetoes and their lingering, and the policy's `time_contradicted`.
- **A new block after a boot** ends W26. The old rule let wallets through after `--block-timeout`, with a margin of five minutes.
- **`ledger-behind` for a disputed date** ends U5. A replay of yesterday's blocks looks just like a clock that is a day fast, so no final refusal can be right.

A node with no chain keeps the probation of the older design, in a class of its own.

## What it costs

- A node that boots with a wrong clock turns good payments away until its first block, or its third if the clock is fast. Its peers' time used to cover that, if none of them was silent.
- Two first hops that lie can hold up a payment of a node that has had no block since its boot.

## Which block is new

At first any block counted that the node lacked and the chain called its newest. But a machine can go off, the chain can make a few more blocks and halt, and the machine can boot with a clock that stood still.
It then acknowledged payments that had expired. That takes no coincidence, since an old block that is ahead of a slow clock also passed for the time.

| a block is new if | why not |
| --- | --- |
| It is dated after the node's start. | The node knows its start only by the clock that is in doubt. |
| Peers' clocks agree. | Peers have no say. |
| It is the second since the start. | After a halt, the first that is really new would not count. |
| **The chain had called an earlier one its newest since the start.** | It costs a wait for the next block after each boot, which is 90 s at most. |

We first gave the block of unknown age no say at all. Then a fast clock needed a fourth block, and peers' payments waited for that. So it still tells the time for peers, and only wallets wait.

Swarm seeds 91431082 and 91432081 showed the opposite mistake. A restart remembered a block only if the wall clock or two more blocks had borne it out. So a node with a wrong clock that crashed after its first block waited for another.
It now remembers that one block's word.

## A new disk

A node that has never had a block is the exception. Take two runs, on a machine that booted long ago.

1. The clock is right. A node starts on an empty disk, and gets a block that was made a moment ago. A wallet pays. The fourth promise demands `202`: its one exception for the time is for a boot.
2. The same happens an hour later. The chain has halted since that block, and the clock is an hour slow. The payment is out of date, so `202` is wrong.

The disk, the step, the payment, the machine's uptime and every reading of both clocks are the same. Only peers differ, and the interface gives them no say in the time.
So every node that keeps the interface answers both alike, and is wrong in the second. That holds for any date that both the block and the clock allow.

It does not hold for a date that only the block allows, since the interface gives that `ledger-behind`. We had missed this, and it was the likely case: a machine with no battery starts years slow, which takes no coincidence.
One block of unknown age then had any payment of its hour acknowledged. Now a slow clock is overruled for wallets only by a new block, or by three. That costs a new node with such a clock one block's wait.

| way to end the rest | why not |
| --- | --- |
| Wait for a new block, as after a boot | It refuses the first run, for up to 90 s after each wipe. No chain could start a node, post one step and pay, as the tutorial does. |
| Wait only if the machine has just booted | That is allowed, but leaves the two runs above. And a first step would then work or not by the age of a container. |
| Ask the kernel whether the clock is synchronised | Many containers and virtual machines never say so, and it is the first way there. |
| Let peers say how long they have had the block | That is a say in the time, and a node with no peer yet is left. |
| Have every pool admit by the block's time alone | The payment would spread, so `202` would be true. But the interface admits by the clock, and nodes of `96436352` would drop it. |

What is left needs a halt, a new disk, and a clock that is slow by about the length of the halt. The wallet is told `expired` at the next block, and its order can be signed again.

## Wrong guesses

- We first meant to refuse every date that the wall clock rejects, even once three blocks have overruled it. Such a node would then serve no wallet until an operator came, so it still acknowledges by the blocks' time.
- The API adds to a block's time how long its step has waited, to tell the clock. That sum must not expire anything, so the relay reads the time from the ledger itself.
- `holds_expired` turned every refusal into `queue-full` while the pool held an entry whose time was up. On a chain that is now true for a part of every minute, so only a conflict with such an entry waits.
