import { ApiError, saveToken } from "./api.js";
import { createElement, createErrorNotice, createNotice, createSection } from "./elements.js";
import { renderExposure, renderIncidents } from "./incidents.js";
import { loadNames } from "./names.js";
import { renderNetwork } from "./network.js";
import { renderReceipt } from "./receipt.js";
import { renderHoldings, renderOrder, renderWarrant, selectSearchPage } from "./search.js";

/** The location #/PAGE/ARGUMENT selects a page. */
const PAGES = new Map(
  Object.entries({
    receipt: renderReceipt,
    order: renderOrder,
    warrant: renderWarrant,
    holdings: renderHoldings,
    incidents: renderIncidents,
    exposure: renderExposure,
  }),
);

/** @param {boolean} wasRejected */
function createSignInSection(wasRejected) {
  const input = createElement("input", { type: "password", required: true, ariaLabel: "Token", pattern: "[ -~]+" });
  const form = createElement("form", {}, input, createElement("button", {}, "Sign in"));
  form.onsubmit = (event) => {
    event.preventDefault();
    saveToken(input.value.trim());
    showPage();
  };
  const help = createElement(
    "p",
    {},
    "Paste the contents of the token file whose path ",
    createElement("code", {}, "tessera gateway"),
    " printed.",
  );
  return createSection("Sign in", wasRejected ? createNotice("The gateway rejected that token.", "bad") : "", help, form);
}

async function showPage() {
  // A slow page writes to its own container, which a later page has detached.
  const container = createElement("div", {}, "Loading…");
  document.querySelector("main")?.replaceChildren(container);
  try {
    const [, page, argument = ""] = location.hash.split("/");
    await loadNames();
    container.replaceChildren(...(await (PAGES.get(page) ?? renderNetwork)(decodeURIComponent(argument))));
  } catch (error) {
    const needsToken = error instanceof ApiError && error.code === "unauthorized";
    container.replaceChildren(needsToken ? createSignInSection(error.message !== "") : createErrorNotice(error));
  }
}

const searchForm = /** @type {HTMLFormElement} */ (document.getElementById("search"));
searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  const text = String(new FormData(searchForm).get("text")).trim();
  history.pushState(null, "", `#/${selectSearchPage(text)}/${encodeURIComponent(text)}`);
  showPage();
});
window.onhashchange = showPage;
showPage();
