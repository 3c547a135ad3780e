// Users choose names, kinds, numbers and attributes. Their text must not change the order of the text around it.

/** The tab and the line feed are harmless. */
const CONTROL_PATTERN = /(?![\t\n])[\p{Cc}\p{Bidi_Control}]/gu;
/** The blocks that Unicode reserves for right-to-left scripts. */
const RIGHT_TO_LEFT = "[\\u0590-\\u08ff\\ufb1d-\\ufdff\\ufe70-\\ufefc\\u{10800}-\\u{10fff}\\u{1e800}-\\u{1efff}]";
/** Matches right-to-left letters with whatever lies between them, short of another script's letter. */
const PHRASE_PATTERN = new RegExp(`(${RIGHT_TO_LEFT}(?:\\P{L}*${RIGHT_TO_LEFT})*)`, "u");

/** Replaces each control character with its code, as the command line does. @param {string} text */
export function escapeControls(text) {
  return text.replace(CONTROL_PATTERN, (character) => `\\u${character.charCodeAt(0).toString(16).padStart(4, "0")}`);
}

/** Isolates each right-to-left phrase, which would otherwise move a number that follows it. @param {string} text @returns {Content[]} */
export function createTextNodes(text) {
  return escapeControls(text)
    .split(PHRASE_PATTERN)
    .map((part, index) => (index % 2 === 0 ? part : Object.assign(document.createElement("bdi"), { textContent: part })));
}
