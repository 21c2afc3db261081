# A fork made a restart report gaps for payments that the node had

**Found by.** An outside check of the store at `a106f72f`.

**How it showed.** Payments came after their block, a later block was dropped, and the node restarted after their expiry. Every shop got `missed-payments` for them.

**Cause.** A latecomer is noted under the tip's height, and the note went with the tip. During a rollback none was written.

**Fix.** A rollback writes again the notes whose blocks stay, and one is written during a rollback if its block stays. A crash within the rollback's few syncs still loses them, which can cost a needless gap and never hides one.

**Cost.** One more sync in such a fork.

**Test.** `MissedAfterARestart.AreNotThoseThatCameLateWhileADroppedBlockWasTheTipOrWasBeingDropped`.
