import { fetchResource } from "./api.js";
import { createBadge, createCopyLink, createHint, createIdLink, createNotice, createSection, createTime, groupBadges } from "./elements.js";
import { createErrorNotice, createFailureNotice, listFailures } from "./errors.js";
import { formatLedger, formatLedgers, formatOwner } from "./names.js";
import { createPagedTable, createTable, describeEmptyList } from "./tables.js";

/** Other event types are neutral. @type {Record<string, string>} */
const EVENT_SEVERITIES = {
  endorsed: "good",
  restored: "warning",
  stranded: "warning",
  reclaimed: "warning",
  disputed: "bad",
};

/** @param {string} id @param {string} ledger selects a copy, unless it is empty @returns {Promise<HistoryPage>} */
export function fetchHistory(id, ledger = "", cursor = "") {
  return fetchResource(["receipts", id, "history"], { ledger, cursor, limit: "500" });
}

/** @param {string[]} ids @param {HistoryPage["copies"]} copies lacks the IDs that only retired ledgers have held */
function createReceiptLinks(ids, copies) {
  return groupBadges(
    ...ids.map((id) => createCopyLink({ id, controller: copies[id]?.ledger ?? null, variant: copies[id]?.variant }, false)),
  );
}

/** @param {RetiredStep[]} steps @param {HistoryPage["copies"]} copies */
function createRetiredStepTable(steps, copies) {
  const rows = steps.map(({ type, ledger, inputs, outputs, owner_address: owner }) => [
    createBadge(type),
    formatLedger(ledger),
    createReceiptLinks(inputs, copies),
    createReceiptLinks(outputs, copies),
    formatOwner(owner ?? null),
  ]);
  return createTable(["Reported step", "Retired ledger", "Inputs", "Outputs", "New owner"], rows);
}

/** @param {LedgerEvent} event @param {string} id of the receipt whose page shows the row @param {HistoryPage["copies"]} copies @returns {Content[]} */
function createEventRow({ inputs = [], receipts = [], ...event }, id, copies) {
  const otherIds = new Set([...inputs, ...receipts].map((receipt) => receipt.id));
  otherIds.delete(id);
  return [
    createBadge(event.type, EVENT_SEVERITIES[event.type]),
    createTime(event.time),
    formatLedger(event.ledger),
    event.description,
    formatOwner(receipts[0]?.owner_address ?? null),
    otherIds.size > 0 ? createReceiptLinks([...otherIds], copies) : "",
    event.order_id ? createIdLink("order", event.order_id) : "",
  ];
}

/** @param {string} id @param {string} key @param {string} ledger @param {HistoryPage} firstPage @returns {Content[]} */
function renderHistory(id, key, ledger, firstPage) {
  const { pruned_ledgers: pruned, retired_ledgers: retired = [], retired_steps: retiredSteps = [], truncated } = firstPage;
  const failures = listFailures(firstPage);
  return [
    pruned.length > 0 ? createNotice(`Earlier events may be missing: the archive is pruned at ${formatLedgers(pruned)}.`, "warning") : "",
    truncated ? createNotice("The history exceeds the event limit, so its oldest part is missing.", "warning") : "",
    createFailureNotice(failures),
    retired.length > 0 ? createNotice(`The events at retired ledgers are missing: ${formatLedgers(retired)}.`, "warning") : "",
    retiredSteps.length > 0 ? createRetiredStepTable(retiredSteps, firstPage.copies) : "",
    createPagedTable({
      columns: ["Event", "Time (UTC)", "Ledger", "Details", "Owner", "Other receipts", "Order"],
      firstPage,
      emptyText: describeEmptyList(failures),
      fetchPage: (cursor) => fetchHistory(key, ledger, cursor),
      createRows: (page) => page.events.map((event) => createEventRow(event, id, page.copies)),
    }),
  ];
}

/** A long history loads after the rest of the page. @param {Copy} copy @param {HistoryPage | Promise<HistoryPage>} firstPage */
export function createHistorySection({ receipt: { id }, ledger, slotKey = id }, firstPage = fetchHistory(slotKey, ledger)) {
  const placeholder = createHint("Loading…");
  Promise.resolve(firstPage).then(
    (page) => placeholder.replaceWith(...renderHistory(id, slotKey, ledger, page)),
    (error) => placeholder.replaceWith(createErrorNotice(error)),
  );
  return createSection("History", placeholder);
}
