// What a node answers, under the API's own names. Its /openapi.json describes every field.

export interface Status {
  ready: boolean;
  /** Whether the node would hear of a double spend. */
  watching: boolean;
  /** It holds all that half of its peers held this long ago. Up to 3,000 is normal. Older nodes don't say. */
  behind_ms?: number;
  /** It can't take payments in as fast as they are made, and so is not `watching`. Older nodes don't say. */
  line_too_thin?: boolean;
  /** How many confirmed payments it lacks, and is still fetching. */
  missed_payments: number;
  network: string;
  /** For each byte. */
  min_fee: number;
  /** The time by which it judges an expiry. Older nodes don't say. */
  minute?: number;
  peers: { outbound: number; inbound: number };
  pool: { transactions: number; bytes: number };
  /** If `current` is false, the node may lack a fork that undid what it calls confirmed. */
  chain: { ledger: "open" | "chain"; height: number; current?: boolean };
  /** Only on a node that sends its payments through a proxy. It refuses them while that is not `up`. */
  send_proxy?: { up: boolean; problem?: string; waiting: number; recipients: number };
}

export interface Account {
  key: string;
  /** These two are as of the newest block. */
  balance: bigint;
  next_nonce: bigint;
  /** These two count its unsettled payments too. Older nodes don't say. */
  available: bigint;
  pending_nonce: bigint;
  height: number;
  /** On a node that follows a chain. Only if it is true does `next_nonce` show that a nonce is unspent. */
  watching?: boolean;
  /** Whether it has the chain's newest block, with or without peers. Gateways and older nodes don't say. */
  current?: boolean;
  /** Names the node until it restarts. Gateways and older nodes don't say. */
  run?: string;
  /** The gateway whose word it is, if it comes from one. */
  reported_by?: string[];
}

/** A payment's fields. The amount, fee and nonce are in decimal. */
export interface Terms {
  payer: string;
  payee: string;
  amount: string;
  fee: string;
  nonce: string;
  expiry: number;
  hex: string;
}

/** It has the payment's fields while the node has its bytes. */
export interface Transaction extends Partial<Terms> {
  id: string;
  state: "relaying" | "seen" | "confirmed" | "replaced" | "expired";
  /** It has expired, and the node can't say whether a block took it. */
  outcome?: "unknown";
  /** Of one that is confirmed or replaced: no fork can change that. Older nodes don't say. */
  final?: boolean;
  /** Of the block that confirmed it. */
  height?: number;
  conflicts: string[];
  /** Every maker of blocks has signed that its next block has this payment. */
  pledged?: boolean;
  /** Why an open payment is not pledged. */
  waiting_for?: string;
  covered?: boolean;
  covered_for_ms?: number;
  /** False if it is confirmed or replaced by a ledger that may lack a fork. */
  current?: boolean;
}

/** A newer node may send other types too. Ignore those. */
export type ShopEvent = { cursor: string; seq?: number; at_ms?: number } & (
  | { type: "start" }
  | ({ type: "seen"; id: string } & Terms)
  | { type: "pledged" | "covered" | "safe" | "uncovered" | "replaced" | "expired" | "unknown" | "unsettled"; id: string }
  | { type: "conflict"; id: string; conflicts: string[] }
  | { type: "confirmed"; id: string; height: number; hash?: string }
  | { type: "gap"; reason: string; height?: number; count?: number; ids?: string[]; awaited?: boolean }
);

/** `current` says that the copy has caught up with the pool. */
export type PoolChange = { cursor: string } & (
  | ({ type: "added" | "reopened"; id: string } & Terms)
  | { type: "removed"; id: string; reason: "confirmed" | "replaced" | "set-aside" | "expired" }
  | { type: "reset" | "current" }
);

export interface Problem {
  status: number;
  code: string;
  detail: string;
  field?: string;
  min_fee?: number;
  /** Of the ledger, if the refusal rests on that. */
  height?: number;
  /** Of the node that refused a payment. */
  run?: string;
  outcome?: "unknown";
}

/** All are for each byte. */
export interface Fees {
  min_fee: number;
  /** It should get a payment into one of the next three blocks. */
  suggested: number;
  /** The bytes that wait at each fee, the highest first. */
  histogram: { fee_per_byte: number; bytes: number }[];
}

/** In a watch, each event about a payment has its `payee`. */
export type WatchEvent = ShopEvent & ({ type: "start" | "gap" } | { payee: string });
