# A huge height made a node loop for ever

**Found by.** A tester of the store, on a real node.

**How it showed.** A block at height 2⁶² replaced a sale. The node then looped, and grew by 450 MiB a second. It takes the chain's token.

**Cause.** The events use the top two bits of a height as marks, but the API took any 64 bits.

**Fix.** The API answers `400` from 2⁶² up, and the ledger refuses such a block too. A chain of a million blocks a second would get there in 146,000 years.

**Test.** `BlockJson.AHeightHasAtMost62Bits` and `Branches.AHeightOfOver62BitsIsRefused`.
