import { createElement } from "./elements.js";
import { selectLayout } from "./graph_layout.js";
import { escapeControls } from "./text.js";

const LINE_HEIGHT = 15;
const NODE_PADDING = 7;
/** The part of the width at which a name wraps, so that the two columns of a merge fit. */
const MAX_NAME_FRACTION = 0.37;
// These match the rules for .name and .role in style.css.
const NAME_FONT = "600 14px system-ui, sans-serif";
const ROLE_FONT = "12px system-ui, sans-serif";

/** @typedef {GraphNode & {lines: string[]}} WrappedNode */

const measuringContext = /** @type {CanvasRenderingContext2D} */ (createElement("canvas", {}).getContext("2d"));

/** @param {string} tag @param {Record<string, string | number>} attributes @param {Content[]} children */
function createShape(tag, attributes, ...children) {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, String(value));
  shape.append(...children);
  return shape;
}

/** @param {string} text @param {string} font */
function measureText(text, font) {
  measuringContext.font = font;
  return measuringContext.measureText(text).width;
}

/** Returns the lines of a node's name, broken between words. @param {GraphNode} node @param {number} maxWidth */
function wrapName({ symbol, name }, maxWidth) {
  const [firstWord, ...otherWords] = escapeControls(name).split(" ");
  const lines = [`${symbol} ${firstWord}`];
  for (const word of otherWords) {
    const joined = `${lines.at(-1)} ${word}`;
    if (measureText(joined, NAME_FONT) <= maxWidth) lines[lines.length - 1] = joined;
    else lines.push(word);
  }
  return lines;
}

/** Returns a size that holds the text of any of nodes. @param {WrappedNode[]} nodes */
function measureNodes(nodes) {
  const widths = nodes.flatMap(({ lines, role }) => [...lines.map((line) => measureText(line, NAME_FONT)), measureText(role, ROLE_FONT)]);
  const lineCount = 1 + Math.max(...nodes.map((node) => node.lines.length));
  return { width: Math.ceil(Math.max(...widths)) + 2 * NODE_PADDING, height: lineCount * LINE_HEIGHT + 2 * NODE_PADDING };
}

/** @param {WrappedNode} node @param {import("./graph_layout.js").Point} center @param {import("./graph_layout.js").Size} size */
function drawNode({ lines, role, severity }, center, { width, height }) {
  const texts = [...lines, role].map((line, index) =>
    createShape("text", { class: index < lines.length ? "name" : "role", y: (index - lines.length / 2) * LINE_HEIGHT }, line),
  );
  const box = createShape("rect", { x: -width / 2, y: -height / 2, width, height, rx: 8 });
  return createShape("g", { class: severity, transform: `translate(${center.x} ${center.y})` }, box, ...texts);
}

/** @param {GraphNode[]} graphNodes @param {Edge[]} edges @param {number} maxWidth */
function drawGraph(graphNodes, edges, maxWidth) {
  const nodes = graphNodes.map((node) => ({ ...node, lines: wrapName(node, MAX_NAME_FRACTION * maxWidth) }));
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
 * Returns an element that draws the graph for its current width, or shows fallback if no layout fits.
 * @param {GraphNode[]} nodes @param {Edge[]} edges @param {string} description @param {HTMLElement} fallback
 */
export function createGraph(nodes, edges, description, fallback) {
  const viewport = createElement("div", { className: "graph", role: "img", ariaLabel: description });
  // Drawing changes the viewport's height, so an empty sibling reports the width.
  const widthProbe = createElement("div", {});
  const observer = new ResizeObserver(() => {
    if (!widthProbe.isConnected) return observer.disconnect();
    const drawing = drawGraph(nodes, edges, widthProbe.clientWidth);
    const isTooWide = Number(drawing.getAttribute("width")) > widthProbe.clientWidth;
    viewport.replaceChildren(drawing);
    widthProbe.nextSibling?.replaceWith(isTooWide ? fallback : viewport);
  });
  observer.observe(widthProbe);
  return createElement("div", {}, widthProbe, viewport);
}
