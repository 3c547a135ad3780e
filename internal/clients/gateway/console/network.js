import { fetchResource } from "./api.js";
import {
  createBadge,
  createElement,
  createErrorNotice,
  createFailureNotice,
  createIdLink,
  createLink,
  createSection,
  createTable,
} from "./elements.js";
import { formatLedger, formatLedgers } from "./names.js";

const REFRESH_INTERVAL_MS = 2000;

/** @typedef {{ledgers: LedgerStatus[], timeMs: number}} Sample */

/** @returns {Promise<Sample>} */
async function fetchSample() {
  const timeMs = performance.now();
  /** @type {{ledgers: LedgerStatus[]}} */
  const { ledgers } = await fetchResource(["status"]);
  return { ledgers, timeMs };
}

/**
 * Returns the median rate of the replicas that were ready in both samples.
 * @param {LedgerStatus} status @param {number} timeMs @param {Sample} [previous]
 */
function formatRate(status, timeMs, previous) {
  const before = previous?.ledgers[status.ledger]?.replicas;
  if (!before) return "…";
  const counts = status.replicas
    .filter(({ ready, replica }) => ready && before[replica].ready)
    .map(({ requests_committed, replica }) => Math.max(0, requests_committed - before[replica].requests_committed))
    .sort((a, b) => a - b);
  return ((1000 * (counts[Math.floor(counts.length / 2)] ?? 0)) / (timeMs - previous.timeMs)).toFixed(1);
}

/** @param {LedgerStatus["replicas"][number]} status */
function createReplicaBadge({ replica, ready, leader, cause }) {
  const badge = ready ? createBadge(`${replica}${leader ? " leader" : ""}`, "good") : createBadge(`${replica} not ready`, "bad");
  badge.title = cause ?? "";
  return badge;
}

/** @param {LedgerStatus["policies"]} policies */
function formatPolicies(policies) {
  if (!policies) return "unknown";
  const exceptions = policies.accepted_sources.length > 0 ? ` except from ${formatLedgers(policies.accepted_sources)}` : "";
  const confirmation = policies.require_confirmed ? `requires confirmation${exceptions}` : "saves unconfirmed";
  return policies.manual_endorsement ? `${confirmation}; manual endorsement` : confirmation;
}

/** @param {Sample} sample @param {Sample} [previous] @returns {Content[]} */
function renderSample({ ledgers, timeMs }, previous) {
  const ledgerRows = ledgers.map((status) => [
    String(status.ledger),
    formatLedger(status.ledger),
    status.ready ? createBadge("ready", "good") : createBadge("no quorum", "bad"),
    createElement("span", {}, ...status.replicas.map(createReplicaBadge)),
    status.replicas.some((replica) => replica.reachable)
      ? String(Math.max(...status.replicas.map((replica) => replica.height)))
      : "unknown",
    formatRate(status, timeMs, previous),
    status.backlog_error ? "unknown" : String(status.open_order_count),
    formatPolicies(status.policies),
    createLink("exposure", String(status.ledger), "Exposure"),
  ]);
  const channelRows = ledgers.flatMap((status) =>
    status.channels.map((channel) => [
      formatLedger(status.ledger),
      formatLedger(channel.peer),
      String(channel.batch_count),
      String(channel.bytes),
      `${channel.stalled_seconds.toFixed(1)} s`,
    ]),
  );
  const orderRows = ledgers.flatMap((status) =>
    status.stuck_orders.map((order) => [
      createIdLink("order", order.order_id),
      formatLedger(status.ledger),
      order.waits_for === "other_order"
        ? "another order for the same receipt"
        : `the ${order.waits_for} of ${formatLedgers(order.ledgers)}`,
    ]),
  );
  return [
    createSection(
      "Ledgers",
      createTable(["Ledger", "Operator", "Health", "Replicas", "Height", "Requests/s", "Open orders", "Policy", ""], ledgerRows),
    ),
    createFailureNotice(
      ledgers.flatMap(({ ledger, backlog_error: error, backlog_error_code: code }) => (error ? [{ ledger, code, error }] : [])),
    ),
    createElement(
      "div",
      { className: "columns" },
      createSection("Channel backlogs", createTable(["From", "To", "Batches", "Bytes", "No progress for"], channelRows)),
      createSection("Stuck orders", createTable(["Order", "Ledger", "Waits for"], orderRows)),
    ),
  ];
}

/**
 * Refreshes container until the user leaves the page.
 * @param {HTMLElement} container @param {Sample} previous
 */
function scheduleRefresh(container, previous) {
  setTimeout(async () => {
    if (!container.isConnected) return;
    let latest = previous;
    try {
      latest = await fetchSample();
      container.replaceChildren(...renderSample(latest, previous));
    } catch (error) {
      container.replaceChildren(createErrorNotice(error));
    }
    scheduleRefresh(container, latest);
  }, REFRESH_INTERVAL_MS);
}

/** @returns {Promise<Content[]>} */
export async function renderNetwork() {
  const sample = await fetchSample();
  const container = createElement("div", {}, ...renderSample(sample));
  scheduleRefresh(container, sample);
  return [createElement("h1", {}, "Network"), container];
}
