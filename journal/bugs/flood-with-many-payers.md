# A flood with a payer for each stem cut others' stems short

**Found by.** A check of [the fix for floods of stems](stem-flood.md).

**How it showed.** A stranger with 800 funded accounts filled nearly all of a relay's links. An honest stem was then launched there at once.

**Cause.** Among payers with equally much under embargo, the newcomer gave way.

**Fix.** The oldest gives way, and a payer's only stem is always held and passed on. An old stem has had most of its time to come back.

**Cost.** Such a flood's stems cross one more link before they are launched. A stranger who sends a link's whole 128 KiB again before the fluff returns still makes the relay launch too.

**Test.** `Embargo.AFloodOnEveryLinkWithSomeHundredPayers…`.
