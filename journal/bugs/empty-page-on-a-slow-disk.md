# A slow disk told a shop that it was up to date

**Found by.** The review of `3fb37f5`.

## How it showed

The chain dropped the block that had confirmed a sale, while the disk was stalled. The shop asked for newer events, got an empty page, and shipped.

## Cause

A page waited half a second for the disk, and then ended with what it had. An empty page means that the shop is up to date. The reader also asked twice what was synced, so a sync that ended between the two questions gave an empty page too.

## Fix

A page is empty only if the shop's cursor is its key's newest, synced or not, and no change waits to become an event. Otherwise it waits for 2 s, and then the answer is `503 events-pending`. Other keys' syncs don't count, or a flood of payments to one shop would keep the others from an answer.

The cost: a shop must ask again after that `503`, as after any other.

## Test

`test_an_event_does_not_show_before_it_is_on_disk`, which used to expect the empty page, and `test_a_shop_is_up_to_date_though_another_shops_events_wait_for_the_disk`.
