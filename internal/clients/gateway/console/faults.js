// What every page must know about the network: which ledgers are faulty, and which do not answer.
import { fetchResource } from "./api.js";

/** A page whose taint cannot be checked for this long is replaced by an error. */
const CHECK_TIMEOUT_MS = 10_000;

/** @type {IncidentReport} */
export let incidentReport = { incidents: [], disputes: [], failures: [] };

export async function loadIncidents() {
  incidentReport = await fetchResource(["incidents"], {}, CHECK_TIMEOUT_MS);
}

export function listFaultyLedgers() {
  return incidentReport.incidents.map((incident) => incident.accused);
}

export function listUnavailableLedgers() {
  return incidentReport.failures.filter((failure) => failure.code === "unavailable").map((failure) => failure.ledger);
}

/** Includes the faults that became known after receipt was read or saved. @param {Receipt} receipt */
export function listTaintingLedgers(receipt) {
  const faulty = [...receipt.tainted_by, ...listFaultyLedgers()];
  return receipt.label.ledgers.filter((ledger) => faulty.includes(ledger));
}

/** Returns a text that changes whenever the known faults, disputes or outages do. */
export function computeFaultKey() {
  const faults = incidentReport.incidents.map(({ accused, committed_by }) => [accused, committed_by]);
  return JSON.stringify([faults, incidentReport.disputes, listUnavailableLedgers()]);
}
