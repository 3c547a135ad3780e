import { fetchResource } from "./api.js";
import {
  createBadge,
  createDownloadButton,
  createElement,
  createIdLink,
  createNotice,
  createPagedTable,
  createSection,
} from "./elements.js";
import { formatLedger, formatLedgers, formatOwner, formatQuantity } from "./names.js";
import { createTrustSection } from "./trust.js";

export const RECEIPT_COLUMNS = ["Receipt", "Kind", "Quantity", "Owner", "Controller", "Label", "Status"];

/** @type {Record<string, string>} */
const EVENT_SEVERITIES = { endorsed: "good", restored: "warning", disputed: "bad" };

/** @param {Receipt} receipt */
function createStatusBadges(receipt) {
  return createElement(
    "span",
    {},
    createBadge(receipt.status),
    receipt.controller_unverified ? createBadge("unverified", "warning") : "",
    receipt.controller === null ? "" : receipt.confirmed ? createBadge("confirmed", "good") : createBadge("not confirmed", "warning"),
    receipt.tainted_by.length > 0 ? createBadge("tainted", "bad") : "",
    receipt.disputed_by.length > 0 ? createBadge("disputed", "bad") : "",
  );
}

/** @param {Receipt} receipt @returns {Content[]} */
export function createReceiptRow(receipt) {
  const controller = receipt.controller === null ? "" : formatLedger(receipt.controller);
  return [
    createIdLink("receipt", receipt.id),
    receipt.kind,
    formatQuantity(receipt.quantity),
    formatOwner(receipt.owner_address),
    controller,
    formatLedgers(receipt.label.ledgers),
    createStatusBadges(receipt),
  ];
}

/** @param {Receipt} receipt */
function createDetailsSection(receipt) {
  /** @type {[string, Content][]} */
  const fields = [
    ["ID", createElement("code", {}, receipt.id)],
    ["Version", String(receipt.version)],
  ];
  if (receipt.controller !== null) {
    const backing = receipt.backing.map((share) => `${formatQuantity(share.quantity)} at ${formatLedger(share.issuer)}`);
    fields.push(
      ["Owner", formatOwner(receipt.owner_address)],
      ["Controller", formatLedger(receipt.controller)],
      ["Backing", backing.join(", ")],
    );
  }
  if (receipt.unavailable_ledgers) {
    fields.push(["Unverified", `No answer from ${formatLedgers(receipt.unavailable_ledgers)}. The real receipt may be there.`]);
  }
  if (receipt.moved_to !== undefined) fields.push(["Destination", formatLedger(receipt.moved_to)]);
  if (receipt.open_order_id) fields.push(["Open order", createIdLink("order", receipt.open_order_id)]);
  const section = createSection("Receipt", createFieldList(fields));
  if (receipt.warrant) {
    const attributes = receipt.warrant.attributes ?? [];
    section.append(
      createElement("h2", {}, `Warrant ${receipt.warrant.number}`),
      createFieldList(attributes.map(({ name, value }) => [name, value])),
    );
  }
  section.append(createDownloadButton("Download proof", ["receipts", receipt.id, "proof"], `${receipt.id}.proof.json`));
  return section;
}

/** @param {[string, Content][]} fields */
function createFieldList(fields) {
  return createElement("dl", {}, ...fields.flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]));
}

/** @param {LedgerEvent} event @returns {Content[]} */
function createEventRow(event) {
  const subject = event.receipts?.length === 1 ? event.receipts[0] : event.inputs?.[0];
  return [
    createElement("time", { dateTime: event.time }, event.time.slice(0, 19).replace("T", " ")),
    formatLedger(event.ledger),
    createBadge(event.type, EVENT_SEVERITIES[event.type]),
    event.description,
    formatOwner(event.receipts?.[0].owner_address ?? null),
    subject ? createIdLink("receipt", subject.id) : "",
    event.order_id ? createIdLink("order", event.order_id) : "",
  ];
}

/** @param {string} id */
function createHistorySection(id) {
  const notices = createElement("div", {});
  const table = createPagedTable(["Time (UTC)", "Ledger", "Event", "Details", "Owner", "Receipt", "Order"], async (cursor) => {
    /** @type {HistoryPage} */
    const page = await fetchResource(["receipts", id, "history"], { cursor, limit: "500" });
    notices.replaceChildren(
      page.pruned_ledgers.length > 0
        ? createNotice(`Earlier events may be missing: the archive is pruned at ${formatLedgers(page.pruned_ledgers)}.`, "warning")
        : "",
      page.truncated ? createNotice("The history exceeds the event limit, so its oldest part is missing.", "warning") : "",
    );
    return { ...page, rows: page.events.map(createEventRow) };
  });
  return createSection("History", notices, table);
}

/** @param {string} id @returns {Promise<Content[]>} */
export async function renderReceipt(id) {
  /** @type {Receipt} */
  const receipt = await fetchResource(["receipts", id]);
  if (receipt.status === "UNKNOWN") return [createNotice(`No ledger knows the receipt ${id}.`, "warning")];
  const isLive = receipt.controller !== null;
  return [
    createElement("h1", {}, isLive ? `${formatQuantity(receipt.quantity)} of ${receipt.kind} ` : "Receipt ", createStatusBadges(receipt)),
    createElement("div", { className: "columns" }, createDetailsSection(receipt), isLive ? createTrustSection(receipt) : ""),
    createHistorySection(id),
  ];
}
