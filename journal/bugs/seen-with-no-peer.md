# An own payment was `seen` at a node with no peers

**Found by.** A tester of the core.

**How it showed.** A node was cut off. A block listed one of its own payments, and the chain dropped that block. The payment was then `seen`, though no peer had ever held it.

**Cause.** A settled payment leaves the outbox with no witness, since peers don't show what is settled.

**Harm.** The payment is safe in the pool, and the node offers it to every peer after the fork. Only its state is wrong.

**What was tried.** In `f59bd63d`, a node with no peers kept it in the outbox. A tester of the fixes found two faults in that, so it was undone.

- The node looked at each such payment four times a second, with five reads of the disk. With 25,000 of them it used a whole core. With 30,000 it refused wallets, or answered after 2 s.
- Any link let the payment go, even one to a paused peer or a silent stranger. So the bug still showed.

A cure must wait for a peer that holds the payment, and use no timer meanwhile. [One record for each tracked payment](../records.md) is that cure.

**Test.** `Settlement.AnOwnPaymentThatOnlyABlockHasShown…` and `OwnPaymentSetAside.HasNoWitness…`.
