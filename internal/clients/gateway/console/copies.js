// A dishonest ledger can make one ID live at several ledgers, each copy with its own verdict.
import { fetchResource, ignoreErrorCode } from "./api.js";
import { createElement, createNotice, createSection } from "./elements.js";
import { createFailureNotice } from "./errors.js";
import { isSuspect, listRemainingLedgers } from "./faults.js";
import { createReceiptRow } from "./receipt_row.js";
import { createTable, describeEmptyList } from "./tables.js";

const COLUMNS = ["Receipt", "Status", "Quantity", "Owner", "Controller", "Must trust"];

/** @param {string} id @param {string} ledger empty to search all ledgers @returns {Promise<Receipt>} */
function fetchReceipt(id, ledger, variant = "") {
  return fetchResource(["receipts", id], { ledger, variant });
}

/**
 * Follows the exports of the copy that was at ledger.
 * @param {string} id @param {string} ledger @param {string} [variant] tells it from a record of other metal @returns {Promise<Copy | undefined>}
 */
async function followCopy(id, ledger, variant) {
  const visited = new Set();
  for (let current = ledger; !visited.has(current);) {
    visited.add(current);
    const receipt = await fetchReceipt(id, current, variant).catch(ignoreErrorCode("ledger_retired"));
    if (!receipt || receipt.status === "UNKNOWN") break;
    if (receipt.status !== "MOVED") return { receipt, ledger: current, slotKey: receipt.slot_key };
    current = String(receipt.moved_to);
  }
  return undefined;
}

/** @param {Receipt} receipt @param {Receipt} other */
function isSameRecord(receipt, other) {
  const isSameSlot = receipt.controller === other.controller && receipt.slot_key === other.slot_key;
  return isSameSlot && receipt.version === other.version && receipt.status === other.status;
}

/**
 * Returns the copy that was at ledger or, if ledger is empty or no such copy remains, the result of a search.
 * @param {string} id @param {string} ledger @param {string} [variant] @returns {Promise<Copy>}
 */
export async function findCopy(id, ledger, variant) {
  const before = ledger === "" ? undefined : await followCopy(id, ledger, variant);
  if (!before) {
    const receipt = await fetchReceipt(id, "");
    return { receipt, ledger: "", isSubstitute: Boolean(variant && receipt.variant) && String(receipt.variant) !== variant };
  }
  const found = await fetchReceipt(id, "")
    .catch(ignoreErrorCode("duplicate_receipt"))
    .catch((error) => {
      if (!isSuspect(before.receipt)) throw error;
      return null; // The verdict on a suspect copy does not depend on the search.
    });
  if (found === null) return before;
  if (found && isSameRecord(found, before.receipt)) return { receipt: found, ledger: "" };
  // A receipt that moves during the search is also seen in two states.
  const after = (await followCopy(id, before.ledger, variant)) ?? before;
  const isAtRest = isSameRecord(before.receipt, after.receipt) && after.receipt.status !== "OUTGOING";
  return { ...after, hasOtherCopy: !found || isAtRest };
}

/** Lists the copies of an ID of which the gateway cannot tell the real one. @param {string} id @returns {Promise<View>} */
export async function loadCopies(id) {
  const ledgers = listRemainingLedgers();
  const results = await Promise.allSettled(ledgers.map((ledger) => fetchReceipt(id, String(ledger))));
  const copies = results.flatMap((result) => (result.status === "fulfilled" && result.value.controller !== null ? [result.value] : []));
  const failures = results.flatMap((result, index) =>
    result.status === "rejected" ? [{ ledger: ledgers[index], code: result.reason.code }] : [],
  );
  const advice =
    "Only a dishonest operator can cause this. Do not accept any copy. If you own one, download its proof and contact the network authority.";
  const render = () => {
    const rows = copies.map((copy) => createReceiptRow(COLUMNS, copy));
    return [
      createElement("h1", {}, "Receipt"),
      createNotice("Duplicated: this receipt has conflicting copies, and none is known to be the real one.", "bad", advice),
      createFailureNotice(failures),
      createSection("Live copies", createTable(COLUMNS, rows, describeEmptyList(failures))),
    ];
  };
  return { state: [copies, failures], render };
}
