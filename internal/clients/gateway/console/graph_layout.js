import { Graph, layout } from "./third_party/dagre.esm.js";

/** @typedef {{x: number, y: number}} Point */
/** @typedef {{width: number, height: number}} Size */
/** @typedef {Size & {centers: Point[], paths: string[]}} Layout the centers of the nodes, and the SVG paths of the edges */

/** Ranks follow each other along axis. The nodes of one rank are side by side along crossAxis. */
const DIRECTIONS = /** @type {const} */ ([
  { rankdir: "LR", axis: "x", crossAxis: "y", length: "width", breadth: "height", ranksep: 140 },
  { rankdir: "LR", axis: "x", crossAxis: "y", length: "width", breadth: "height", ranksep: 40 },
  { rankdir: "TB", axis: "y", crossAxis: "x", length: "height", breadth: "width", ranksep: 30 },
]);
/** The straight end of an edge, which carries the arrowhead. */
const ARROW_LENGTH = 9;
/** Separates the ends of an edge against the direction of the ranks from those of the other edges. */
const BACKWARD_OFFSET = 0.3;

/** @typedef {typeof DIRECTIONS[number]} Direction */

/**
 * Returns a path that is straight within each rank and curves only between ranks, so that it crosses no node.
 * @param {Point[]} points one for each rank, from the source's center to the target's
 * @param {Direction} direction @param {Size} nodeSize
 */
function formatPath(points, { axis, crossAxis, length, breadth }, nodeSize) {
  const lastIndex = points.length - 1;
  const sign = Math.sign(points[lastIndex][axis] - points[0][axis]);
  const halfLength = (sign * nodeSize[length]) / 2;
  const formatPoint = (/** @type {number} */ index, /** @type {number} */ position) => {
    const offset = sign < 0 && (index === 0 || index === lastIndex) ? BACKWARD_OFFSET * nodeSize[breadth] : 0;
    const point = { [axis]: position, [crossAxis]: points[index][crossAxis] + offset };
    return `${point.x} ${point.y}`;
  };
  let path = `M ${formatPoint(0, points[0][axis] + halfLength)}`;
  for (let index = 1; index <= lastIndex; index++) {
    const center = points[index][axis];
    const curveEnd = center - halfLength - sign * ARROW_LENGTH;
    const middle = (points[index - 1][axis] + halfLength + curveEnd) / 2;
    path += ` C ${formatPoint(index - 1, middle)} ${formatPoint(index, middle)} ${formatPoint(index, curveEnd)}`;
    path += ` L ${formatPoint(index, index === lastIndex ? center - halfLength : center + halfLength)}`;
  }
  return path;
}

/** @param {number[]} ids @param {Edge[]} edges @param {Size} nodeSize @param {Direction} direction @returns {Layout} */
function computeLayout(ids, edges, nodeSize, direction) {
  const { rankdir, ranksep } = direction;
  const graph = new Graph().setGraph({ rankdir, ranksep, nodesep: 10, edgesep: 12, marginx: 2, marginy: 2 });
  for (const id of ids) graph.setNode(String(id), { ...nodeSize });
  for (const { from, to } of edges) graph.setEdge(String(from), String(to), {});
  layout(graph);
  const getCenter = (/** @type {number} */ id) => graph.node(String(id));
  const paths = edges.map(({ from, to }) => {
    /** Dagre alternates between a point in a rank and one between two ranks. @type {Point[]} */
    const points = graph.edge(String(from), String(to)).points;
    const crossedRanks = points.filter((_, index) => index % 2 === 0).slice(1, -1);
    return formatPath([getCenter(from), ...crossedRanks, getCenter(to)], direction, nodeSize);
  });
  const { width, height } = graph.graph();
  return { width, height, centers: ids.map(getCenter), paths };
}

/**
 * Returns the lowest layout that fits maxWidth, or else the narrowest. It is never scaled, so its text stays legible.
 * @param {number[]} ids @param {Edge[]} edges @param {Size} nodeSize @param {number} maxWidth
 */
export function selectLayout(ids, edges, nodeSize, maxWidth) {
  const layouts = DIRECTIONS.map((direction) => computeLayout(ids, edges, nodeSize, direction));
  return layouts.sort((a, b) => Math.max(a.width, maxWidth) - Math.max(b.width, maxWidth) || a.height - b.height)[0];
}
