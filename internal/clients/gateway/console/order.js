import { fetchResource } from "./api.js";
import { createBadge, createElement, createHint, createNotice, createSection } from "./elements.js";
import { describeOutage } from "./errors.js";
import { listUnavailableLedgers } from "./faults.js";
import { fetchHistory } from "./history.js";
import { createReceiptRow } from "./receipt_row.js";
import { createWarrantMatches } from "./search.js";
import { createTable } from "./tables.js";

const OUTPUT_COLUMNS = ["Receipt", "Status", "Kind", "Quantity", "Owner", "Controller", "Must trust"];
const UNDECIDED_ADVICE = "The order may be saved already, or later. Do not enter the trade again.";

/** Returns the badge and the explanation of an outcome. @param {Outcome} outcome @param {Receipt} [redeemedState] @returns {Content[]} */
function renderOutcome({ outcome, reason, unknown_id: isUnknownId, receipts }, redeemedState) {
  if (outcome === "SAVED") {
    const rows = receipts.map((receipt) => createReceiptRow(OUTPUT_COLUMNS, receipt, redeemedState));
    const hint = createHint("Open a receipt to see its current state.");
    return [createBadge(outcome, "good"), createSection("Outputs when saved", hint, createTable(OUTPUT_COLUMNS, rows))];
  }
  // A mistyped ID is REFUSED once the deadline in it has passed, although the order that was meant may be saved.
  if (isUnknownId) return [createBadge("UNKNOWN", "warning"), createNotice(reason.replace(/^expired: /, ""), "warning")];
  if (outcome === "REFUSED") return [createBadge(outcome, "bad"), createNotice(reason, "bad")];
  const unavailable = listUnavailableLedgers();
  return unavailable.length > 0
    ? [createBadge("UNKNOWN", "warning"), createNotice(describeOutage(unavailable), "warning", UNDECIDED_ADVICE)]
    : [createBadge(outcome, "warning"), createNotice("The outcome is not known yet.", "warning", UNDECIDED_ADVICE)];
}

/** @param {string} id @returns {Promise<View>} */
export async function loadOrder(id) {
  /** @type {Outcome} */
  const outcome = await fetchResource(["orders", id], { timeout: "2s" });
  // The only output of a redemption has no kind or quantity.
  const redeemed = outcome.receipts.find((receipt) => receipt.status === "REDEEMED");
  const history = redeemed && outcome.receipts.length === 1 ? await fetchHistory(redeemed.id) : undefined;
  const render = () => {
    const [badge, explanation] = renderOutcome(outcome, history?.last_state);
    return [
      createElement("h1", {}, "Order", badge),
      createHint(createElement("code", {}, id)),
      explanation,
      outcome.unknown_id ? createWarrantMatches(id) : "",
    ];
  };
  return { state: [outcome.outcome, outcome.unknown_id], isSnapshot: outcome.outcome !== "PENDING", render };
}
