# A table of quiet places that is blind to addresses

## The problem

A public node admits every quiet link, so a full table must evict. It first shared its places evenly among network groups.
Spies who counted their surviving links [found 89% of the senders' groups](attacks-on-quiet-links.md#the-table-of-places-shows-who-holds-one) with 1,000 dials, and made no wrong guess.

Any rule that is fair among groups has that flaw: what one member of a group gets depends on the others.

## Options

Only those with figures were run.

| option | what is wrong with it |
| --- | --- |
| Add a lasting secret to each group's count | Spies still accuse 98% of the right groups, against 73% of the others. |
| A fixed quota for each group | Spies count how many of theirs fit. They can also fill a sender's quota at every honest node, which steers it to spies. |
| Each newcomer takes a random place, held or not | It hides who holds a place. But a spy that holds nearly all sees every arrival, and so each restart of a sender. |
| So many places that none is evicted | Each link has a budget, buffers and a turn at the processor. Thousands would crowd out the 128 peers. |
| Protect places by their time with a link | A sender's age stands still while it is down. A spy whose link is just younger overtakes it, and can see that. |
| **The newest places go, down to a secret level** | Chosen. Spies who came first can evict a sender from any addresses. |

## What it gains

No address takes part in an eviction. `QuietPlaces.SpiesLoseTheSameLinksWhereverTheSendersLive` moves 20 senders out of the spies' groups, and the spies lose the very same links in 3,000 dials.
Half of the table is safe from any flood, where a quarter was. The two sorts are gone.

## What it costs

Twenty senders that came during such a flood lost their links 15 times each. Before, that was none if the spies had 48 groups, and 24 to 41 times for most senders if they had more.
So a loss has to be cheap. The sender dials the same hop again, and a new payment waits half a second for that before it takes the stand-in.
[So does one that was on the link just then](bugs/evicted-with-a-payment.md). A flood that outlasts that wait still brings a busy key to its second hop, as a restart does.
Nothing was built against the eviction itself. A table that admits everybody and is blind to addresses can't tell a new sender from the flood. The one that spared it, by groups, is the one that leaked.

## An eviction is no absence

A link that ended within 10 s used to count as its hop's absence. So evictions did the work of a knock-out. These are unit tests, with an eviction every second.

| the link is to | before | now |
| --- | --- | --- |
| two used hops, for two hours | Up in 17% of the seconds, since redials slowed to one in 8 s. Both were given up after an hour. | Up in all, and kept. |
| a reserve, for ten minutes | Eight evictions drew another. A spy's reserve evicts nobody, so the draws would end there. | The same one. |

A hop or reserve is now there if it says hello, which it does only after admitting the link. The cost is that a hostile one can greet and hang up, and so be dialled twice a second for good.

## What is left

- A spy at the sender's own address, as behind one carrier's NAT, can count how many of that machine's 16 places are free.
- The moment of a batch depends on how many places there are. A restart changes that number only if the sender's place is evicted while it is down. By our estimate it then takes 4,000 dials to see the difference once.
