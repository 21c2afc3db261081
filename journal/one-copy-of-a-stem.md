# A relay passes on one copy of a stem

## The question

No node may forward a duplicate. But a relay [passed on two copies of a stem](bugs/replay-on-the-stem.md), so that a replay would not show whether it held that stem already.

## The answer

The second copy hid nothing, and is gone.

- **Two replays showed what one would.** A relay that held the stem passed on one of them, and a bystander both. The lab's spies are told every relay's name under `traces`, so no figure rested on it.
- **The sender is hidden by another rule.** Its own copy is not counted, so a replay through it fares as through a bystander. That holds with any limit, and the test for it still passes.
- **It rescued no payment.** It went by the link that had carried the first. If that hop has restarted, its link is a new one, and gets a copy.

With quiet links a stem has one relay before its launcher, and a spy that launches it knows that relay anyway.

## A copy with fewer hops

For a while that was still passed on again. [It no longer is](bugs/stem-passed-on-twice.md). None is passed on once the payment is in the pool.
