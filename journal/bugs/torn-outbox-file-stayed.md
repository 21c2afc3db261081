# An outbox file whose first write was torn stayed for ever

**Found by.** The store's model, in seed 200000041.

**How it showed.** A power cut tore the first write to a new file of the outbox. No wallet paid afterwards, and 30 hours later that file was still there, beside the one with the notes.

**Cause.** The open file goes only once the notes have moved on, and they moved only if it held payments.

**Fix.** They also move if the open file is over and does not hold them.

**Cost.** None.

**Test.** `StoreModelSwarm.SoIsEveryAnswerOnAShortDisk…` plays that seed.
