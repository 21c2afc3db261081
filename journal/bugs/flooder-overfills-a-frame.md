# A flooder with large payments stopped the simulator

**Found by.** The review of `3fb37f5`.

## How it showed

A legal scenario with payments of 2,000 bytes and a flooder ended with no result.

## Cause

The flooder repeated 48 payments in one message, whatever their size. A frame holds 64 KiB.

## Fix

It repeats as many as fit 48 KiB. Runs with payments of Larkspur's own sizes are unchanged.

## Test

`Roles.AFlooderRepeatsNoMoreLargePaymentsThanFitAFrame`.
