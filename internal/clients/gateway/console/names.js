import { fetchResource } from "./api.js";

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

export async function loadNames() {
  /** @type {{network: string, notice_period_seconds: number, ledgers: {operator: string}[], kinds: {kind: string, decimals: number}[]}} */
  const network = await fetchResource(["network"]);
  /** @type {{keys: {name: string, address: string}[]}} */
  const { keys } = await fetchResource(["keys"], { limit: "10000" });
  /** @type {{accounts: Account[]}} */
  const { accounts } = await fetchResource(["accounts"], { limit: "10000" });
  networkId = network.network;
  noticePeriodMs = network.notice_period_seconds * 1000;
  decimalsByKind = new Map(network.kinds.map(({ kind, decimals }) => [kind, decimals]));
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
  const decimals = decimalsByKind.get(kind);
  if (decimals === undefined) {
    // A code that was registered after the page loaded must not be shown as a mass.
    return /^(invalid:)?[A-Z][A-Z0-9]{2,11}$/.test(kind) ? `${formatNumber(BigInt(quantity))} units` : formatMass(quantity);
  }
  const digits = quantity.padStart(decimals + 1, "0");
  const pointIndex = digits.length - decimals;
  return `${formatNumber(BigInt(digits.slice(0, pointIndex)))}${decimals > 0 ? `.${digits.slice(pointIndex)}` : ""} ${kind}`;
}

/** Adds the kind to formatQuantity, unless the unit names it. @param {string} quantity @param {string} kind */
export function describeQuantity(quantity, kind) {
  return decimalsByKind.has(kind) ? formatQuantity(quantity, kind) : `${formatQuantity(quantity, kind)} of ${kind}`;
}

/** Uses the largest metric unit that the mass reaches. @param {string} milligrams */
function formatMass(milligrams) {
  const unitIndex = Math.min(Math.floor((milligrams.length - 1) / 3), 3);
  const pointIndex = milligrams.length - 3 * unitIndex;
  const fraction = milligrams.slice(pointIndex).replace(/0+$/, "");
  return `${formatNumber(BigInt(milligrams.slice(0, pointIndex)))}${fraction && `.${fraction}`} ${["mg", "g", "kg", "t"][unitIndex]}`;
}
