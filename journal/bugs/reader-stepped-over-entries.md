# A reader of the pool missed entries in silence

**Found by.** Already known at `3fb37f5`.

**How it showed.** A node's clock was ahead, so it hid entries as expired. A reader of `/v1/pool` went past them. They came back when the clock was put right, and the reader never knew.

**Cause.** The node can't show them to that reader later. A request with `after=2` may also come from one that read entry 1 before the clock went wrong, and would get it twice.
Nor can it show them at once, since the clock may be right.

**Mitigation.** The node does know that it is stepping over such an entry, and now says so. The page, or the stream's next entry, has `read_again_after`. That needs no memory of the reader, so it holds through restarts.

**This is no fix, and the bug is still open.** A reader that only resumes from `Last-Event-ID`, as the interface says, still misses them. The known issue was once removed for this hint, and a tester of the store had it restored.

**Tried.** We made a page end before the first such entry. The reader then missed nothing. But it saw no later entry either, even where the clock was right, and six runs of `PoolModel.WhatIsSetAsideLooksExpired…` failed.
After an ordinary restart that would hide new payments for the whole probation of 70 minutes. So it was not kept.

After an ordinary restart the member also appears for entries that have truly expired.

**Test.** `KnownIssue.AReaderIsShownWhat…` is expected to fail. The hint has `PoolPage.SaysWhereToReadAgain…`, and `test_a_reader_is_told_where_it_stepped_over…` on a real node.

**Later.** [Chain time](../three-clocks.md) closed what this page leaves open, and that page says what remains without it.
