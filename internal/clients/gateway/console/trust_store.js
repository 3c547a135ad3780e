// The trusted operators are in this browser's storage. Each has its own key, so that
// tabs that change different operators cannot overwrite each other.
import { networkId, operatorNames } from "./names.js";

function getListKey() {
  return `tessera.trusted.${networkId}`;
}

export function loadTrustedLedgers() {
  /** An earlier release stored one list. It applies to the ledgers without a key. @type {number[]} */
  const list = JSON.parse(localStorage.getItem(getListKey()) ?? "[]");
  const isTrusted = (/** @type {number} */ ledger) =>
    JSON.parse(localStorage.getItem(`${getListKey()}.${ledger}`) ?? "null") ?? list.includes(ledger);
  return new Set([...operatorNames.keys()].filter(isTrusted));
}

/** @param {number} ledger @param {boolean} isTrusted */
export function saveTrust(ledger, isTrusted) {
  localStorage.setItem(`${getListKey()}.${ledger}`, JSON.stringify(isTrusted));
}
