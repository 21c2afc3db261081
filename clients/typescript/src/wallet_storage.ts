// Where a wallet's book is kept, and whose turn it is.
import { BookLost } from "./errors.js";
import { thisMinute } from "./payment.js";

/** What `setItem` has saved must outlast a crash. In a browser, give `localStorage`: the wallet then keeps its book in IndexedDB. */
export interface WalletStorage {
  getItem(name: string): string | null | Promise<string | null>;
  setItem(name: string, text: string): void | Promise<void>;
}

const MOVED = '{"moved":"to IndexedDB"'; // which older clients refuse
const STORE = "books";
const turns = new Map<string, Promise<unknown>>();

/** Waits for its turn, among a browser's tabs too. */
export function inTurn<T>(name: string, work: () => Promise<T>): Promise<T> {
  const { navigator, isSecureContext } = globalThis as { navigator?: Partial<Navigator>; isSecureContext?: boolean };
  const result = (turns.get(name) ?? Promise.resolve()).then(async () => {
    if (navigator?.locks) return await navigator.locks.request(name, work);
    if (isSecureContext === undefined) return await work(); // it is no browser
    throw new RangeError("this page's tabs can't take turns, so they could pay twice. Serve it over HTTPS, to a browser that has Web Locks");
  });
  turns.set(name, result.catch(() => undefined));
  return result;
}

async function inDatabase<T>(mode: IDBTransactionMode, use: (store: IDBObjectStore) => IDBRequest<T>): Promise<T> {
  const database = await new Promise<IDBDatabase>((resolve, reject) => {
    const opening = indexedDB.open("larkspur");
    opening.onupgradeneeded = () => opening.result.createObjectStore(STORE);
    opening.onsuccess = () => resolve(opening.result);
    opening.onerror = () => reject(new Error("cannot open IndexedDB", { cause: opening.error }));
  });
  return await new Promise<T>((resolve, reject) => {
    const transaction = database.transaction(STORE, mode, { durability: "strict" });
    const request = use(transaction.objectStore(STORE));
    transaction.oncomplete = () => resolve(request.result);
    transaction.onabort = () => reject(new Error("IndexedDB has failed", { cause: transaction.error }));
  }).finally(() => database.close());
}

/**
 * A browser writes `localStorage` to its disk seconds late, and its tabs see each other's changes late too.
 * But it may delete IndexedDB when its disk runs short. So a mark stays in `localStorage`, with the minute of the last save.
 */
export function durable(storage: WalletStorage): WalletStorage {
  if (typeof indexedDB === "undefined" || typeof Storage === "undefined" || !(storage instanceof Storage)) return storage;
  const page: Storage = storage;
  const mark = (name: string) => page.setItem(name, `${MOVED},"minute":${thisMinute()}}`);
  const markedAt = (name: string) => /^\{"moved".*"minute":(\d+)/.exec(page.getItem(name) ?? "")?.[1];
  return {
    async getItem(name) {
      const text: unknown = await inDatabase("readonly", (store) => store.get(name));
      if (typeof text !== "string" && !page.getItem(name)?.startsWith(MOVED)) return page.getItem(name);
      if (!markedAt(name)) mark(name);
      if (typeof text === "string") return text;
      throw new BookLost("the browser has deleted this wallet's book of orders, as it may when its disk is short", Number(markedAt(name)));
    },
    async setItem(name, text) {
      await inDatabase("readwrite", (store) => store.put(text, name));
      mark(name);
      (navigator.storage as StorageManager | undefined)?.persist().catch(() => undefined); // it may wait for the user
    },
  };
}
