// The page's key, its gateways and its unanswered orders. The first key stays, since one that is overwritten takes its money along.
//
// `localStorage` can be read at once, but reaches the disk seconds late. So IndexedDB has them too.

function inDatabase(name, use) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("web-wallet");
    opening.onupgradeneeded = () => opening.result.createObjectStore("settings");
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction("settings", "readwrite", { durability: "strict" });
      const store = transaction.objectStore("settings");
      const reading = store.get(name);
      reading.onsuccess = () => use(store, reading.result);
      transaction.oncomplete = () => resolve(reading.result);
      transaction.onabort = () => reject(transaction.error);
      opening.result.close();
    };
  });
}

export const quickSettings = () => JSON.parse(localStorage.getItem("settings"));
export const durableSettings = () => inDatabase("settings", () => {});

// Gives those that are on the disk afterwards.
export async function keepFirst(offered) {
  const first = quickSettings() ?? offered;
  const kept = (await inDatabase("settings", (store, found) => found || store.add(first, "settings"))) ?? first;
  if (!quickSettings()) localStorage.setItem("settings", JSON.stringify(kept));
  return quickSettings();
}

// An order is noted before it is paid, and stays so until the page has shown its answer. Then no crash can lose its id.
export const notedOrders = async () => (await inDatabase("orders", () => {})) ?? [];

export function noteOrder(terms, isUnanswered) {
  const others = (orders) => orders.filter(({ order }) => order !== terms.order);
  return inDatabase("orders", (store, orders = []) => store.put([...others(orders), ...(isUnanswered ? [terms] : [])], "orders"));
}
