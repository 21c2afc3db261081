# A node said `ready` as soon as a block made room

**Found by.** The outside check of the promises.

**How it showed.** In `tests/soak/soak.py full 9401`, full pools got a block that made room. For up to a second, six nodes said `ready` while they lacked what most peers had held for half a minute.

**Cause.** A full node asks for a whole round, to find what it had no room for. That round can be put off, as after a reorganisation. An ordinary round then went first. It covers only new entries, yet it counted as catching up.

**Fix.** After a lack of room, only a whole round makes a node level with a peer. So `ready` can come two seconds later, or longer if that peer's budget is low.

**Test.** `Ready.DoesNotComeWithRoomWhileWhatFoundNoRoomIsStillMissing`.
