# After a flood, a gateway showed which payments were its own

**Found by.** [A second try at the gateway](../gateway.md).

**How it showed.** A block set a payment aside, and a flood followed. Only the sender still had it, and anybody could ask. A stranger's copy could also turn its record into a guest's.

**Cause.** The pool spared own payments when it dropped what was set aside.

**Fix.** A gateway's pool drops them like any other, and the outbox takes them back.

**Cost.** While 32,768 guests' payments are stuck, a dropped one waits on the disk.

**Test.** `test_a_flood_drops_an_own_payment_like_any_other…` and `GuestsOnDisk.AnOwnPaymentStaysOneThough…`.
