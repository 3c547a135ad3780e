// The order page while the orders' issuer is down, and after it is back.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { TestNetwork } from "./network.js";
import { ConsoleTab, launchBrowser } from "./tab.js";

const network = new TestNetwork();
const browser = await launchBrowser();
const tab = new ConsoleTab(await browser.newPage(), network, "auditor", "desktop");
/** @type {string[]} */
const ids = [];

/** @param {string} path @param {unknown} [body] @returns {Promise<Outcome>} */
async function postRequest(path, body) {
  const headers = { Authorization: `Bearer ${network.token}` };
  return (await fetch(`${network.url}/v1/${path}`, { method: "POST", body: JSON.stringify(body), headers })).json();
}

before(async () => {
  await network.start("--ledgers", "3", "--require-confirmed=false");
  network.runCommand("key", "create", "alice");
  for (const warrant of ["W-1", "W-2"]) {
    const { receipts } = await postRequest("issue", { ledger: 0, owner: "alice", kind: "tin/A", quantity: "5t", warrant });
    ids.push(network.runCommand("transfer", receipts[0].id, "--to-ledger", "1").receipts[0].id);
  }
  await tab.openPage("network");
  await tab.signIn();
  network.killLedger(0);
});
after(async () => {
  await browser.close();
  await network.stop();
});

test("an open order's page follows its cancellation", async () => {
  const pending = await postRequest("transfer?timeout=1s", { receipts: [ids[0]], from_ledger: 1, to_ledger: 2, deadline: "5m" });
  assert.equal(pending.outcome, "PENDING");
  await tab.searchFor(pending.order_id);
  await tab.waitForText("tessera order cancel");
  await postRequest(`orders/${pending.order_id}/cancel`);
  await tab.waitForText("has cancelled it");
  assert.match(await tab.page.locator("h1").innerText(), /REFUSED/);
});

test("a fast order shows what it depends on until its issuer has registered it", async () => {
  const saved = await postRequest("transfer", { receipts: [ids[1]], from_ledger: 1, to_ledger: 2, fast: true });
  await tab.searchFor(saved.order_id);
  await tab.waitForText("It depends on Antwerp, Baltimore");
  assert.match(await tab.page.locator("h1").innerText(), /PENDING/);
  network.runCommand("devnet", "up", "--detach");
  await tab.waitForText("Outputs when saved");
  assert.doesNotMatch(await tab.readText(), /It depends on/);
  assert.deepEqual(tab.errors, []);
});
