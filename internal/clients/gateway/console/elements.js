// Every string becomes a text node, so no ledger's or user's text is parsed as HTML.
import { shortenId } from "./short_ids.js";
import { createTextNodes } from "./text.js";

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Partial<HTMLElementTagNameMap[Tag]>} properties
 * @param {Content[]} children
 * @returns {HTMLElementTagNameMap[Tag]}
 */
export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.flatMap((child) => (typeof child === "string" ? createTextNodes(child) : child)));
  return element;
}

/** @param {string} title @param {Content[]} children */
export function createSection(title, ...children) {
  return createElement("section", { ariaLabel: title }, createElement("h2", {}, title), ...children);
}

/** @param {string} text @param {string} severity */
export function createBadge(text, severity = "") {
  return createElement("span", { className: `badge ${severity}` }, text);
}

/** @param {Content[]} badges */
export function groupBadges(...badges) {
  return createElement("span", { className: "badges" }, ...badges);
}

/** @param {string} text @param {string} severity @param {Content[]} details */
export function createNotice(text, severity, ...details) {
  const explanation = details.length > 0 ? createElement("div", {}, ...details) : "";
  return createElement("div", { className: `notice ${severity}` }, createElement("strong", {}, text), explanation);
}

/** @param {Content[]} children */
export function createHint(...children) {
  return createElement("p", { className: "muted" }, ...children);
}

/** @param {[string, Content][]} fields */
export function createFieldList(fields) {
  return createElement("dl", {}, ...fields.flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]));
}

/** @param {string} time in RFC 3339 */
export function createTime(time) {
  return createElement("time", { dateTime: time }, new Date(time).toISOString().slice(0, 19).replace("T", " "));
}

/** @param {string} page @param {string} argument */
export function formatLocation(page, argument) {
  return `#/${page}/${encodeURIComponent(argument)}`;
}

/** @param {string} page @param {string} argument @param {Content} content */
export function createLink(page, argument, content) {
  return createElement("a", { href: formatLocation(page, argument) }, content);
}

/** @param {"order" | "receipt" | `receipt/${string}`} page @param {string} id */
export function createIdLink(page, id) {
  return createLink(page, id, createElement("code", { title: id }, shortenId(id)));
}

/**
 * Links to the copy of a receipt that a row shows, which need not be the one that a search for its ID finds.
 * @param {{id: string, controller: number | null, variant?: number}} receipt @param {boolean} isSuspect whether the row is tainted or disputed
 */
export function createCopyLink({ id, controller, variant }, isSuspect) {
  const scope = [controller, isSuspect ? "suspect" : "", variant].join("-").replace(/-+$/, "");
  return createIdLink(controller === null ? "receipt" : `receipt/${scope}`, id);
}
