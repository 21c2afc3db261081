# Signatures in lanes

## The problem

libsodium takes 44 to 49 µs for a signature, and every node checks every payment. So 30,000 a second need one and a half cores, and 100,000 nearly five.

## The options

[The study of capacity](study-capacity.md) timed all but the last row, on an EPYC with AVX-512.

| option | µs | why not |
| --- | --- | --- |
| OpenSSL, or AWS-LC | 75, or 29 | Too small a gain. |
| One equation for a whole batch | not tried | It must multiply by the cofactor, or be wrong by chance. Either way nodes would disagree on a signature with torsion, and drop each other. |
| Tables for busy keys | 8.7 at best | Slower, and the time would show whether a node has met a key. |
| Firedancer's eight lanes | 4.1 | No distribution packages it. |
| The study's prototype | 6.0 | Not written to be read, and it needs 32 signatures at a time. |
| **Our own eight lanes** | **3.8** | Chosen. That is the best of 1,000 rounds on a busy machine, where `tx_bench`'s mean was 4.5. |

## What differs from the prototype

These were built together, so each gain is an estimate from the study's microbenchmarks.

- **R is decoded, where libsodium encodes the result.** Encoding needs an inversion, which the prototype shared among 32 signatures. Decoding costs as much, but runs beside the key's, and fills the time in which each squaring waits for the last. So a batch is eight, and even a lone signature takes 34 µs, which is less than libsodium's.
- **SHA-512 runs in the lanes too.** libsodium's took 0.7 µs of each signature.
- **Multiples of the base point are loaded and transposed**, and not gathered.
- **A product's high halves are summed first**, and the low halves are added onto them. That saves nine additions of about 90 instructions.

## The roofline

A check has about 1,510 squarings, of 30 IFMA instructions, and 1,640 multiplications, of 50. That is 127,000 for eight signatures, and as many again of carries, sums and choices.
They take 30 µs, or 0.24 ns for each IFMA instruction. A Zen 5 core starts two in a cycle, which at 3.5 GHz would be 0.14 ns, or 2.3 µs a signature. So it runs at about 60% of that limit.

Scalars of half the length, found by a lattice, would save half of the doublings. Finding them takes about as long as that saves, by our estimate, so it was not built.

## How we know that the verdicts are the same

Random damage only shows that a wrong equation fails. So [the tests](../tests/tx/odd_signatures.hpp) sign with keys and commitments that have torsion, a small order or a second encoding, and add the group's order to S.
The equation then holds, and only the other rules can refuse. The fuzz target has had 100,000 batches of those under the sanitizers, with no disagreement.

We then removed seven of the rules, one at a time. The tests missed two: comparing only x, and only y. No signature gave a point that shared just one coordinate with R. Now some do.

The field's arithmetic is compared with big integers, with limbs at their bounds. Only AMD's Zen 5 has run any of this. Elsewhere a self-test at the start decides.
