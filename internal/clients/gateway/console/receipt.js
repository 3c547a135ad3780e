import { ignoreErrorCode } from "./api.js";
import { createDownloadButton } from "./buttons.js";
import { findCopy, loadCopies } from "./copies.js";
import { createElement, createFieldList, createHint, createIdLink, createNotice, createSection } from "./elements.js";
import { describeOutage, listFailures } from "./errors.js";
import { isSuspect } from "./faults.js";
import { createHistorySection, fetchHistory } from "./history.js";
import { describeQuantity, formatLedger, formatLedgers, formatOwner, formatQuantity } from "./names.js";
import { createReceiptRow, createStatusBadges } from "./receipt_row.js";
import { createSharesSection, UNREPLACED_METAL } from "./retirement.js";
import { createWarrantMatches } from "./search.js";
import { createTable } from "./tables.js";
import { createTermsNotices, hasExpired } from "./terms.js";
import { createTrustElements } from "./trust.js";

const SUCCESSOR_COLUMNS = ["Receipt", "Status", "Quantity", "Kind", "Owner", "Controller"];

/** Explains each status in which a receipt cannot be traded. @type {Record<string, string>} */
const STATUS_EXPLANATIONS = {
  OUTGOING: "This receipt cannot be traded until its destination decides the open order.",
  MOVED: "This receipt has moved to another ledger.",
  CONSUMED: "This receipt was split or merged. Its metal is in its successors.",
  RECLAIMED: "This receipt was stranded at a retired ledger. Each remaining issuer replaces only its own metal.",
  REDEEMED: "This receipt was redeemed at its issuer, and can no longer be traded.",
};

/** Reports whether the last steps of receipt were at a retired ledger, whose events are missing. @param {Receipt} receipt */
function hasEndedAtRetiredLedger({ status, retired_ledgers: retired = [] }) {
  return status === "RECLAIMED" || retired.length > 0;
}

/** @param {Receipt} receipt */
function explainStatus({ status, retired_ledgers: retired = [] }) {
  if (retired.length === 0 || !["MOVED", "CONSUMED"].includes(status)) return STATUS_EXPLANATIONS[status];
  return `This receipt's trail ends at a retired ledger: ${formatLedgers(retired)}. Its last owner's holdings list any replacement. ${UNREPLACED_METAL}`;
}

/** @param {Copy} copy @param {Receipt} state its last live state, if that is known */
function createDetailsSection({ receipt, ledger, slotKey = receipt.id }, state) {
  /** @type {[string, Content][]} */
  const fields = [
    ["ID", createElement("code", {}, receipt.id)],
    ["Version", String(receipt.version)],
  ];
  if (state.controller !== null) {
    const backing = state.backing.map((share) => `${formatQuantity(share.quantity, state.kind)} at ${formatLedger(share.issuer)}`);
    if (state === receipt || (state.version === receipt.version && !hasEndedAtRetiredLedger(receipt))) {
      fields.push(
        [state === receipt ? "Owner" : "Last owner", formatOwner(state.owner_address)],
        [state === receipt ? "Controller" : "Last controller", formatLedger(state.controller)],
      );
    }
    fields.push(["Backing", backing.join("\n")]);
  }
  if (receipt.moved_to !== undefined) fields.push(["Destination", formatLedger(receipt.moved_to)]);
  if (receipt.open_order_id) fields.push(["Open order", createIdLink("order", receipt.open_order_id)]);
  const download = createDownloadButton("Download proof", ["receipts", slotKey, "proof"], `${receipt.id}.proof.json`, { ledger });
  return createSection("Receipt", createFieldList(fields), download);
}

/** The issuer chooses the attributes' names, so they stay apart from the verified fields. @param {Receipt} receipt @returns {Content} */
function createWarrantSection({ warrant, indivisible }) {
  if (!warrant) return "";
  const attributes = createFieldList((warrant.attributes ?? []).map(({ name, value }) => [name, value]));
  return createSection(`Warrant ${warrant.number}`, indivisible ? createHint("This lot cannot be split or merged.") : "", attributes);
}

/** @param {Receipt} receipt @returns {Content} */
function createSearchNotice({
  controller_unverified: isUnverified,
  taint_unverified: isTaintUnverified,
  unavailable_ledgers: unavailable,
}) {
  if (!unavailable) {
    return isUnverified
      ? createNotice(
          "Unverified: the issuer of this ID has not registered this record.",
          "bad",
          "It is forged, unless an order is in progress.",
        )
      : "";
  }
  if (isUnverified) {
    return createNotice(
      `Unverified: ${describeOutage(unavailable)}`,
      "warning",
      "If this record is forged, the real receipt may be there.",
    );
  }
  return isTaintUnverified
    ? createNotice(describeOutage(unavailable), "warning", "The taint is therefore unverified.")
    : createNotice(describeOutage(unavailable), "", "This receipt does not depend on that.");
}

/** @param {Copy} copy @param {Receipt} state @returns {Content[]} */
function renderSummary({ receipt, ledger, slotKey, hasOtherCopy, isSubstitute }, state) {
  const title = state.controller === null ? "Receipt" : describeQuantity(state.quantity, state.kind);
  const { status } = receipt;
  return [
    createElement("h1", {}, title, createStatusBadges(receipt)),
    status in STATUS_EXPLANATIONS ? createNotice(explainStatus(receipt), "") : "",
    isSubstitute
      ? createNotice("This is not the receipt that you opened.", "bad", "It has that ID, but other metal. No ledger has a record of yours.")
      : "",
    hasOtherCopy
      ? createNotice(
          slotKey
            ? `${formatLedger(Number(ledger))} has several records with this ID. This is the one that you opened.`
            : `Another ledger has a conflicting copy. This is the one at ${formatLedger(Number(ledger))}.`,
          "bad",
          "Search all ledgers for ",
          createIdLink("receipt", receipt.id),
        )
      : "",
    createSearchNotice(receipt),
    createSharesSection(receipt),
  ];
}

/** @param {Copy} copy @param {boolean} wasSuspect in the row that linked here @returns {Content[]} */
function renderLiveReceipt(copy, wasSuspect) {
  const { receipt } = copy;
  const { verdict, labelSection, listSection } = createTrustElements(receipt);
  const columns = [labelSection, createElement("div", {}, createDetailsSection(copy, receipt), createWarrantSection(receipt), listSection)];
  return [
    ...renderSummary(copy, receipt),
    wasSuspect && !isSuspect(receipt)
      ? createNotice(
          "The row that you opened had a problem that this record lacks.",
          "warning",
          "The problem has been resolved, or that row is another copy with this ID. Compare the owner and quantity, and reload the list.",
        )
      : "",
    ...createTermsNotices(receipt),
    verdict,
    createElement("div", { className: "columns" }, ...columns),
    createHistorySection(copy),
  ];
}

/** @param {Copy} copy @param {HistoryPage} history @returns {Content[]} */
function renderEndedReceipt(copy, history) {
  const { receipt } = copy;
  const { last_state: state = receipt, successors = [] } = history;
  const rows = successors.map((successor) => createReceiptRow(SUCCESSOR_COLUMNS, successor));
  return [
    ...renderSummary(copy, state),
    rows.length > 0 ? createSection("Successors, as created", createTable(SUCCESSOR_COLUMNS, rows)) : "",
    createDetailsSection(copy, state),
    createWarrantSection(receipt),
    createHistorySection(copy, history),
  ];
}

/** @param {string} id @param {number[]} retired */
function createUnknownNotice(id, retired = []) {
  if (retired.length === 0) return createNotice(`No ledger knows the receipt ${id}.`, "warning", "Check the ID for a typing error.");
  const advice = `It may have been at a retired one: ${formatLedgers(retired)}. Its owner's holdings list any replacement. ${UNREPLACED_METAL}`;
  return createNotice(`No remaining ledger knows the receipt ${id}.`, "warning", advice);
}

/** @param {string} id @param {string} scope empty, or as createCopyLink writes it @returns {Promise<View>} */
export async function loadReceipt(id, scope) {
  const [ledger, flag, variant] = scope.split("-");
  const copy = await findCopy(id, ledger, variant).catch(ignoreErrorCode("duplicate_receipt"));
  if (!copy) return loadCopies(id);
  const { receipt } = copy;
  if (receipt.status === "UNKNOWN") return { render: () => [createUnknownNotice(id, receipt.retired_ledgers), createWarrantMatches(id)] };
  const isLockExpired = receipt.lock && hasExpired(receipt.lock);
  if (receipt.controller !== null) return { state: [copy, isLockExpired], render: () => renderLiveReceipt(copy, flag === "suspect") };
  const history = await fetchHistory(copy.slotKey ?? id, copy.ledger);
  const failures = listFailures(history);
  const isSnapshot = receipt.status !== "MOVED" && failures.length === 0;
  return { state: [copy, failures], isSnapshot, render: () => renderEndedReceipt(copy, history) };
}
