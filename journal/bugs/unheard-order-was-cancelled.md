# A cancellation ended the doubt about an unheard order

**Found by.** An outside check of the last cures at `b652f526`.

**How it showed.** A program with no order id was killed as `pay` returned. Its payment was cancelled, a fork confirmed it after all, and the retry paid again.

**Cause.** A cancelled order is not listed as unfinished, and the rule for cancelled ones took only those that no call had finished.

**Fix.** In both clients, that rule takes an order that may be unheard too.

**Test.** Seed 70016 of the wallets' model.
