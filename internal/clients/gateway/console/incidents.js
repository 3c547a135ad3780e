import { fetchResource } from "./api.js";
import {
  createDownloadButton,
  createElement,
  createFailureNotice,
  createIdLink,
  createLink,
  createNotice,
  createPagedTable,
  createSection,
  createTable,
} from "./elements.js";
import { formatLedger, formatOwner, formatQuantity, operatorNames } from "./names.js";

/** @type {Record<string, string>} */
const CLASS_DESCRIPTIONS = {
  endorsable: "Yes",
  unconfirmed: "Only if its issuers confirm it",
  controlled: "Not while it is at that ledger",
  issued: "No: that ledger issued it",
};

/** @param {Incident} incident */
function createIncidentSection({ accused, description, committed_by: committedBy = [] }) {
  const ledger = String(accused);
  return createSection(
    `${formatLedger(accused)} is faulty`,
    createNotice(description, "bad"),
    createElement(
      "p",
      {},
      `${committedBy.length} of ${operatorNames.length} ledgers show the taint. `,
      createLink("exposure", ledger, "Show the exposure"),
    ),
    createDownloadButton("Download evidence", ["ledgers", ledger, "evidence"], `ledger-${ledger}.evidence.json`),
  );
}

/** @returns {Promise<Content[]>} */
export async function renderIncidents() {
  /** @type {{incidents: Incident[], failures: Failure[]}} */
  const { incidents, failures } = await fetchResource(["incidents"]);
  return [
    createElement("h1", {}, "Incidents"),
    createFailureNotice(failures),
    incidents.length === 0 ? createNotice("No ledger that answered knows of a faulty ledger.", "good") : "",
    ...incidents.map(createIncidentSection),
  ];
}

/** @param {string} ledger @returns {Promise<Content[]>} */
export async function renderExposure(ledger) {
  const totals = createElement("div", {});
  const table = createPagedTable(["Receipt", "Kind", "Quantity", "Owner", "Controller", "Can be endorsed clean"], async (cursor) => {
    /** @type {ExposurePage} */
    const page = await fetchResource(["ledgers", ledger, "exposure"], { cursor });
    const totalRows = page.totals_by_kind.map((total) => [
      total.kind,
      String(total.receipt_count),
      formatQuantity(total.quantity),
      CLASS_DESCRIPTIONS[total.class],
    ]);
    totals.replaceChildren(
      createFailureNotice(page.failures),
      createTable(["Kind", "Receipts", "Quantity", "Can be endorsed clean"], totalRows),
    );
    const rows = page.receipts.map((receipt) => [
      createIdLink("receipt", receipt.id),
      receipt.kind,
      formatQuantity(receipt.quantity),
      formatOwner(receipt.owner_address),
      formatLedger(receipt.controller),
      CLASS_DESCRIPTIONS[receipt.class],
    ]);
    return { ...page, rows };
  });
  return [
    createElement("h1", {}, `Exposure to ${formatLedger(Number(ledger))}`),
    createSection("Totals", totals),
    createSection("Receipts", table),
  ];
}
