import { createBadge, createElement, createHint, groupBadges } from "./elements.js";
import { listTaintingLedgers } from "./faults.js";
import { createGraph } from "./graph.js";
import { formatLedger, formatLedgers } from "./names.js";
import { createTable } from "./tables.js";

/** Nobody can follow more arrows than this, so a denser label is a table. */
const MAX_DRAWN_EDGES = 80;

/** The symbols repeat the colors for readers who cannot tell them apart. */
const TRUST_STATES = {
  trusted: { severity: "good", symbol: "✓", text: "on your list" },
  untrusted: { severity: "warning", symbol: "?", text: "not on your list" },
  faulty: { severity: "bad", symbol: "✕", text: "faulty" },
};

/** @param {Receipt} receipt @param {number} ledger @param {Set<number>} trusted */
function selectTrustState(receipt, ledger, trusted) {
  if (listTaintingLedgers(receipt).includes(ledger)) return TRUST_STATES.faulty;
  return trusted.has(ledger) ? TRUST_STATES.trusted : TRUST_STATES.untrusted;
}

/** @param {Receipt} receipt @param {number} ledger */
function describeRole(receipt, ledger) {
  const roles = [
    receipt.backing.some((share) => share.issuer === ledger) && "issuer",
    receipt.controller === ledger && "controller",
    receipt.moved_to === ledger && "destination",
  ];
  return roles.filter(Boolean).join(", ") || "intermediary";
}

/** @param {GraphNode[]} nodes @param {Edge[]} edges */
function createLabelTable(nodes, edges) {
  const rows = nodes.map((node) => [
    createBadge(`${node.symbol} ${node.name}`, node.severity),
    node.role,
    formatLedgers(edges.filter((edge) => edge.to === node.id).map((edge) => edge.from)),
  ]);
  return createTable(["Operator", "Role", "Received from"], rows);
}

/** @param {Receipt} receipt @param {Set<number>} trusted */
export function createLabelFigure(receipt, trusted) {
  const { ledgers, edges } = receipt.label;
  const states = ledgers.map((ledger) => selectTrustState(receipt, ledger, trusted));
  const nodes = ledgers.map((id, index) => ({ id, name: formatLedger(id), role: describeRole(receipt, id), ...states[index] }));
  const legend = [...new Set(states)].map(({ symbol, text, severity }) => createBadge(`${symbol} ${text}`, severity));
  const caption =
    ledgers.length === 1
      ? "The receipt is real if this operator is honest."
      : `The receipt is real if these ${ledgers.length} operators are honest. It has moved between them as shown.`;
  const table = createLabelTable(nodes, edges);
  return createElement(
    "div",
    {},
    createHint(caption),
    groupBadges(...legend),
    edges.length > MAX_DRAWN_EDGES ? table : createGraph(nodes, edges, `Label graph of ${formatLedgers(ledgers)}`, table),
  );
}
