# An honest payment was taken for one that had expired

**Found by.** Already known at `3fb37f5`.

**How it showed.** By arithmetic, one honest payment in 12,000 to 90,000 was not covered for up to 2 minutes.

**Cause.** An expired spend still counts as a rival for 2 minutes. The pool remembered it by 32 bits, which another payer's spend could share.

**Fix.** The tag has 64 bits. That costs 4 bytes of memory for each entry of the pool, and for each that has lately expired. Nothing changes on disk.

**Test.** `LastExpired.TakesNoSpendForAnother` in tests/store/pool_model_test.cpp.
