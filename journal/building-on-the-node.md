# Building on the node: the dev chain, batches and clients

A new user could start a node and pay, but nothing ever confirmed, so a shop could not be tried. Each example also had its own HTTP code,
and its own rule for when to ship.

## The dev chain has its own block maker

`StandInChain` knows each payment from the scenario's plan, and the judge depends on that. It can't confirm a stranger's payment.
`BlockMaker` does only that. `LiveChain` runs it beside real nodes.

`dev` starts its four nodes directly, with no emulated links. They were all `watching` 0.2 to 0.3 s after the start, in ten runs.
With a block every 2 s, a payment is confirmed long before it has been covered for 10 s. `--confirm-after` exists so that a shop can try that path too.

## A batch is sliced by time

A batch of 1,000 takes about 0.1 s, too long to hold the event loop. To see overload, twenty batches were sent at the same moment,
which is about three times what a node can take in a second.

| slice in each turn of the loop | slowest answer, at the client |
| --- | --- |
| 64 transactions | 1.24 s |
| 5 ms | 1.02 s |

The guess that a refusal costs next to nothing was wrong while slices were counted. Each slice waited for a whole turn of a busy loop, even when it only refused.

## The clients

- **One set of tests holds both**, through a small driver in each language, so they can't drift apart.
- **`wait_until_safe` demands the payee and the amount.** With the id alone, a customer could name somebody else's payment.
- **They don't choose nonces.** That needs storage that survives a crash, which belongs to the application.
- **The shop example lost its own timer.** The node's `covered_for_ms` replaces it, so the shop no longer ships an unconfirmed payment on an open ledger.
- **Saving the cursor is not enough to survive a restart.** A shop that did only that, and waited from each `seen`, lost the sale that it was waiting on when it was killed.
  So docs/shops.md lists the rules, and JavaScript has a whole shop of its own.

## The image

An image is one tar of files and three JSON documents, so a script writes it, and no container engine is needed. The tests read it with `skopeo`,
unpack it with `umoci`, and run its entry point in a `chroot`. It has not been run under Docker itself.
