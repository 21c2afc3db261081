# The report

`--html` must make a run understood in a minute, from the run's own data, without changing the run.
[docs/research/simulator.md](../docs/research/simulator.md#the-report) says how to use it.

## Which payments to replay

Whether a payment is interesting is known only after the run. Running again with the chosen ones would double the cost, and recording
all of `black-holes.toml` would take 2.7 GB. So 256 are followed, at 16 bytes a node each, and four are kept. Each but the slowest is the
median of its kind, so that none flatters. A broken promise's own payment is usually not among the 256; `--trace N` adds it.

The first rule, the median of all that meet a black hole, picked stems of 12 and 15 hops. They were a tangle, and had walked for so long that
the embargo fired almost at once. "In the first five hops" picked stems of two, with no walk to see. It is now the third to the sixth.

## What it costs

`black-holes.toml`, 14,000 nodes, 8 threads, once each, on a machine so busy that the same run with `--html` has taken from 264 to 320 CPU-seconds:

| | CPU s | peak MiB | the JSON |
| --- | --- | --- | --- |
| without | 232 | 3,407 | |
| with `--html` | 264 | 3,479 | the same but for `cost` |

The page is 0.96 MB: 0.2 is Chart.js, and most of the rest is when, and from whom, each node got each of the four payments. On that machine, without a
GPU, it loaded in 0.3 to 0.6 s and drew a frame of the replay in 40 to 50 ms. The replay keeps to the clock, and drops frames.

## Drawing

- **Chart.js 3.9, from Debian**, is built into the program, so nothing is vendored. Debian's D3 would have left axes and tooltips to us. The replay is
  drawn by hand on a canvas: it is not a chart.
- **Discs, not a map.** Half of the nodes are in Europe, where a true map would pile up 7,000 dots. Each region is a disc as large as its share. Public nodes
  are in the middle, which shows that they get the fluff first. That put most of a stem's marks on top of each other, so marked nodes are pushed apart.
- **The page judges nothing.** A verdict is the judge's count, and a promise that the run could not test says "not judged", not "kept".
- **Real nodes show no stem.** The testnet's replay could have had one only if nodes logged their stems, which is what they must never do.

A wrong guess: that a fluff which starts soon after the stem passed was ended by the coin. A home node's embargo is exponential with a *cap* of 1 s, and can fire
within 30 ms, as a test that assumed a floor showed. The simulator records which of the two it was.

## The documents' figures

`scripts/results` reads the rows of the tables that it rewrites, and runs what they name. So the documents are the only list of what is measured, and some rows
can be redone while the rest stand: the baselines' rarely change. Results are kept for each build of the lab, since a cache by name alone would quietly serve old figures.
