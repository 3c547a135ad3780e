import { formatLedger, formatLedgers } from "./names.js";

const NODE_WIDTH = 128;
const NODE_HEIGHT = 46;
const NODE_SPACING = 140;
const MAX_NAME_LENGTH = 14;

/** @typedef {{x: number, y: number}} Point */

/** @param {string} tag @param {Record<string, string | number>} attributes @param {Content[]} children */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/**
 * Places the ledgers on an ellipse, which suits a graph with cycles.
 * @param {number[]} ledgers
 * @returns {Record<number, Point>}
 */
function computeLayout(ledgers) {
  const radius = ledgers.length === 1 ? 0 : Math.max(170, (NODE_SPACING * ledgers.length) / (2 * Math.PI));
  return Object.fromEntries(
    ledgers.map((ledger, index) => {
      const angle = Math.PI + (2 * Math.PI * index) / ledgers.length;
      return [ledger, { x: radius * Math.cos(angle), y: 0.55 * radius * Math.sin(angle) }];
    }),
  );
}

/**
 * Returns where the line from a node's center toward target leaves the node.
 * @param {Point} center @param {Point} target
 */
function formatBorderPoint(center, target) {
  const [deltaX, deltaY] = [target.x - center.x, target.y - center.y];
  const scale = Math.min((NODE_WIDTH / 2 + 3) / Math.abs(deltaX), (NODE_HEIGHT / 2 + 3) / Math.abs(deltaY));
  return `${center.x + scale * deltaX} ${center.y + scale * deltaY}`;
}

/**
 * An edge is curved, so that it does not hide the opposite edge.
 * @param {Point} from @param {Point} to
 */
function drawEdge(from, to) {
  const control = { x: (from.x + to.x) / 2 + 0.1 * (to.y - from.y), y: (from.y + to.y) / 2 - 0.1 * (to.x - from.x) };
  const path = `M ${formatBorderPoint(from, control)} Q ${control.x} ${control.y} ${formatBorderPoint(to, control)}`;
  return createShape("path", { class: "edge", d: path, "marker-end": "url(#arrow)" });
}

/** @param {Receipt} receipt @param {number} ledger @param {Point} center @param {boolean} isTrusted */
function drawNode(receipt, ledger, center, isTrusted) {
  const isFaulty = receipt.tainted_by.includes(ledger);
  const roles = [
    receipt.backing.some((share) => share.issuer === ledger) && "issuer",
    receipt.controller === ledger && "controller",
    isFaulty && "faulty",
  ];
  const name = formatLedger(ledger);
  return createShape(
    "g",
    { class: isFaulty ? "bad" : isTrusted ? "good" : "warning", transform: `translate(${center.x} ${center.y})` },
    createShape("title", {}, `${name} (ledger ${ledger})`),
    createShape("rect", { x: -NODE_WIDTH / 2, y: -NODE_HEIGHT / 2, width: NODE_WIDTH, height: NODE_HEIGHT, rx: 8 }),
    createShape("text", { y: -2 }, name.length > MAX_NAME_LENGTH ? `${name.slice(0, MAX_NAME_LENGTH - 1)}…` : name),
    createShape(
      "text",
      { class: "role", y: 14 },
      roles.filter(Boolean).join(", ") || (receipt.moved_to === ledger ? "destination" : "intermediary"),
    ),
  );
}

/** @param {Receipt} receipt @param {Set<number>} trusted */
export function drawLabelGraph(receipt, trusted) {
  const { ledgers, edges } = receipt.label;
  const centers = computeLayout(ledgers);
  const width = 2 * Math.max(...ledgers.map((ledger) => Math.abs(centers[ledger].x))) + NODE_WIDTH + 16;
  const height = 2 * Math.max(...ledgers.map((ledger) => Math.abs(centers[ledger].y))) + NODE_HEIGHT + 16;
  const marker = { id: "arrow", viewBox: "0 0 10 10", refX: 9, refY: 5, markerWidth: 7, markerHeight: 7, orient: "auto" };
  return createShape(
    "svg",
    {
      role: "img",
      "aria-label": `Label graph of ${formatLedgers(ledgers)}`,
      width,
      height,
      viewBox: `${-width / 2} ${-height / 2} ${width} ${height}`,
    },
    createShape("marker", marker, createShape("path", { d: "M 0 0 L 10 5 L 0 10 z" })),
    ...edges.map((edge) => drawEdge(centers[edge.from], centers[edge.to])),
    ...ledgers.map((ledger) => drawNode(receipt, ledger, centers[ledger], trusted.has(ledger))),
  );
}
