# A node said `ready` after its disk had failed

**Found by.** The review of `3fb37f5`.

**How it showed.** For the ten seconds before the node stopped, `/readyz` gave `503` while `/v1/status` and the metrics said `ready`.

**Cause.** `Relay::ready` did not ask about the disk. Only `/readyz` did.

**Fix.** It does now, so the node also stops `watching`. That costs nothing.

**Test.** `Admission.ANodeWhoseDiskHasFailedIsNotReady`.
