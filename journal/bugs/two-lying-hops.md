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
