# A pool takes a third spend beside a rival that it only shows

**Found by.** `swarm --shops --edges`, in seed 12108312.

**How it showed.** A pool held a spend, and a rival that the payer could not afford. That rival was open only so that peers would be shown it. The pool then took a third spend of the nonce, which the lab's judge counts against it.

**Cause.** A spend that is only shown counts against nothing.

**Tried.** We had the pool defer a spend while it shows a rival of that nonce. That passed the test of this bug, and broke the promise of no silent rival.
The node's neighbours may get the unaffordable spend before the run that it contradicts. They turn it away, and look again only after a block or a minute. The third spend was all that could end the cover beyond them.
A node whose clock is slow would also let a shown spend that has expired elsewhere block the nonce, [as decoys once did](decoys-at-a-slow-node.md). The change was not kept.

**Left open.** It harms no shop. The shown rival is set aside as the third spend comes in, so the pool still has two open. No promise says that a pool refuses a cheat's surplus.

**Test.** `KnownIssue.APoolTakesNoThirdSpend…`. `ShownRival.LetsAThirdSpendThrough…` fails with the change.
