# A cheap catch-up between pools that hardly differ

## The problem

A whole tally read most of the pool's log, settled entries included, at both ends of every new link and after every reorganisation.
