import { fetchResource } from "./api.js";
import { createElement } from "./elements.js";
import { createErrorNotice } from "./errors.js";

/** @param {string} text @param {() => Promise<void>} action */
export function createActionButton(text, action) {
  const button = createElement("button", { type: "button" }, text);
  const errorContainer = createElement("div", {});
  button.onclick = async () => {
    button.disabled = true;
    errorContainer.replaceChildren();
    await action().catch((error) => errorContainer.append(createErrorNotice(error)));
    button.disabled = false;
  };
  return createElement("div", { className: "action" }, button, errorContainer);
}

/** @param {string} text @param {string[]} segments @param {string} fileName @param {Record<string, string>} [parameters] */
export function createDownloadButton(text, segments, fileName, parameters) {
  return createActionButton(text, async () => saveFile(fileName, JSON.stringify(await fetchResource(segments, parameters), null, 2)));
}

/** @param {string} fileName @param {string} content */
export function saveFile(fileName, content) {
  const url = URL.createObjectURL(new Blob([content]));
  createElement("a", { href: url, download: fileName }).click();
  URL.revokeObjectURL(url);
}
