// A buyer must see a lock, a freeze and a lot's warrant on every page that shows the receipt.
import assert from "node:assert/strict";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { TestNetwork } from "./network.js";
import { ConsoleTab, launchBrowser, VIEWPORTS } from "./tab.js";

const MARKUP = "<img src=x onerror=alert(1)>";
const WARRANT = `${MARKUP}${"W".repeat(90)}`;
const network = new TestNetwork();
const browser = await launchBrowser();
const orderFile = join(network.directory, "sale.json");
const ids = { lot: "", frozen: "", split: "", lockOrder: "" };

/** @param {string} warrant @param {string[]} flags @returns {string} */
function issueCopper(warrant, ...flags) {
  const lot = ["--ledger", "0", "--owner", "alice", "--kind", "copper/A", "--quantity", "25t", "--warrant", warrant];
  return network.runCommand("issue", ...lot, ...flags).receipts[0].id;
}

before(async () => {
  await network.start("--ledgers", "2");
  for (const name of ["alice", "bank", "carol"]) network.runCommand("key", "create", name);
  [ids.lot, ids.frozen, ids.split] = [issueCopper(WARRANT, "--indivisible"), issueCopper("W-2"), issueCopper("W-3")];
  ids.lockOrder = network.runCommand("lock", ids.lot, ids.split, "--holder", "bank", "--purpose", "pledge", "--expires", "90d").order_id;
  network.runCommand("split", ids.split, "--quantity", "10t");
  network.runCommand("freeze", ids.frozen, "--reference", `${MARKUP}\u202e 114`);
  network.runCommand("order", "create", "--transfer", `${ids.lot}=carol`, "--to-ledger", "1", "--output", orderFile);
});
after(async () => {
  await browser.close();
  await network.stop();
});

for (const [device, viewport] of Object.entries(VIEWPORTS)) {
  test(`every page shows the terms on a ${device}`, async () => {
    const tab = new ConsoleTab(await browser.newPage({ viewport }), network, "auditor", device);
    /** @param {string} name @param {string[]} texts */
    async function checkPage(name, ...texts) {
      for (const text of texts) await tab.waitForText(text);
      assert.equal(await tab.page.locator("main img").count(), 0);
      await tab.checkLayout(name);
    }
    await tab.openPage(`receipt/${ids.lot}`);
    await tab.signIn();
    await checkPage("locked", "Locked: the owner cannot sell", "Locked to bank for pledge until", `Warrant ${WARRANT}`, "; LOCKED to");
    assert.equal(await tab.page.locator("h1 .good").count(), 0);
    await tab.page.getByRole("link", { name: "bank" }).click();
    await checkPage("collateral", "Locked to bank", "3 receipts", "50 t locked", `indivisible ${WARRANT}`);
    await tab.openPage(`receipt/${ids.frozen}`);
    await checkPage("frozen", "Frozen: nobody can sell", `${MARKUP}\\u202e 114`);
    await tab.openPage("holdings/alice");
    await checkPage("restricted-holdings", "Holdings of alice", "25 t frozen", "50 t locked", "locked: pledge");
    await tab.openPage(`receipt/${ids.split}`);
    await tab.getSection("Successors, as created").getByText("locked: pledge").first().waitFor();
    await tab.openPage(`order/${ids.lockOrder}`);
    await checkPage("lock-order", "Outputs when saved", "locked: pledge", `indivisible ${WARRANT}`);
    await tab.openPage("exposure/0");
    await checkPage("restricted-exposure", "Exposure to", "locked: pledge", "frozen", "indivisible");

    await tab.page.getByRole("link", { name: "Review" }).click();
    await tab.page.getByLabel("Order file").setInputFiles(orderFile);
    await checkPage("review", "1: holder-transfer");
    assert.match(await tab.getSection("Before").innerText(), /alice.*locked: pledge.*indivisible <img.*to bank until/s);
    assert.doesNotMatch(await tab.getSection("After").innerText(), /locked/);
    assert.match(await tab.getSection("Signers").innerText(), /bank.*the lock's holder.*missing/s);
    await tab.page.getByLabel("Order file").setInputFiles({ name: "other.json", mimeType: "application/json", buffer: Buffer.from("{}") });
    await tab.page.locator("main .notice").waitFor();
    assert.equal(await tab.getSection("Before").count(), 0);
    assert.deepEqual(tab.errors, []);
  });
}

test("an open page follows the expiry of a lock", async () => {
  const tab = new ConsoleTab(await browser.newPage(), network, "auditor", "desktop");
  await tab.openPage("network");
  await tab.signIn();
  const id = issueCopper("W-4");
  network.runCommand("lock", id, "--holder", "bank", "--purpose", "load-out", "--expires", "10s");
  await tab.openPage(`receipt/${id}`);
  await tab.waitForText("Locked: the owner cannot sell");
  await tab.waitForText("The lock has expired");
});
