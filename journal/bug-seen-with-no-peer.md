# An own payment was `seen` at a node with no peers

**Found by.** A tester of the core.

**How it showed.** A node was cut off. A block listed one of its own payments, and the chain dropped that block. The payment was then `seen`, though no peer had ever held it.

**Cause.** A settled payment left the outbox with no witness, since peers don't show what is settled.

**Fix.** A node with no peers keeps it in the outbox. After a fork it is `relaying` again.

**Cost.** It takes room in the outbox until a peer comes, or it expires.

**What is left.** A node that has peers still asks for no witness. It has handed the payment to its first hop, and offers it to every peer after a fork.

**Test.** `Settlement.AnOwnPaymentThatOnlyABlockHasShown…`.
