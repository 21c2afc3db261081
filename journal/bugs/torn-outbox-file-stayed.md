# An outbox file whose first write was torn stayed for ever

**Found by.** The store's model, in seed 200000041.

**How it showed.** A power cut tore the first write to a new file of the outbox. No wallet paid afterwards, and 30 hours later that file was still there, beside the one with the notes.

**Cause.** A file goes only once its middle lies before the end of what is synced. The middle of an empty last file is that end.

**Fix.** That counts as synced too.

**Cost.** None.

**Test.** `StoreModelSwarm.SoIsEveryAnswerOnAShortDisk…` plays that seed.
