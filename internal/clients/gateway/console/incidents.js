import { createDownloadButton } from "./buttons.js";
import { createElement, createLink, createNotice, createSection } from "./elements.js";
import { createFailureNotice } from "./errors.js";
import { incidentReport, listRemainingLedgers } from "./faults.js";
import { formatLedger, summarizeLedgers } from "./names.js";

/** @param {Incident} incident */
function createIncidentSection({ accused, description, committed_by: committedBy = [] }) {
  const [ledger, name] = [String(accused), formatLedger(accused)];
  return createSection(
    `${name} is faulty`,
    createNotice(description, "bad", `Every receipt whose label names ${name} is tainted. Do not accept one.`),
    createElement(
      "p",
      {},
      `${committedBy.length} of ${listRemainingLedgers().length} ledgers show the taint. `,
      createLink("holdings", "", "Check your receipts"),
      " · ",
      createLink("exposure", ledger, "Show the exposure"),
    ),
    createDownloadButton("Download evidence", ["ledgers", ledger, "evidence"], `ledger-${ledger}.evidence.json`),
  );
}

/** @param {Dispute} dispute */
function createDisputeSection({ accused, description, reported_by: reportedBy }) {
  const name = formatLedger(accused);
  const consequence = `Receipts whose labels name ${name} are disputed at ${summarizeLedgers(reportedBy)}. Do not accept one until it answers.`;
  return createSection(`${name} has an unanswered challenge`, createNotice(description, "bad", consequence));
}

/** @returns {Content[]} */
function renderIncidents() {
  const { incidents, disputes, failures } = incidentReport;
  const emptyNotice =
    failures.length === 0
      ? createNotice("No ledger is known to be faulty.", "good")
      : createNotice("No ledger that answered knows of a faulty ledger.", "");
  return [
    createElement("h1", {}, "Incidents"),
    createFailureNotice(failures),
    incidents.length + disputes.length === 0 ? emptyNotice : "",
    ...incidents.map(createIncidentSection),
    ...disputes.map(createDisputeSection),
  ];
}

/** Every page loads incidentReport, so this one fetches nothing. @returns {Promise<View>} */
export async function loadIncidentList() {
  return { render: renderIncidents };
}
