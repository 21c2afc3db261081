# A quiet stream was never told of a sale that the clock had hidden

**Found by.** A tester of the store, on real nodes.

**How it showed.** A fast clock hid a sale, and a stream with `payee=` stepped over it. The clock was put right. The stream showed neither the sale nor `read_again_after`.

**Cause.** [That hint](reader-stepped-over-entries.md) rides on the stream's next entry, and there was none.

**Fix.** Such a stream has shown nothing later than the hidden entry. So when entries come back, it steps back and shows them, in order and once. It costs nothing.

**What is left.** A stream that has shown a later entry has given the hint with it, and does not step back. That would break the order of `seq`.
A reader that resumes from the last `seq` it saw would then get the later entries twice.
The hint can also ride on an earlier entry of the same page. That stream does not step back either, so its reader must heed the hint. This is part of the known issue `AReaderIsShownWhat…`.

**Test.** `test_a_stream_that_has_shown_nothing_since…`.

**Later.** [Chain time](../three-clocks.md) closed what this page leaves open, and that page says what remains without it.
