"""A shop's line has a round trip of 0.64 s, as by satellite, and loses 2% of its packets. The control loses none.

The oldest sale is covered throughout. Its count should be over 10,000 for nearly all of the last 40 s.
"""

import asyncio
import os

from home_line import CONTROL, Stage, main


async def test():
    stage = Stage(delay=0.31, loss=0 if CONTROL else float(os.environ.get("LOSS", 0.02)))
    await stage.start()
    load = asyncio.create_task(stage.load(stage.hub, 400, 60))
    await asyncio.sleep(20)
    counts = []
    while not load.done():
        answer = await stage.home.get(f"/v1/transactions/{next(iter(stage.acknowledged))}")
        assert answer["covered"]
        counts.append(answer["covered_for_ms"])
        await asyncio.sleep(0.5)
    safe = sum(count >= 10_000 for count in counts)
    sentence = (await stage.late_at(stage.home))[1]
    return safe < len(counts) / 2, f"safe in {safe} of {len(counts)} answers, at most {max(counts)} ms; {sentence}"


main(test)
