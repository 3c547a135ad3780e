import { fetchResource } from "./api.js";
import { createElement, createIdLink, createLink, createNotice, createSection, createTime, formatLocation } from "./elements.js";
import { createErrorNotice, createFailureNotice } from "./errors.js";
import { areOutagesKnown, networkStatus } from "./faults.js";
import { formatLedger, formatLedgers, keyNames, operatorNames } from "./names.js";
import { expandShortId } from "./short_ids.js";
import { createTable, describeEmptyList } from "./tables.js";

/** @param {string} text */
function selectPage(text) {
  if (/^tessera1[0-9a-z]{58}$/i.test(text)) return "holdings";
  if (/^[0-9a-f]{32}$/i.test(text)) return "receipt";
  return /^[0-9a-f]{64}$/i.test(text) ? "order" : "warrant";
}

/** Returns the location of the result for text. Digits without an ellipsis may also be a warrant number. @param {string} text */
export function selectSearchLocation(text) {
  const ids = /^[….]/.test(text) ? expandShortId(text) : null;
  const argument = ids?.length === 1 ? ids[0] : text;
  return formatLocation(selectPage(argument), argument);
}

/** Returns what else text names besides a warrant: IDs, keys and operators. @param {string} text @returns {Content} */
function renderOtherMatches(text) {
  const ids = expandShortId(text);
  const isMatch = (/** @type {string} */ name) => name.toLowerCase() === text.toLowerCase();
  const links = [
    ...(ids ?? []).map((id) => createLink(selectPage(id), id, `The ${selectPage(id)} ${id}`)),
    ...[...keyNames].filter(([, name]) => isMatch(name)).map(([address, name]) => createLink("holdings", address, `Holdings of ${name}`)),
    ...operatorNames.filter(isMatch).map((name) => createLink("exposure", name, `Exposure to ${name}`)),
  ];
  if (links.length > 0) return createSection("Matches", ...links.map((link) => createElement("p", {}, link)));
  const advice = "A receipt ID has 32 digits and an order ID has 64. Follow the link in the table that shows it, or ask for the whole ID.";
  return ids ? createNotice("This looks like part of an ID.", "", advice) : "";
}

/** @param {{events: Required<LedgerEvent>[], failures: Failure[]}} result @returns {Content[]} */
function renderWarrants({ events, failures }) {
  const rows = events.map((event) => [
    createIdLink("receipt", event.receipts[0].id),
    formatLedger(event.ledger),
    event.description,
    createTime(event.time),
  ]);
  const { retired } = networkStatus;
  const unsearched = [...failures, ...retired.map((ledger) => ({ ledger, code: "ledger_retired" }))];
  return [
    createFailureNotice(failures),
    retired.length > 0 ? createNotice(`Retired ledgers were not searched: ${formatLedgers(retired)}.`, "warning") : "",
    createTable(["Receipt", "Issuer", "Details", "Time (UTC)"], rows, describeEmptyList(unsearched)),
  ];
}

/** Returns an element that fills itself if an unknown ID is a warrant number. @param {string} number */
export function createWarrantMatches(number) {
  const container = createElement("div", {});
  fetchResource(["warrants"], { number }).then(
    (result) => container.append(result.events.length > 0 ? createSection("Warrants with this number", ...renderWarrants(result)) : ""),
    () => container.append(createLink("warrant", number, "Search for a warrant with this number")),
  );
  return container;
}

/** @param {string} text @returns {Promise<View>} */
export async function loadSearch(text) {
  // A role that cannot search warrants still gets the other matches.
  const [warrants] = await Promise.allSettled([fetchResource(["warrants"], { number: text })]);
  const render = () => [
    createElement("h1", {}, `Search for ${text}`),
    renderOtherMatches(text),
    createSection(
      "Warrants with this number",
      ...(warrants.status === "fulfilled" ? renderWarrants(warrants.value) : [createErrorNotice(warrants.reason)]),
    ),
  ];
  return { state: warrants, isSnapshot: warrants.status === "fulfilled" && areOutagesKnown(warrants.value.failures), render };
}
