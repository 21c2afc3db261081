# Wrong answers for payments that have no record

[The store's model](../store-model.md) found four, with two causes.

**The lack of a fate passed for proof.** The pool called an entry `expired` if it knew of no block for it. But a restart or a fork can lose that knowledge.
It now says nothing of an expired entry whose fate a fork has undone, or whose nonce a start finds spent.

**A hidden entry passed for one that was gone.** So a snapshot that listed it again confirmed it afresh, at the wrong height. And an own record could go while the relay still held its payment.

## What failed

- **Doubting all that an earlier run had deleted.** That is simpler, but users are promised `expired` after a restart too.
- **Deleting own records by the agreed minute alone.** That minute can go back at a restart. A record that had been given up then came back, with a settlement that a fork had missed: 6 of about 20,000 seeds.
  Giving up writes nothing, so a record whose file only a neighbour keeps is now judged afresh.
