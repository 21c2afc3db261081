// The page's key and gateways. The first that are saved stay, since a key that is overwritten takes its money along.
//
// `localStorage` can be read at once, but reaches the disk seconds late. So IndexedDB has them too.

function inDatabase(use) {
  return new Promise((resolve, reject) => {
    const opening = indexedDB.open("web-wallet");
    opening.onupgradeneeded = () => opening.result.createObjectStore("settings");
    opening.onerror = () => reject(opening.error);
    opening.onsuccess = () => {
      const transaction = opening.result.transaction("settings", "readwrite", { durability: "strict" });
      const store = transaction.objectStore("settings");
      const reading = store.get("settings");
      reading.onsuccess = () => use(store, reading.result);
      transaction.oncomplete = () => resolve(reading.result);
      transaction.onabort = () => reject(transaction.error);
      opening.result.close();
    };
  });
}

export const quickSettings = () => JSON.parse(localStorage.getItem("settings"));
export const durableSettings = () => inDatabase(() => {});

// Gives those that are on the disk afterwards.
export async function keepFirst(offered) {
  const first = quickSettings() ?? offered;
  const kept = (await inDatabase((store, found) => found || store.add(first, "settings"))) ?? first;
  if (!quickSettings()) localStorage.setItem("settings", JSON.stringify(kept));
  return quickSettings();
}
