# One payment under a fast clock blocked a light wallet

**Found by.** An outside check of the clients at `1e7d734a`.

**How it showed.** A clock was a day fast for one call. Once it was right, the wallet could neither pay nor cancel.

**Cause.** Gateways refused the date, no refusal is believed, and the cancellation copied that date.

**Fix.** A gateway's `/v1/fees` gives its `minute`. The wallet signs nothing that two gateways' time would refuse. A replacement copies no date that is out of range, so `cancel` frees a payment that was signed all the same.

**Cost.** One more member.

**Test.** `test_a_payment_under_a_fast_clock…`.
