# An own payment was forgotten up to a minute early

**Found by.** [A recorded day](../outside-checks/a-second-day.md) at `96436352`.

**How it showed.** Between 70 and 71 minutes after its `202`, a repeat of an expired payment got `422`, and a lookup `404`. The promise is 71 minutes.

**Cause.** The time was counted from the start of the payment's file, which takes payments for a minute. The store's model demanded only 70.

**Fix.** It is counted from the file's last item. For a file of an earlier run, that is the end of its minute, or of that run.

**Cost.** The outbox's files stay up to a minute longer.

**Test.** `Safekeeping.APaymentThatCameLateInItsFile…`. The model now demands 71 minutes.
