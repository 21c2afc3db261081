# A public sender gave up before its second hop did

**Found by.** Not recorded.

**How it showed.** A public sender's first hop was a black hole. Its second was honest, but that one's next hop swallowed the stem.
The sender launched the payment itself after 1 s, which names it. The honest hop would have launched it after 1.45 s.

**Cause.** A relay waits half a second more if the launch is over two links away. [The longer stem](restarts-name-senders.md) made that true of a public sender's hops.
The sender's wait did not grow to match. [Its patience](impatient-public-sender.md) hid that, but only counts from the first attempt.

**First try.** We made a public sender wait that half second too, for a hop that is still connected. That cured it.
But a sender that had just restarted was then 0.3 s late at one node, in one of the sixty runs of `SwarmFindingWithOtherDice` on scenario 52758. So it was not kept.

A second look showed that the longer wait is not what makes that run late. The late payments are launched at their deadline, with the change or without it, and a partition begins 0.4 s later.
That is the known issue of hostile first hops and mass failures, which the change only meets by chance. On 300 further seeds of that scenario, both versions had one late payment, and the same one.

**Fix.** The stem got shorter instead. A public sender's second attempt crosses three links, and not four. Its hop then waits 0.65 s and the sender 0.9 s, so nothing takes longer than before.
A hop that stands in for a proven one keeps its long stem, since the sender is patient with it. The estimator `restarts` was taught the rule.
The node also shortens later attempts, and a first one that avoids a clogged hop. A review found that the estimator knew only of a second attempt by a new hop. It now allows a short stem by any hop that is no stand-in. In `own-restarts` it then names 23.6% of the senders, and not 23.1%.

**Cost.** Each such payment is launched a link nearer to its sender.

**Test.** `OwnPayments.APublicSenderOutlastsTheEmbargoOfItsSecondHop`.
