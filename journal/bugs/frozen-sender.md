# A frozen sender tried again too soon, or never

**Found by.** Not recorded.

**How it showed.** A sender was frozen for 3 s just after it had sent a stem. On waking it at once gave the payment to a second first hop, which may be a spy. Another sender was frozen every 2 s, and its first hop offered the payment back. It held the payment for as long as that went on.

**Cause.** The wait for the hop ran out during the freeze, before the node had read what came meanwhile. And every freeze started the deadline again.

**Fix.** A payment's first freeze starts its deadline again, and gives it 0.75 s to come back. Later ones do neither. The cost is that a swallowed payment goes to its second hop that much later.

**Test.** `SendersDeadline.ASenderThatWasFrozenReadsWhatCameMeanwhileBeforeItTriesAnotherHop` and `SendersDeadline.FreezesOneAfterAnotherCannotPutOffTheLaunch`.
