// Ledgers find a receipt or an order only by its whole ID, so the tab records the IDs that it has shortened.

const SHORT_ID_LENGTH = 8;
/** Beyond this count, the oldest ID is dropped. */
const MAX_RECORDED_IDS = 100_000;

/** @type {Set<string>} */
const recordedIds = new Set();

/** @param {string} id */
export function shortenId(id) {
  recordedIds.add(id);
  if (recordedIds.size > MAX_RECORDED_IDS) {
    const [oldest] = recordedIds;
    recordedIds.delete(oldest);
  }
  return `…${id.slice(-SHORT_ID_LENGTH)}`;
}

/** Returns the recorded IDs that text abbreviates, or null if it is no abbreviation. @param {string} text */
export function expandShortId(text) {
  const digits = /^(?:…|\.{3})?([0-9a-f]{8,})(?:…|\.{3})?$/.exec(text.toLowerCase())?.[1];
  return digits ? [...recordedIds].filter((id) => id.endsWith(digits) || id.startsWith(digits)) : null;
}
