// Reads a JSON list of orders, and prints a list of {id, hex}. Stellar's own library builds, signs and hashes each.
const { Account, Asset, Keypair, Memo, MuxedAccount, Networks, Operation, TransactionBuilder } = require("@stellar/stellar-base");

const keys = new Map();
function key(seed) {
  if (!keys.has(seed)) keys.set(seed, Keypair.fromRawEd25519Seed(Buffer.from(seed, "hex")));
  return keys.get(seed);
}

function account(seed, sequence, muxed) {
  const plain = new Account(key(seed).publicKey(), String(sequence));
  return muxed ? new MuxedAccount(plain, "7") : plain;
}

function sign(order) {
  const networkPassphrase = Networks[order.network ?? "TESTNET"];
  const builder = new TransactionBuilder(account(order.source, BigInt(order.sequence) - 1n, order.muxed), {
    fee: String(order.fee ?? 100),
    networkPassphrase,
    timebounds: { minTime: order.min_time ?? 0, maxTime: order.max_time },
    memo: order.memo && new Memo(...order.memo),
  });
  const payment = Operation.payment({
    destination: account(order.destination, 0, order.muxed).accountId(),
    asset: order.asset ? new Asset(order.asset, key(order.source).publicKey()) : Asset.native(),
    amount: order.amount ?? "1",
  });
  for (let count = 0; count < (order.operations ?? 1); count++) builder.addOperation(payment);
  const transaction = builder.build();
  transaction.sign(...(order.signers ?? [order.source]).map(key));
  return { id: transaction.hash().toString("hex"), hex: transaction.toEnvelope().toXDR("hex") };
}

console.log(JSON.stringify(JSON.parse(require("fs").readFileSync(0, "utf8")).map(sign)));
