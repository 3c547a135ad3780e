import { createBadge, createElement, createHint, createIdLink, createLink, createNotice, createSection, groupBadges } from "./elements.js";
import { createFailureNotice, describeOutage, OUTAGE_ADVICE } from "./errors.js";
import { loadStatus, networkStatus } from "./faults.js";
import { formatLedger, formatLedgers, formatNumber } from "./names.js";
import { createTable, describeEmptyList } from "./tables.js";
import { escapeControls } from "./text.js";

const LEDGER_COLUMNS = ["Operator", "Health", "Replicas", "Height", "Requests/s", "Open orders", "Policy", "Receipts"];

/** A ledger to which none of these applies is ready. @type {{name: string, isActive: (status: LedgerStatus) => boolean}[]} */
const LEDGER_PROBLEMS = [
  { name: "faulty", isActive: (status) => status.faulty },
  { name: "no quorum", isActive: (status) => !status.ready },
];

/** A rate since an older sample would not be current. */
const MAX_SAMPLE_AGE_MS = 30_000;
/** @type {NetworkStatus | undefined} */
let latestSample;

/**
 * Returns the median rate of the replicas that were ready in both samples.
 * @param {LedgerStatus} status @param {number} timeMs @param {NetworkStatus} [previous]
 */
function formatRate(status, timeMs, previous) {
  const before = previous?.ledgers.find(({ ledger }) => ledger === status.ledger)?.replicas;
  if (!previous || !before || timeMs - previous.timeMs > MAX_SAMPLE_AGE_MS) return "…";
  const counts = status.replicas
    .filter(({ ready, replica }) => ready && before[replica].ready)
    .map(({ requests_committed, replica }) => Math.max(0, requests_committed - before[replica].requests_committed))
    .sort((a, b) => a - b);
  return ((1000 * (counts[Math.floor(counts.length / 2)] ?? 0)) / (timeMs - previous.timeMs)).toFixed(1);
}

/** @param {LedgerStatus} status */
function createHealthBadges(status) {
  const badges = LEDGER_PROBLEMS.filter((problem) => problem.isActive(status)).map((problem) => createBadge(problem.name, "bad"));
  return badges.length > 0 ? groupBadges(...badges) : createBadge("ready", "good");
}

/** @param {LedgerStatus["replicas"][number]} status */
function createReplicaBadge({ replica, ready, leader, cause }) {
  const badge = ready ? createBadge(`${replica}${leader ? " leader" : ""}`) : createBadge(`${replica} not ready`, "bad");
  badge.title = escapeControls(cause ?? "");
  return badge;
}

/** @param {LedgerStatus["policies"]} policies */
function formatPolicies(policies) {
  if (!policies) return "unknown";
  const exceptions = policies.accepted_sources.length > 0 ? ` except from ${formatLedgers(policies.accepted_sources)}` : "";
  const confirmation = policies.require_confirmed ? `requires confirmation${exceptions}` : "saves unconfirmed";
  return policies.manual_endorsement ? `${confirmation}; manual endorsement` : confirmation;
}

/** @param {LedgerStatus} status */
function formatOpenOrders({ backlog_error_code: code, open_order_count: count }) {
  if (code === "permission_denied") return "not permitted";
  return code ? "unknown" : formatNumber(count);
}

/** @param {LedgerStatus[]} ledgers @returns {Content[]} */
function renderBacklogs(ledgers) {
  const failures = ledgers.flatMap(({ ledger, backlog_error_code: code }) => (code ? [{ ledger, code }] : []));
  const isDenied = (/** @type {Failure} */ failure) => failure.code === "permission_denied";
  const notices = [
    createFailureNotice(failures.filter((failure) => !isDenied(failure))),
    failures.some(isDenied) ? createHint("Only a ledger's operator and auditors can see its backlogs and stuck orders.") : "",
  ];
  if (failures.length === ledgers.length) return notices;
  const channelRows = ledgers.flatMap((status) =>
    status.channels.map((channel) => [
      `${status.operator} → ${formatLedger(channel.peer)}`,
      `${channel.stalled_seconds.toFixed(1)} s`,
      formatNumber(channel.batch_count),
      formatNumber(channel.bytes),
    ]),
  );
  const orderRows = ledgers.flatMap((status) =>
    status.stuck_orders.map((order) => [
      createIdLink("order", order.order_id),
      status.operator,
      order.waits_for === "other_order"
        ? "another order for the same receipt"
        : `the ${order.waits_for} of ${formatLedgers(order.ledgers)}`,
    ]),
  );
  const emptyText = describeEmptyList(failures);
  const sections = [
    createSection("Channel backlogs", createTable(["Channel", "No progress for", "Batches", "Bytes"], channelRows, emptyText)),
    createSection("Stuck orders", createTable(["Order", "Ledger", "Waits for"], orderRows, emptyText)),
  ];
  return [...notices, createElement("div", { className: "columns" }, ...sections)];
}

/** @param {NetworkStatus} sample @param {NetworkStatus} [previous] @returns {Content[]} */
function renderSample({ ledgers, retired, timeMs }, previous) {
  const rows = ledgers.map((status) => [
    createElement("span", {}, status.operator, createElement("span", { className: "muted" }, `\u00a0(${status.ledger})`)),
    createHealthBadges(status),
    groupBadges(...status.replicas.map(createReplicaBadge)),
    status.replicas.some((replica) => replica.reachable)
      ? formatNumber(Math.max(...status.replicas.map((replica) => replica.height)))
      : "unknown",
    formatRate(status, timeMs, previous),
    formatOpenOrders(status),
    formatPolicies(status.policies),
    createLink("exposure", String(status.ledger), "Exposure"),
  ]);
  const unready = ledgers.filter((status) => !status.ready).map((status) => status.ledger);
  return [
    createElement("h1", {}, "Network"),
    unready.length > 0 ? createNotice(describeOutage(unready), "warning", OUTAGE_ADVICE) : "",
    createSection("Ledgers", createTable(LEDGER_COLUMNS, rows)),
    retired.length > 0 ? createHint(`Retired: ${formatLedgers(retired)}.`) : "",
    ...renderBacklogs(ledgers),
  ];
}

/** @returns {Promise<View>} */
export async function loadNetwork() {
  if (latestSample === networkStatus) await loadStatus();
  const [previous, sample] = [latestSample, networkStatus];
  const { ledgers, timeMs } = sample;
  latestSample = sample;
  return { state: [ledgers, ledgers.map((status) => formatRate(status, timeMs, previous))], render: () => renderSample(sample, previous) };
}
