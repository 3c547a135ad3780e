import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { TestNetwork } from "./network.js";
import { ConsoleTab, launchBrowser } from "./tab.js";

const HEXADECIMAL_NUMBER = "ab".repeat(16);
const network = new TestNetwork();
const browser = await launchBrowser();
const tab = new ConsoleTab(await browser.newPage(), network, "auditor", "desktop");

/** @param {number} ledger @param {string} number @returns {string} the receipt ID */
function issueWarrant(ledger, number) {
  return network.runCommand(...`issue --ledger ${ledger} --owner alice --kind tin/A --quantity 25t --warrant ${number}`.split(" "))
    .receipts[0].id;
}

before(async () => {
  await network.start("--ledgers", "4");
  for (const name of ["alice", "bob"]) network.runCommand("key", "create", name);
  issueWarrant(0, HEXADECIMAL_NUMBER);
  issueWarrant(2, "W-2");
  await tab.openPage("holdings/alice");
  await tab.signIn();
});
after(async () => {
  await browser.close();
  await network.stop();
});

test("Holdings follows the loss and the return of a quorum", async () => {
  await tab.waitForText("2 receipts");
  /** @type {{ledger: number, pid: number}[]} */
  const replicas = network.runCommand("devnet", "status").replicas;
  const paused = replicas.filter((replica) => replica.ledger === 2).slice(0, 2);
  try {
    for (const { pid } of paused) process.kill(pid, "SIGSTOP");
    await tab.page.getByText("Chicago is not answering").waitFor({ timeout: 120_000 });
  } finally {
    for (const { pid } of paused) process.kill(pid, "SIGCONT");
  }
  await tab.page.getByText("This result is incomplete").waitFor({ state: "hidden" });
  await tab.waitForText("2 receipts");
});

test("a receipt's page names an unrelated ledger that is down, without a warning", async () => {
  const id = network.runCommand("holdings", "--owner", "alice", "--ledger", "0").receipts[0].id;
  /** @type {{ledger: number, pid: number}[]} */
  const replicas = network.runCommand("devnet", "status").replicas;
  const paused = replicas.filter((replica) => replica.ledger === 2);
  try {
    for (const { pid } of paused) process.kill(pid, "SIGSTOP");
    await tab.openPage(`receipt/${id}`);
    await tab.waitForText("This receipt does not depend on that.");
    assert.doesNotMatch(await tab.page.locator("main").innerText(), /unverified/i);
  } finally {
    for (const { pid } of paused) process.kill(pid, "SIGCONT");
  }
});

test("Holdings replaces rows whose totals are unchanged", async () => {
  const mocked = new ConsoleTab(await browser.newPage(), network, "auditor", "desktop");
  /** @type {HoldingsPage} */
  const holdings = await (
    await fetch(`${network.url}/v1/owners/alice/holdings`, { headers: { Authorization: `Bearer ${network.token}` } })
  ).json();
  // A failure that the status does not explain makes the page list again.
  await mocked.page.route("**/holdings?*", (route) => route.fulfill({ json: { ...holdings, unavailable_ledgers: [3] } }));
  await mocked.openPage("holdings/alice");
  await mocked.signIn();
  await mocked.waitForText("Live receipts");
  for (const receipt of holdings.receipts) receipt.id = HEXADECIMAL_NUMBER;
  await mocked.page.locator(`a[href*="${HEXADECIMAL_NUMBER}"]`).first().waitFor();
  await mocked.page.close();
});

test("a warrant number that has the form of a receipt ID is found", async () => {
  await tab.searchFor(HEXADECIMAL_NUMBER);
  await tab.getSection("Warrants with this number").getByRole("link").waitFor();
});

test("pages stay true after the retirement of a ledger that is not the last", async () => {
  const [soldId, splitId] = ["W-3", "W-4"].map((number) => issueWarrant(0, number));
  network.runCommand("transfer", soldId, splitId, "--from-owner", "alice", "--to-owner", "bob", "--to-ledger", "1");
  network.runCommand("split", splitId, "--quantity", "10t");
  const endedId = issueWarrant(0, "W-5");
  network.runCommand("transfer", endedId, "--from-owner", "alice", "--to-owner", "bob", "--to-ledger", "1");
  network.runCommand("merge", endedId, issueWarrant(0, "W-6"), "--from-owner", "bob,alice", "--to-owner", "alice", "--to-ledger", "2");
  await tab.openPage("holdings/bob");
  await tab.waitForText("3 receipts");
  network.killLedger(1);
  network.runCommand("ledger", "retire", "1", "--reason", "destroyed", "--yes");
  await tab.getSection("Live receipts").locator('[data-column="Controller"]', { hasText: "Antwerp" }).nth(1).waitFor();
  await tab.page.getByText("This result is incomplete").waitFor({ state: "hidden" });
  await tab.openPage(`receipt/${soldId}`);
  await tab.waitForText("stranded at a retired ledger");
  assert.doesNotMatch(await tab.getSection("Receipt").innerText(), /Last owner|Last controller/);
  await tab.openPage(`receipt/${endedId}`);
  await tab.waitForText("was split or merged");
  assert.doesNotMatch(await tab.getSection("Receipt").innerText(), /Last owner|Last controller/);
  await tab.openPage("incidents");
  await tab.waitForText("3 of 3 ledgers show the taint");
  await tab.openPage(`receipt/${splitId}`);
  await tab.waitForText("trail ends at a retired ledger: Baltimore");
  await tab.searchFor("W-9");
  await tab.waitForText("Retired ledgers were not searched: Baltimore");
  assert.deepEqual(tab.errors, []);
});

test("Network shows no rate for idle ledgers after a retirement", async () => {
  /** @type {NetworkStatus} */
  const status = await (await fetch(`${network.url}/v1/status`, { headers: { Authorization: `Bearer ${network.token}` } })).json();
  for (const { ledger, replicas } of status.ledgers) for (const replica of replicas) replica.requests_committed = 1000 * (4 - ledger);
  await tab.page.route("**/v1/status?*", (route) => route.fulfill({ json: status }));
  await tab.openPage("network");
  await tab.page
    .locator('[data-column="Requests/s"]', { hasText: /^0\.0$/ })
    .nth(2)
    .waitFor();
});
