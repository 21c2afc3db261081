// A client for a Larkspur node: sign and send payments, and know when a shop can ship.
export type * from "./answers.js";
export type { Backend, Report, State } from "./backend.js";
export type { Block, ChainAccount, ChainSource, Tip } from "./chain_source.js";
export type { Head } from "./chain_steps.js";
export { BookLost, Forgotten, InDoubt, LarkspurError, NotPaid, Refused, TimedOut } from "./errors.js";
export { type Draft, Feeder, type Running } from "./feeder.js";
export { bump, cancel, feeFor, FeeTooHigh, type Replacing, TooLate } from "./fees.js";
export { Gateways, type Incoming, type Watching } from "./gateways.js";
export { type Best, LarkspurNode, type Expected, type Resuming } from "./node.js";
export { Key, readPayment, type Order, type Payment } from "./payment.js";
export { type PaymentRequest, readRequest, writeRequest } from "./payment_request.js";
export type { NodeOptions } from "./transport.js";
export { type Paying, type Receipt, Wallet, type WalletOptions } from "./wallet.js";
export type { WalletStorage } from "./wallet_storage.js";
export { Watch, type Page, type WatchEvent, type WatchOptions } from "./watch.js";
