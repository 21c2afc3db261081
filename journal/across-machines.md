# A national load across machines

## The questions

Each was written before its run. One machine can't delay the kernel's TCP at these rates, or cut its own power. Twenty machines with one node each are the fewest of which a tenth is both a public and a home node.

1. Do real nodes now carry 10,000 payments a second for minutes, on a country's delays and some loss, while two machines lose power in silence? `96436352` did not.
2. What happens in a step to 30,000 a second?
3. Does that hold for half an hour, with 20 million accounts, makers, shops and three power cuts? Do memory and disk level off?
