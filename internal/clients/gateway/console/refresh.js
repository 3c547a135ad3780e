import { createElement, createHint, createLink, createNotice } from "./elements.js";
import { createErrorNotice, summarizeError } from "./errors.js";
import { computeFaultKey, listFaultyLedgers, loadIncidents } from "./faults.js";
import { formatLedgers, loadNames } from "./names.js";

const REFRESH_INTERVAL_MS = 2000;
/** The effects of an incident, such as replacements after a retirement, follow its report. A snapshot is loaded again after these delays. */
const FOLLOW_UP_DELAYS_MS = [5000, 20_000, 60_000];

function createFaultBanner() {
  const faulty = listFaultyLedgers();
  if (faulty.length === 0) return "";
  return createNotice(`Faulty in this network: ${formatLedgers(faulty)}.`, "bad banner", createLink("incidents", "", "Details"));
}

/** @param {unknown} error @returns {View} */
function createErrorView(error) {
  return { state: summarizeError(error), render: () => [createErrorNotice(error)] };
}

/** A snapshot keeps its time, because its state omits later pages. @param {View} view @param {Date} renderedAt */
function describeFreshness(view, renderedAt) {
  const time = `${(view.isSnapshot ? renderedAt : new Date()).toISOString().slice(11, 19)} UTC`;
  return view.isSnapshot
    ? `As of ${time}. A new incident updates this page; reload it to see other changes.`
    : `Checked at ${time}. This page updates itself.`;
}

/**
 * Shows the result of loadView in container, and keeps it current until signal aborts.
 * If a check fails, its error replaces the page, so that no outdated verdict stays in view.
 * @param {HTMLElement} container @param {() => Promise<View>} loadView @param {AbortSignal} signal
 */
export async function showLiveView(container, loadView, signal) {
  const content = createElement("div", {}, createHint("Loading…"));
  const footer = createElement("footer", {});
  container.replaceChildren(content, footer);
  let [shownKey, hasNames, renderedAt] = ["", false, new Date()];
  /** The fault key at which the snapshot in view was loaded. @type {string | undefined} */
  let snapshotKey;
  /** @type {number[]} */
  let followUpTimesMs = [];

  /**
   * An unchanged page keeps its elements, and so the user's focus and selection.
   * @param {View} view @param {string} [faultKey] from before view was loaded
   */
  function showView(view, faultKey) {
    snapshotKey = view.isSnapshot ? faultKey : undefined;
    const key = JSON.stringify([computeFaultKey(), view.state]);
    if (key !== shownKey) {
      content.replaceChildren(createFaultBanner(), ...view.render());
      [shownKey, renderedAt] = [key, new Date()];
    }
    footer.textContent = describeFreshness(view, renderedAt);
  }

  async function refreshView() {
    await Promise.all([loadIncidents(), hasNames || loadNames()]);
    hasNames = true;
    const [faultKey, nowMs] = [computeFaultKey(), performance.now()];
    if (snapshotKey === faultKey && followUpTimesMs.every((timeMs) => timeMs > nowMs)) return;
    if (snapshotKey !== undefined && snapshotKey !== faultKey) followUpTimesMs = FOLLOW_UP_DELAYS_MS.map((delayMs) => nowMs + delayMs);
    followUpTimesMs = followUpTimesMs.filter((timeMs) => timeMs > nowMs);
    const view = await loadView().catch(createErrorView);
    if (!signal.aborted) showView(view, faultKey);
  }

  while (!signal.aborted) {
    await refreshView().catch((error) => showView(createErrorView(error)));
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MS));
  }
}
