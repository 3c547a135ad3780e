import { fetchResource, setResponsePreparation } from "./api.js";

const MAX_NAMED_LEDGERS = 5;

export let networkId = "";
export let noticePeriodMs = 0;
/** @type {string[]} */
export let operatorNames = [];
/** The names of the gateway's keys and accounts, by address. @type {Map<string, string>} */
export let keyNames = new Map();

/** The gateway's accounts, by address. @type {Map<string, Account>} */
export let accountsByAddress = new Map();

/** The decimals of the registered kinds. @type {Map<string, number>} */
let decimalsByKind = new Map();

/** The kinds that look like a code but are metal, which the first release could issue. @type {Set<string>} */
const metalCodes = new Set();

async function loadNetwork() {
  /** @type {{network: string, notice_period_seconds: number, ledgers: {operator: string}[], kinds: {kind: string, decimals: number}[]}} */
  const network = await fetchResource(["network"]);
  decimalsByKind = new Map(network.kinds.map(({ kind, decimals }) => [kind, decimals]));
  return network;
}

// A code that was registered after the page loaded must not be shown as a mass.
setResponsePreparation(async (body) => {
  const matches = JSON.stringify(body).matchAll(/"kind":"(?:invalid:|unverified:)?([A-Z][A-Z0-9]{2,11})"/g);
  const codes = [...matches].map((match) => match[1] ?? "").filter((code) => !decimalsByKind.has(code) && !metalCodes.has(code));
  if (codes.length === 0) return;
  await loadNetwork();
  for (const code of codes) metalCodes.add(code);
});

export async function loadNames() {
  const network = await loadNetwork();
  /** @type {{keys: {name: string, address: string}[]}} */
  const { keys } = await fetchResource(["keys"], { limit: "10000" });
  /** @type {{accounts: Account[]}} */
  const { accounts } = await fetchResource(["accounts"], { limit: "10000" });
  networkId = network.network;
  noticePeriodMs = network.notice_period_seconds * 1000;
  operatorNames = network.ledgers.map((ledger) => ledger.operator);
  keyNames = new Map([...accounts, ...keys].map((key) => [key.address, key.name]));
  accountsByAddress = new Map(accounts.map((account) => [account.address, account]));
}

/** @param {number} ledger */
export function formatLedger(ledger) {
  return operatorNames[ledger] ?? `ledger ${ledger}`;
}

/** @param {number[]} ledgers */
export function formatLedgers(ledgers) {
  return new Intl.ListFormat("en-GB").format(ledgers.map(formatLedger));
}

/** Names a few ledgers, and counts many. @param {number[]} ledgers */
export function summarizeLedgers(ledgers) {
  return ledgers.length > MAX_NAMED_LEDGERS ? `${ledgers.length} operators` : formatLedgers(ledgers);
}

/** @param {string | null} address */
export function formatOwner(address) {
  return address === null ? "" : (keyNames.get(address) ?? address);
}

/** @param {number | bigint} value */
export function formatNumber(value) {
  return value.toLocaleString("en-GB");
}

/** @param {number} count */
export function formatReceiptCount(count) {
  return `${formatNumber(count)} ${count === 1 ? "receipt" : "receipts"}`;
}

/**
 * Formats a decimal string exactly, in the unit of its kind.
 * @param {string} quantity @param {string} [kind]
 */
export function formatQuantity(quantity, kind = "") {
  const decimals = getDecimals(kind);
  if (decimals === undefined) {
    return decimalsByKind.has(kind.replace(/^invalid:/, "")) ? `${formatNumber(BigInt(quantity))} units` : formatMass(quantity);
  }
  const digits = quantity.padStart(decimals + 1, "0");
  const pointIndex = digits.length - decimals;
  const fraction = decimals > 0 ? `.${digits.slice(pointIndex)}` : "";
  return `${formatNumber(BigInt(digits.slice(0, pointIndex)))}${fraction} ${kind.replace(":", " ")}`;
}

/** @param {string} kind */
function getDecimals(kind) {
  return decimalsByKind.get(kind.replace(/^unverified:/, ""));
}

/** Adds the kind to formatQuantity, unless the unit names it. @param {string} quantity @param {string} kind */
export function describeQuantity(quantity, kind) {
  return getDecimals(kind) !== undefined ? formatQuantity(quantity, kind) : `${formatQuantity(quantity, kind)} of ${kind}`;
}

/** Uses the largest metric unit that the mass reaches. @param {string} milligrams */
function formatMass(milligrams) {
  const unitIndex = Math.min(Math.floor((milligrams.length - 1) / 3), 3);
  const pointIndex = milligrams.length - 3 * unitIndex;
  const fraction = milligrams.slice(pointIndex).replace(/0+$/, "");
  return `${formatNumber(BigInt(milligrams.slice(0, pointIndex)))}${fraction && `.${fraction}`} ${["mg", "g", "kg", "t"][unitIndex]}`;
}
