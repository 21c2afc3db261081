# The report

`--html` must make a run understood in a minute, from real data, without changing the run.
