import { deleteToken, hasToken, saveToken } from "./api.js";
import { loadExposure } from "./exposure.js";
import { loadHoldings } from "./holdings.js";
import { loadIncidentList } from "./incidents.js";
import { loadNetwork } from "./network.js";
import { loadOrder } from "./order.js";
import { loadOrderFile } from "./order_file.js";
import { loadReceipt } from "./receipt.js";
import { showLiveView } from "./refresh.js";
import { loadSearch, selectSearchLocation } from "./search.js";
import { createSignInSection } from "./sign_in.js";
import { loadHoldingsStatement, loadStock } from "./statements.js";

/** The location #/PAGE/[SCOPE/]ARGUMENT selects a page. @type {Map<string, (argument: string, scope: string) => Promise<View>>} */
const PAGES = new Map(
  Object.entries({
    receipt: loadReceipt,
    order: loadOrder,
    review: loadOrderFile,
    warrant: loadSearch,
    holdings: loadHoldings,
    statement: loadHoldingsStatement,
    stock: loadStock,
    incidents: loadIncidentList,
    exposure: loadExposure,
  }),
);

const main = /** @type {HTMLElement} */ (document.querySelector("main"));
const searchForm = /** @type {HTMLFormElement} */ (document.getElementById("search"));
let pageController = new AbortController();

function showPage(wasTokenRejected = false) {
  pageController.abort();
  pageController = new AbortController();
  document.body.classList.toggle("signed-out", !hasToken());
  if (!hasToken()) {
    main.replaceChildren(createSignInSection(wasTokenRejected, signIn));
    return;
  }
  const [, page, ...segments] = location.hash.split("/");
  const [argument = "", scope = ""] = segments.filter(Boolean).reverse();
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#/${page || "network"}` ? "page" : null;
  }
  const loadPage = PAGES.get(page) ?? loadNetwork;
  showLiveView(main, async () => loadPage(decodeURIComponent(argument), scope), pageController.signal);
}

/** @param {string} token */
function signIn(token) {
  saveToken(token);
  showPage();
}

document.getElementById("sign-out")?.addEventListener("click", () => {
  deleteToken();
  location.replace("./"); // A new document keeps none of the names and IDs that this one loaded.
});
searchForm.addEventListener("submit", (event) => {
  event.preventDefault();
  const text = String(new FormData(searchForm).get("text")).trim();
  if (text === "") return;
  history.pushState(null, "", selectSearchLocation(text));
  showPage();
});
addEventListener("tokenrejected", () => {
  deleteToken();
  showPage(true);
});
addEventListener("hashchange", () => showPage());
showPage();
