# A new link was offered a payment twice

**Found by.** The outside check of the promises.

**How it showed.** `test_the_promises_hold_with_a_chain` failed with `forwarded-twice`.

**Cause.** [A fix](admitted-attacks.md) made a node offer the payments of a dropped block to links that are younger than those payments. But a new link is also offered the last two seconds of the pool, and those offers were not noted.

**Fix.** They are noted now. It costs nothing.

**Test.** `LesserAttack.WhatANewLinkWasOfferedIsNotOfferedAgainWhenItsBlockIsDropped`.
