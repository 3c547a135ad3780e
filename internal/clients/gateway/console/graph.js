import { createElement } from "./elements.js";
import { selectLayout } from "./graph_layout.js";

const NODE_HEIGHT = 40;
const NODE_PADDING = 10;
// These match the rules for .name and .role in style.css.
const NAME_FONT = "600 14px system-ui, sans-serif";
const ROLE_FONT = "12px system-ui, sans-serif";

/** @param {string} tag @param {Record<string, string | number>} attributes @param {Content[]} children */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/** Returns a size that holds the text of any of nodes. @param {GraphNode[]} nodes */
function measureNodes(nodes) {
  const context = /** @type {CanvasRenderingContext2D} */ (createElement("canvas", {}).getContext("2d"));
  const measureText = (/** @type {string} */ text, /** @type {string} */ font) => {
    context.font = font;
    return context.measureText(text).width;
  };
  const widths = nodes.flatMap((node) => [measureText(`${node.symbol} ${node.name}`, NAME_FONT), measureText(node.role, ROLE_FONT)]);
  return { width: Math.ceil(Math.max(...widths)) + 2 * NODE_PADDING, height: NODE_HEIGHT };
}

/** @param {GraphNode} node @param {import("./graph_layout.js").Point} center @param {import("./graph_layout.js").Size} size */
function drawNode({ name, role, severity, symbol }, center, { width, height }) {
  return createShape(
    "g",
    { class: severity, transform: `translate(${center.x} ${center.y})` },
    createShape("rect", { x: -width / 2, y: -height / 2, width, height, rx: 8 }),
    createShape("text", { class: "name", y: -2 }, `${symbol} ${name}`),
    createShape("text", { class: "role", y: 13 }, role),
  );
}

/** @param {GraphNode[]} nodes @param {Edge[]} edges @param {number} maxWidth */
function drawGraph(nodes, edges, maxWidth) {
  const nodeSize = measureNodes(nodes);
  const ids = nodes.map((node) => node.id);
  const { width, height, centers, paths } = selectLayout(ids, edges, nodeSize, maxWidth);
  const marker = { id: "arrow", viewBox: "0 0 10 10", refX: 10, refY: 5, markerWidth: 6, markerHeight: 6, orient: "auto" };
  return createShape(
    "svg",
    { width, height },
    createShape("marker", marker, createShape("path", { d: "M 0 0 L 10 5 L 0 10 z" })),
    ...paths.map((path) => createShape("path", { class: "edge", d: path, "marker-end": "url(#arrow)" })),
    ...nodes.map((node, index) => drawNode(node, centers[index], nodeSize)),
  );
}

/**
 * Returns an element that draws the graph for its current width, and scrolls if no layout fits.
 * @param {GraphNode[]} nodes @param {Edge[]} edges @param {string} description
 */
export function createGraph(nodes, edges, description) {
  const viewport = createElement("div", { className: "graph", role: "img", ariaLabel: description });
  // Drawing changes the viewport's height, so an empty sibling reports the width.
  const widthProbe = createElement("div", {});
  const observer = new ResizeObserver(() => {
    if (widthProbe.isConnected) viewport.replaceChildren(drawGraph(nodes, edges, widthProbe.clientWidth));
    else observer.disconnect();
  });
  observer.observe(widthProbe);
  return createElement("div", {}, widthProbe, viewport);
}
