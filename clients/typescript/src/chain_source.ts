// What a `Feeder` asks of a chain. Hashes, keys and transactions are hex, as in the node's API.

/** `key`, `balance` and `next_nonce`. A chain of your own names the two numbers itself. */
export type ChainAccount = { key: string } & Record<string, string | number | bigint>;

export interface Tip {
  /** 0 while the chain has no block. */
  height: number;
  hash: string;
  /** The height that no fork can drop. */
  final: number;
  /** False while the chain's software is itself catching up; true by default. */
  newest?: boolean;
}

export interface Block {
  height: number;
  hash: string;
  parent: string;
  /** When consensus made it, in seconds since the Unix epoch. */
  time: number;
  transactions?: string[];
  /** The keys of all accounts that it changed. */
  changed?: string[];
  /** Transactions that used their nonces and paid nobody. */
  failed?: string[];
  /** Those who may make the next blocks. */
  makers?: { epoch: number; keys: string[] } | null;
}

type Soon<T> = T | Promise<T>;
type Accounts = Iterable<ChainAccount> | AsyncIterable<ChainAccount>;

/** The chain may grow or fork between any two calls. */
export interface ChainSource {
  /** The end of the best branch. This is called ten times a second. */
  tip(): Soon<Tip>;
  /** The best branch's, or nothing if that is above the tip or has been pruned. */
  block(height: number): Soon<Block | null | undefined>;
  /**
   * One for each key, as it is after that block, with zeros if it does not exist.
   * Nothing if the chain no longer has that state. It need keep only its tip's.
   */
  accounts(blockHash: string, keys: string[]): Soon<Accounts | null | undefined>;
  /** The same for every account, by rising key. They must stay those of that block while they are read. */
  allAccounts(blockHash: string): Soon<Accounts | null | undefined>;
}
