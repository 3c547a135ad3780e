import { fetchResource } from "./api.js";
import { createDownloadButton } from "./buttons.js";
import { createElement, createFieldList, createIdLink, createNotice, createSection } from "./elements.js";
import { describeOutage, listFailures } from "./errors.js";
import { createHistorySection, fetchHistory } from "./history.js";
import { formatLedger, formatLedgers, formatOwner, formatQuantity } from "./names.js";
import { createReceiptRow, createStatusBadges } from "./receipt_row.js";
import { createTable } from "./tables.js";
import { createTrustElements } from "./trust.js";

const SUCCESSOR_COLUMNS = ["Receipt", "Quantity", "Kind", "Owner", "Controller"];

/** Explains each status in which a receipt cannot be traded. @type {Record<string, string>} */
const STATUS_EXPLANATIONS = {
  OUTGOING: "This receipt is locked until its destination decides the open order.",
  MOVED: "This receipt has moved to another ledger.",
  CONSUMED: "This receipt was split or merged. Its metal is in its successors.",
  RECLAIMED: "This receipt was stranded at a retired ledger. Its metal is in its successors.",
  REDEEMED: "This receipt was redeemed at its issuer, and can no longer be traded.",
};

/** @param {Receipt} receipt @param {Receipt} state its last live state, if that is known */
function createDetailsSection(receipt, state) {
  /** @type {[string, Content][]} */
  const fields = [
    ["ID", createElement("code", {}, receipt.id)],
    ["Version", String(receipt.version)],
  ];
  if (state.controller !== null) {
    const backing = state.backing.map((share) => `${formatQuantity(share.quantity)} at ${formatLedger(share.issuer)}`);
    fields.push(
      [state === receipt ? "Owner" : "Last owner", formatOwner(state.owner_address)],
      [state === receipt ? "Controller" : "Last controller", formatLedger(state.controller)],
      ["Backing", backing.join("\n")],
    );
  }
  if (receipt.moved_to !== undefined) fields.push(["Destination", formatLedger(receipt.moved_to)]);
  if (receipt.open_order_id) fields.push(["Open order", createIdLink("order", receipt.open_order_id)]);
  const download = createDownloadButton("Download proof", ["receipts", receipt.id, "proof"], `${receipt.id}.proof.json`);
  return createSection("Receipt", createFieldList(fields), download);
}

/** The issuer chooses the attributes' names, so they stay apart from the verified fields. @param {Receipt} receipt @returns {Content} */
function createWarrantSection({ warrant }) {
  if (!warrant) return "";
  return createSection(`Warrant ${warrant.number}`, createFieldList((warrant.attributes ?? []).map(({ name, value }) => [name, value])));
}

/** @param {Receipt} receipt @param {Receipt} state @returns {Content[]} */
function renderSummary(receipt, state) {
  const title = state.controller === null ? "Receipt" : `${formatQuantity(state.quantity)} of ${state.kind}`;
  const { status, unavailable_ledgers: unavailable } = receipt;
  return [
    createElement("h1", {}, title, createStatusBadges(receipt)),
    status in STATUS_EXPLANATIONS ? createNotice(STATUS_EXPLANATIONS[status], "") : "",
    unavailable
      ? createNotice(`Unverified: ${describeOutage(unavailable)}`, "warning", "If this record is forged, the real receipt may be there.")
      : "",
  ];
}

/** @param {Receipt} receipt @returns {Content[]} */
function renderLiveReceipt(receipt) {
  const { verdict, labelSection, listSection } = createTrustElements(receipt);
  const columns = [
    labelSection,
    createElement("div", {}, createDetailsSection(receipt, receipt), createWarrantSection(receipt), listSection),
  ];
  return [
    ...renderSummary(receipt, receipt),
    verdict,
    createElement("div", { className: "columns" }, ...columns),
    createHistorySection(receipt.id),
  ];
}

/** @param {Receipt} receipt @param {HistoryPage} history @returns {Content[]} */
function renderEndedReceipt(receipt, history) {
  const { last_state: state = receipt, successors = [] } = history;
  const rows = successors.map((successor) => createReceiptRow(SUCCESSOR_COLUMNS, successor));
  return [
    ...renderSummary(receipt, state),
    rows.length > 0 ? createSection("Successors, as created", createTable(SUCCESSOR_COLUMNS, rows)) : "",
    createDetailsSection(receipt, state),
    createWarrantSection(receipt),
    createHistorySection(receipt.id, history),
  ];
}

/** @param {string} id @param {number[]} retired */
function createUnknownNotice(id, retired = []) {
  if (retired.length === 0) return createNotice(`No ledger knows the receipt ${id}.`, "warning", "Check the ID for a typing error.");
  const advice = `It may have been at a retired one: ${formatLedgers(retired)}. Its owner's holdings list any replacement.`;
  return createNotice(`No remaining ledger knows the receipt ${id}.`, "warning", advice);
}

/** @param {string} id @returns {Promise<View>} */
export async function loadReceipt(id) {
  /** @type {Receipt} */
  const receipt = await fetchResource(["receipts", id]);
  if (receipt.status === "UNKNOWN") return { render: () => [createUnknownNotice(id, receipt.retired_ledgers)] };
  if (receipt.controller !== null) return { state: receipt, render: () => renderLiveReceipt(receipt) };
  const history = await fetchHistory(id);
  const failures = listFailures(history);
  const isSnapshot = receipt.status !== "MOVED" && failures.length === 0;
  return { state: [receipt, failures], isSnapshot, render: () => renderEndedReceipt(receipt, history) };
}
