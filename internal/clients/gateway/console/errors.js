import { ApiError } from "./api.js";
import { createElement, createNotice } from "./elements.js";
import { formatLedgers, summarizeLedgers } from "./names.js";

export const OUTAGE_ADVICE = "Its receipts and orders cannot be checked until it answers. If this lasts, contact its operator.";

/** The summary and the advice for each error code. @type {Record<string, [string, string]>} */
const ERROR_TEXTS = {
  permission_denied: [
    "Your role cannot do this.",
    "The gateway's certificate or your token does not permit it. Ask the ledger's operator or an auditor.",
  ],
  certificate_refused: ["The ledgers refuse the gateway's certificate.", "It may be expired or revoked. Ask the authority for a new one."],
  unavailable: ["A ledger is not answering.", OUTAGE_ADVICE],
  gateway_unavailable: ["The gateway is not answering.", "Nothing can be checked until it answers."],
  cursor_expired: ["This list is out of date.", "Reload the page."],
};

/** Describes the ledgers that failed with each code. @type {Record<string, (ledgers: number[]) => string>} */
const FAILURE_FORMATTERS = {
  unavailable: describeOutage,
  permission_denied: (ledgers) => `Your role cannot do this at ${summarizeLedgers(ledgers)}.`,
  certificate_refused: (ledgers) => `The gateway's certificate is refused by ${formatLedgers(ledgers)}.`,
};

/** @param {number[]} ledgers */
export function describeOutage(ledgers) {
  return `${formatLedgers(ledgers)} ${ledgers.length === 1 ? "is" : "are"} not answering.`;
}

/** @param {unknown} error */
export function summarizeError(error) {
  if (!(error instanceof ApiError)) return String(error);
  return error.unavailableLedgers.length > 0 ? describeOutage(error.unavailableLedgers) : (ERROR_TEXTS[error.code]?.[0] ?? error.message);
}

/** @param {unknown} error */
export function createErrorNotice(error) {
  if (!(error instanceof ApiError && error.code in ERROR_TEXTS)) return createNotice(summarizeError(error), "bad");
  const details = createElement("details", {}, createElement("summary", {}, "Technical details"), error.message);
  return createNotice(summarizeError(error), "warning", ERROR_TEXTS[error.code][1], details);
}

/** @param {Failure[]} failures @returns {Content} */
export function createFailureNotice(failures) {
  if (failures.length === 0) return "";
  const causes = Object.entries(FAILURE_FORMATTERS).flatMap(([code, formatCause]) => {
    const ledgers = failures.filter((failure) => failure.code === code).map((failure) => failure.ledger);
    return ledgers.length === 0 ? [] : [formatCause(ledgers)];
  });
  return createNotice("This result is incomplete.", "warning", causes.join(" "));
}

/** @param {Page} page @returns {Failure[]} */
export function listFailures({ failures = [], unavailable_ledgers: unavailable = [] }) {
  return [...failures, ...unavailable.map((ledger) => ({ ledger, code: "unavailable" }))];
}
