# Two lying hops held up the payment of a sender that lacked a block

**Found by.** The work on [declined stems](silence-taken-for-a-black-hole.md), which caused it.

**How it showed.** A sender's block was late. Both hops swallowed its payment, and said that they held it or that their ledgers refused it. It waited for the block, for up to 20 s.

**Cause.** The sender believed that any block which it lacked might have settled the payment. But a node that keeps up hears of every payment, settled or not. Only a catch-up leaves settled ones out.

**Fix.** Two hops are believed only if the sender's own knowledge bears them out. It is catching up, or was when that block came, or it holds a rival of a refused payment. Otherwise a spare is asked in time.

**Cost.** A payment may be dead by a rival that went straight to a block's maker. If that block is over 4 s late, a spare now sees the payment.

**What is left.** In those three cases two liars still gain the length of the lag, up to 20 s. Three liars gain all of it.
There the sender sees the very same from honest hops, for a repeat or for a bump that came too late. Only another node can tell it more, and asking about the payment shows that node whose it is.
So either liars gain there, or honest lags bring on a third hop. We chose the first, since it takes both hops and a lag of over 6 s at once.
Peers could list what their newest blocks settled, to every node that lags. That would cover the late block but not the catch-up, and was not built.

**Test.** `Hearing.TwoHopsThatLieMakeNoPaymentLateWhoseSenderOnlyLacksABlock`. `…WhoseSenderIsCatchingUp` is expected to fail.
`ASenderWhoseBlockIsLateShowsWhatThatHasSettled…` hid a payment from a sender that kept up, which no honest pool does. Its sender now restarts, and the bump has a test of its own.

## A sender with no room, or too thin a line

An outside check of the stems at `94baf550` found that such a sender counts as catching up for as long as that lasts. `96436352` has it too. These are real nodes, whose payments take at most 6.5 s without the fault.

| the hops | the sender | the payment takes |
| --- | --- | --- |
| One says that it holds the payment, and one is silent | Its disk stays short, or its line is too thin | 25 to 28 s |
| Both say so | Its disk is short, but for one second | 39 s, in one run |
| Both hang up, or fall mute | Its disk is short | 13 to 17 s, not traced |

No cure was tried, for want of time. `OneLiarAndOneBlackHoleMakeNoPaymentLate…` is expected to fail. The last row has no test.
