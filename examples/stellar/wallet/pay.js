// node pay.js HOST:PORT LUMENS
// Signs a payment between two new keys with Stellar's own library, and hands it to the relay at that address.
import { Account, Asset, Keypair, Networks, Operation, TransactionBuilder } from "@stellar/stellar-base";

const [api, amount] = process.argv.slice(2);
const source = Keypair.random();
const payment = new TransactionBuilder(new Account(source.publicKey(), "0"), {
  fee: "100",
  networkPassphrase: Networks.TESTNET,
})
  .addOperation(Operation.payment({ destination: Keypair.random().publicKey(), asset: Asset.native(), amount }))
  .setTimeout(20 * 60) // the relay takes 5 to 60 minutes
  .build();
payment.sign(source);

const answer = await fetch(`http://${api}/v1/transactions`, {
  method: "POST",
  headers: { "Content-Type": "application/octet-stream" },
  body: payment.toEnvelope().toXDR(),
});
console.log("Stellar's hash:", payment.hash().toString("hex"));
console.log("The relay's answer:", answer.status, await answer.text());
process.exitCode = answer.status === 202 ? 0 : 1;
