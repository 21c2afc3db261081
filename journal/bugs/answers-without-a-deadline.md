# A request or a round could stay open for the life of its link

**Found by.** The review of `3fb37f5`.

**How it showed.** Two bugs each lost one answer: [a lane that was never woken](lane-never-woken.md), and [a message that was thrown away](one-drop-lost-anothers-answer.md). The link then stayed up, and was useless for good.
A hostile peer could also keep its slot, and a round's memory, by sending only keep-alives.

**Cause.** Nothing but an answer ended a request or a round.

**Fix.** A peer that has sent nothing of an answer for two minutes loses its link, and is not banned. Answers carry no numbers, so one can't be given up while the link lasts.
The time is long because an honest peer may wait half a minute for the asker's budget. So this is a last resort, and no promise relies on it.
A peer that keeps sending pages can still keep one round going. That holds up no other peer, and its memory is bounded.

**Test.** `HostilePeer.ThatStaysAliveAndNeverAnswersLosesItsLinkWithoutBlame`, and `SlowPeer.KeepsItsLinkForAsLongAsItsAnswerKeepsComing` for the other side.
