// What every page must know about the network: which ledgers are faulty, and which do not answer.
import { fetchResource } from "./api.js";

/** A page whose taint cannot be checked for this long is replaced by an error. */
const CHECK_TIMEOUT_MS = 10_000;
/** A replica that hangs delays the status, which must not delay the display of a new taint by more than this. */
const MAX_STATUS_DELAY_MS = 500;

/** @type {IncidentReport} */
export let incidentReport = { incidents: [], disputes: [], failures: [] };

/** Two replicas suffice to report incidents, so only the status shows a lost quorum. @type {NetworkStatus} */
export let networkStatus = { ledgers: [], retired: [], timeMs: 0 };

/** @type {Promise<void> | undefined} */
let pendingStatus;

async function fetchStatus() {
  const timeMs = performance.now();
  /** @type {{ledgers: LedgerStatus[], retired?: number[]}} */
  const { ledgers, retired = [] } = await fetchResource(["status"]);
  networkStatus = { ledgers, retired, timeMs };
}

export function loadStatus() {
  pendingStatus ??= fetchStatus().finally(() => {
    pendingStatus = undefined;
  });
  return pendingStatus;
}

export async function loadIncidents() {
  const delay = new Promise((resolve) => setTimeout(resolve, MAX_STATUS_DELAY_MS));
  const status = networkStatus.timeMs === 0 ? loadStatus() : Promise.race([loadStatus(), delay]);
  [incidentReport] = await Promise.all([fetchResource(["incidents"], {}, CHECK_TIMEOUT_MS), status]);
}

export function listRemainingLedgers() {
  return networkStatus.ledgers.map((status) => status.ledger);
}

export function listFaultyLedgers() {
  return incidentReport.incidents.map((incident) => incident.accused);
}

export function listUnavailableLedgers() {
  const failed = incidentReport.failures.filter((failure) => failure.code === "unavailable").map((failure) => failure.ledger);
  return networkStatus.ledgers.filter((status) => !status.ready || failed.includes(status.ledger)).map((status) => status.ledger);
}

/** Reports whether the fault key will change when the outages among failures end. @param {Failure[]} failures */
export function areOutagesKnown(failures) {
  return failures.every(({ ledger, code }) => code !== "unavailable" || listUnavailableLedgers().includes(ledger));
}

/** Includes the faults that became known after receipt was read or saved. @param {Receipt} receipt */
export function listTaintingLedgers(receipt) {
  const faulty = [...receipt.tainted_by, ...listFaultyLedgers()];
  return receipt.label.ledgers.filter((ledger) => faulty.includes(ledger));
}

/** @param {Receipt} receipt */
export function isSuspect(receipt) {
  return listTaintingLedgers(receipt).length + receipt.disputed_by.length > 0;
}

/** Returns a text that changes whenever the known faults, disputes, outages or retirements do. */
export function computeFaultKey() {
  const faults = incidentReport.incidents.map(({ accused, committed_by }) => [accused, committed_by]);
  return JSON.stringify([faults, incidentReport.disputes, listUnavailableLedgers(), networkStatus.retired]);
}
