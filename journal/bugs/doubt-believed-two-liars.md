# Two lying hops held up any payment of a sender whose time was in doubt

**Found by.** A second reading of [the fix](doomed-payment-showed-its-sender.md) that caused it.

**How it showed.** A machine had booted, and had no block yet. Both hops said that they were unable to take a payment with minutes to live. It waited for 20 s, though the sender's peers had told it the time.

**Cause.** Any doubt of the time was taken to fit that answer, however far off the expiry was.

**Fix.** It does not fit if one outbound peer's clock leaves the payment 70 s, and does not put it too far ahead. That is the 10 s, and the minute by which an honest peer's clock may be off.
One peer is enough, as for every other lag, since one honest peer must be enough for the ten seconds.

**Cost.** One peer that lies about the time can have such a sender launch a payment that has expired. It could do the same to a sender that lacks a block, by its height.

**What is left.** Two liars still gain the 20 s if no peer tells the time, since all are older or in doubt too. So they do in a payment's last 70 s.
The sender then sees just what it would from honest hops, had its clock stood still while the machine was off.

**Test.** `Hearing.HopsThatCallALivePaymentExpiredDoNotHoldItUpWhileOnePeer…`, and `APeerWhoseClockIsSecondsSlow…` for the opposite fault. `KnownIssue.TwoHopsThatLieMakeNoPaymentLateWhoseSenderIsInDoubt…` is expected to fail.
In `HopsThatCallALivePaymentExpiredDoNotHoldItUp`, the first hop's lie came before its greeting, and was ignored. Both hops now have fast clocks instead.
