// Cash is shown in its own unit, and apart from metal, on every page.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { TestNetwork } from "./network.js";
import { ConsoleTab, launchBrowser, VIEWPORTS } from "./tab.js";

const network = new TestNetwork();
const browser = await launchBrowser();
const orderFile = join(network.directory, "sale.json");
const ids = { cash: "", lot: "" };

/** @param {string} owner @param {string} kind @param {string} quantity @returns {string} */
function issueReceipt(owner, kind, quantity) {
  const flags = ["--ledger", "0", "--owner", owner, "--kind", kind, "--quantity", quantity, "--warrant", `${owner}-${kind}`];
  return network.runCommand("issue", ...flags).receipts[0].id;
}

before(async () => {
  await network.start("--ledgers", "2");
  for (const name of ["alice", "bob"]) network.runCommand("key", "create", name);
  network.runCommand("kind", "register", "USD", "--decimals", "2", "--issuer", "0");
  [ids.cash, ids.lot] = [issueReceipt("bob", "USD", "1000000.05"), issueReceipt("alice", "copper/A", "25t")];
  issueReceipt("bob", "copper/A", "5t");
  const legs = ["--transfer", `${ids.lot}=bob`, "--pay", "bob:alice:USD:246250.00"];
  network.runCommand("order", "create", ...legs, "--to-ledger", "1", "--output", orderFile);
});
after(async () => {
  await browser.close();
  await network.stop();
});

for (const [device, viewport] of Object.entries(VIEWPORTS)) {
  test(`every page shows cash in its unit on a ${device}`, async () => {
    const tab = new ConsoleTab(await browser.newPage({ viewport }), network, "auditor", device);
    /** @param {string} name @param {string[]} texts */
    async function checkPage(name, ...texts) {
      for (const text of texts) await tab.waitForText(text);
      assert.doesNotMatch(await tab.page.locator("main").innerText(), /\d kg/);
      await tab.checkLayout(name);
    }
    await tab.openPage(`receipt/${ids.cash}`);
    await tab.signIn();
    await checkPage("cash", "1,000,000.05 USD at", "1000000.05 USD for warrant");
    await tab.openPage("holdings/bob");
    await checkPage("cash-holdings", "2 receipts", "1,000,000.05 USD", "5 t");
    await tab.page.getByRole("link", { name: "Review" }).click();
    await tab.page.getByLabel("Order file").setInputFiles(orderFile);
    await checkPage("cash-order", "Net effect", "246,250.00 USD", "753,750.05 USD", "25 t of copper/A");
  });
}

test("only a registered code has a unit, also one that is registered while the page is open", async () => {
  const tab = new ConsoleTab(await browser.newPage(), network, "auditor", "desktop");
  let isRegistered = false;
  await tab.page.route("**/holdings?*", async (route) => {
    if (!isRegistered) {
      isRegistered = true;
      network.runCommand("kind", "register", "EUR", "--decimals", "2", "--issuer", "0");
      issueReceipt("alice", "EUR", "12.50");
    }
    const response = await route.fetch();
    const body = (await response.text()).replaceAll('"copper/A"', '"GOLD"').replaceAll('"EUR"', '"unverified:EUR"');
    await route.fulfill({ response, body });
  });
  await tab.openPage("holdings/alice");
  await tab.signIn();
  await tab.waitForText("GOLD");
  await tab.waitForText("12.50 unverified EUR");
  assert.doesNotMatch(await tab.page.locator("main").innerText(), /units/);
});
