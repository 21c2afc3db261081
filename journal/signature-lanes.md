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

Scalars of half the length, found by a lattice, would save half of the doublings. We guessed that finding them would take as long as that saves. [That was wrong](#four-lanes-on-avx2-and-scalars-of-half-the-length).

## How we know that the verdicts are the same

Random damage only shows that a wrong equation fails. So [the tests](../tests/tx/odd_signatures.hpp) sign with keys and commitments that have torsion, a small order or a second encoding, and add the group's order to S.
The equation then holds, and only the other rules can refuse. The fuzz target has had 100,000 batches of those under the sanitizers, with no disagreement.

We then removed seven of the rules, one at a time. The tests missed two: comparing only x, and only y. No signature gave a point that shared just one coordinate with R. Now some do.

The field's arithmetic is compared with big integers, with limbs at their bounds. AMD's Zen 5 has run the first version, and one Xeon today's. Elsewhere a self-test at the start decides.

## Four lanes on AVX2, and scalars of half the length

Without AVX-512 IFMA, signatures were over half of a home node's CPU. A prototype had ported the lanes to AVX2, in place of AVX-512.
Now the folder is compiled twice. Only the words and the products differ: the curve, the tables, the hash and the rules are written once.

These are medians of 160 rounds of 128 signatures, taken in turns on one core of a 2.3 GHz Xeon, in three runs. `tx_bench` times today's rows.

| µs for a signature | AVX2 | AVX-512 |
| --- | --- | --- |
| libsodium | 53.2 to 56.3 | the same |
| The prototype, and the eight lanes as they were | 40.1 to 41.9 | 8.2 to 8.7 |
| Today's code, with the scalars whole | 25.0 to 26.1 | 8.2 to 8.7 |
| Today's code, with plain assignments of numbers (one run) | 31.7 | 7.6 |
| **Today's code** | **20.0 to 20.1** | **7.4 to 7.6** |

- **Half-length scalars** are Pornin's idea. Euclid's algorithm writes k as n/d, and the equation is multiplied by d. That saves 124 doublings, and takes 0.8 µs with Lehmer's shortcut.
  To keep libsodium's verdict, the fraction is modulo 8L and d is odd. Modulo L alone, 344 verdicts on 10,000 odd signatures differed, and with any d 276 did, both kinds of lanes counted. As built, none of a million did.
- **`=` was the largest cost.** g++ copied each number of 320 bytes with `rep movs`, just after storing it. We had looked for the loss in the products, and found it by counting each function's instructions.
- **A digit's sign picks the table's entry**, where it had chosen between limbs in every addition. This was not timed alone.
- **A lone signature goes to libsodium**, since lanes take as long for one as for all.

**The roofline.** A check has about 1,020 squarings of 155 vector instructions with their carries, and 1,310 products of 245. With the sums that is 506,000 for four signatures.
A bare loop of such instructions takes 0.12 ns for each here, which gives 15.2 µs, and 16.7 with the hash and the fraction. So it runs at 83% of that limit.
Nine limbs, or Karatsuba's method, would save at most a tenth by our count. Neither was built.

**Tables for busy keys** were calculated and not built. With 80 KiB of a key's multiples, a check needs no doubling, 96 additions and one decoding, or about 9 µs.
With Zipf's exponent at 0.8 and a million payers, the busiest thousand send a fifth of the payments, and at 0.6 one in 16. So 80 MiB would save 11% or 3%, if lanes could be filled with such keys alone.
The time would also show which keys a node has met, and that includes the payers of its stems.

**ARM** keeps libsodium. NEON has two such lanes in place of four, against a 64-bit multiplier that libsodium already uses, and we have no machine to test it on.
At 55 µs, 100,000 payments a second and their ciphers would fill eight workers, so a node now starts up to 16.
