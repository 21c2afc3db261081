# 121 addresses could lock everybody out of public nodes

**Found by.** The review of `3fb37f5`.

## How it showed

Strangers hung up one link at a time and took its slot again, urgently. A restarted home node then got a slot at none of the public nodes.

## Cause

A peer that used a token can't be evicted for 10 s. An urgent newcomer was marked so even if it took a free slot, and then no token was spent. So the whole younger half could be exempt all the time.

## Fix

Only a newcomer that spends a token is marked. So at most nine peers are exempt at once.

The cost: an urgent newcomer that found a free slot can lose it at once, like any other young peer.

## Test

`Discovery.StrangersThatTakeFreeSlotsUrgentlyAreNotSafeFromEviction`.
