import { fetchResource } from "./api.js";
import { createBadge, createElement, createHint, createNotice, createSection } from "./elements.js";
import { describeOutage } from "./errors.js";
import { listUnavailableLedgers } from "./faults.js";
import { formatLedgers } from "./names.js";
import { createReceiptRow } from "./receipt_row.js";
import { createWarrantMatches } from "./search.js";
import { createTable } from "./tables.js";

const OUTPUT_COLUMNS = ["Receipt", "Status", "Kind", "Quantity", "Owner", "Controller", "Must trust"];
const UNDECIDED_ADVICE = "The order may be saved already, or later. Do not enter the trade again.";

/** @param {string} title @param {Receipt[]} receipts */
function createOutputSection(title, receipts) {
  const rows = receipts.map((receipt) => createReceiptRow(OUTPUT_COLUMNS, receipt));
  return createSection(title, createHint("Open a receipt to see its current state."), createTable(OUTPUT_COLUMNS, rows));
}

/** Returns the badge and the explanation of an outcome. @param {Outcome} result @returns {Content[]} */
function renderOutcome(result) {
  const { outcome, reason, receipts, depends_on: dependsOn } = result;
  if (dependsOn) {
    const risk = `It depends on ${formatLedgers(dependsOn)}: if one of them lies or is retired until then, it can be undone.`;
    const notice = createNotice("The destination has saved this fast order, but its issuer has not registered it yet.", "warning", risk);
    return [createBadge("PENDING", "warning"), notice, createOutputSection("Outputs at the destination", receipts)];
  }
  if (outcome === "SAVED") {
    const retirement = "Its destination is retired. The retirement gives the new owners their metal at its issuers.";
    const notice = result.destination_retired ? createNotice(retirement, "warning") : "";
    return [createBadge(outcome, "good"), notice, createOutputSection("Outputs when saved", receipts)];
  }
  // A mistyped ID is REFUSED once the deadline in it has passed, although the order that was meant may be saved.
  if (result.unknown_id) return [createBadge("UNKNOWN", "warning"), createNotice(reason.replace(/^expired: /, ""), "warning")];
  if (outcome === "REFUSED") return [createBadge(outcome, "bad"), createNotice(reason, "bad")];
  const unavailable = listUnavailableLedgers();
  const cancelHint = createHint("Until it settles, a signer can run ", createElement("code", {}, "tessera order cancel"), " with this ID.");
  return unavailable.length > 0
    ? [createBadge("UNKNOWN", "warning"), createNotice(describeOutage(unavailable), "warning", UNDECIDED_ADVICE), cancelHint]
    : [createBadge(outcome, "warning"), createNotice("The outcome is not known yet.", "warning", UNDECIDED_ADVICE), cancelHint];
}

/** Returns a fast outcome only while the order has no other. @param {string} id @returns {Promise<Outcome>} */
async function fetchOutcome(id) {
  /** @type {Outcome} */
  const outcome = await fetchResource(["orders", id], { timeout: "2s" });
  return outcome.outcome === "PENDING" && !outcome.unknown_id ? fetchResource(["orders", id], { timeout: "1s", fast: "true" }) : outcome;
}

/** @param {string} id @returns {Promise<View>} */
export async function loadOrder(id) {
  const outcome = await fetchOutcome(id);
  const render = () => {
    const [badge, ...explanation] = renderOutcome(outcome);
    return [
      createElement("h1", {}, "Order", badge),
      createHint(createElement("code", {}, id)),
      ...explanation,
      outcome.unknown_id ? createWarrantMatches(id) : "",
    ];
  };
  const isFinal = outcome.outcome !== "PENDING" && !outcome.depends_on;
  return { state: [outcome.outcome, outcome.unknown_id, outcome.depends_on], isSnapshot: isFinal, render };
}
