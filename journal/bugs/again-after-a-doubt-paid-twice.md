# A program that answered each doubt with `again` paid twice

**Found by.** An outside check of the clients at `54622ff0`.

**How it showed.** A program for `a106f72f` called `pay` with `again` whenever a plain call raised `InDoubt`. After a lost answer, its late retry made a second order. So did a start-up loop that passed `unfinished()` back with `again`.

**Cause.** [An earlier fix](again-was-ignored.md) had `again` make a new order beside any unfinished one.

**Fix.** It is refused beside one, unless `again` made that too. An order that the `Wallet` has listed is resumed.
The first fix allowed it if the first payment was known to be out. An outside check at `96436352` then ran `pay --wait || pay --wait --fee 400 --again`, and paid twice.
`a106f72f` resumed the order there, and so lost a second order that was meant. The wallet gets the same two calls in both cases, so each guess is wrong for one of them. It now makes none, and names the payment to finish.

**Cost.** A second equal order without an id must wait until the first is finished. A retry that adds `again` fails, and the same call without it succeeds.

**Test.** `test_again_may_be_a_retry…`, `test_again_makes_no_second_order…` and `test_again_resumes_an_order…`. Half of the model's retries without an id add `again`, and each such call is judged both as a retry and as a second order.

## No answer suits both callers

The refusal goes against two promises. `pay` "raises `InDoubt` unless `again` is set", and `wallet pay` refuses another fee "unless it has `--again`". So the question was taken up once more, with two scripts:

| script | what it means | the words of `a106f72f` that it follows | payments owed |
| --- | --- | --- | --- |
| `pay --wait \|\| pay --wait --fee 400 --again` | Hurry the same order. | "A command with the same payee, amount and memo sends the unfinished payment again, and makes no new one." | 1 |
| `pay --wait; pay --wait --fee 400 --again` | Pay a second order too. | "`--again` says that you mean to pay twice." | 2 |

In both, the first command prints its payment's id and is stopped while it waits. That payment is confirmed, so neither has cause to call again. The wallet has the same file, arguments and answers in both, and so must do the same.

| the second call | the first script | the second script |
| --- | --- | --- |
| Makes a new payment | Pays twice | Right |
| Returns the first payment, as at `a106f72f` | Right | Is told that its second order is paid, which it never is |
| Fails | Pays once, and is told why | The same, and can finish the first order and then repeat the call |

So no wallet keeps both sentences. Only the refusal loses no money and says nothing false. The clients have the same pair, with a lost answer for the stop.
Their `unfinished()` does not help. If `again` took over the first payment and the list then offered the plain order anew, the first program would pay twice at its next start.

`test_again_is_not_refused…` is expected to fail. An id ends the doubt.
