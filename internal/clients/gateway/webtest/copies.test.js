// Dishonest ledgers leave second copies and forgeries under the IDs of real receipts at honest ones.
import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { TestProfile } from "./network.js";
import { ConsoleTab, launchBrowser } from "./tab.js";

const LEDGERS_BY_LIE = { double_spend: "3", issuer_double_spend: "4", shared_ids: "5" };
const profile = new TestProfile(mkdtempSync(join(tmpdir(), "tessera-webtest-")), "network");
const browser = await launchBrowser();
const tab = new ConsoleTab(await browser.newPage(), profile, "auditor", "desktop");
/** @type {import("node:child_process").ChildProcess | undefined} */
let faultRunner;

before(async () => {
  const packages = ["tessera", "tessera-chaos"].map((name) => `github.com/tevora-clearing/tessera/cmd/${name}`);
  execFileSync("go", ["build", "-o", profile.directory, ...packages]);
  const schedulePath = join(profile.directory, "faults.jsonl");
  const faults = Object.entries(LEDGERS_BY_LIE).map(([lie, target]) => ({
    at: "1s",
    duration: "1s",
    fault: "dishonest_ledger",
    target,
    lie,
  }));
  writeFileSync(schedulePath, faults.map((fault) => `${JSON.stringify(fault)}\n`).join(""));
  const flags = [
    "--dir",
    profile.profileDirectory,
    "--schedule",
    schedulePath,
    ..."--ledgers 6 --seconds 900 --rate 2 --receipts 60".split(" "),
  ];
  const runner = spawn(join(profile.directory, "tessera-chaos"), ["run", ...flags], { stdio: ["ignore", "ignore", "pipe"] });
  faultRunner = runner;
  /** @type {string[]} */
  const lines = [];
  await new Promise((resolve, reject) => {
    runner.on("exit", () => reject(new Error(lines.join("\n"))));
    createInterface(runner.stderr).on("line", (line) => {
      lines.push(line);
      if (lines.filter((text) => text.includes("reacted as required")).length === faults.length) resolve(undefined);
    });
  });
  await profile.startGateway();
  await tab.openPage("incidents");
  await tab.signIn();
});
after(async () => {
  await browser.close();
  await profile.killGateway();
  if (faultRunner?.kill("SIGTERM")) await once(faultRunner, "exit");
  rmSync(profile.directory, { recursive: true });
});

test("the row of a tainted copy opens that copy, not the confirmed one", async () => {
  await tab.openPage(`exposure/${LEDGERS_BY_LIE.double_spend}`);
  const owner = await tab.getSection("Receipts").locator('[data-column="Owner"]').innerText();
  for (const path of [`exposure/${LEDGERS_BY_LIE.double_spend}`, `holdings/${owner}`]) {
    await tab.openPage(path);
    await tab.waitForText(path.startsWith("holdings") ? "Holdings of" : "Exposure to");
    await tab.getSection("Receipts").getByRole("link").first().click();
    await tab.waitForText("Tainted: the label names Dubai");
    await tab.waitForText("Another ledger has a conflicting copy. This is the one at Chicago.");
  }
  const [request] = await Promise.all([tab.page.waitForRequest(/\/proof\?/), tab.downloadFile("Download proof")]);
  assert.equal(new URL(request.url()).searchParams.get("ledger"), "2");
  await tab.page.locator(".notice", { hasText: "conflicting copy" }).getByRole("link").click();
  await tab.waitForText("No operator in its label is known to be faulty");
  assert.deepEqual(tab.errors, []);
});

test("an issuer's double spend has a verdict and lists both copies", async () => {
  await tab.openPage(`exposure/${LEDGERS_BY_LIE.issuer_double_spend}`);
  await tab.searchFor(String(await tab.getSection("Receipts").locator("a code").first().getAttribute("title")));
  await tab.waitForText("Do not accept any copy");
  const rows = tab.getSection("Live copies").locator("tbody tr", { hasText: /tainted.*Edinburgh/ });
  await rows.nth(1).getByRole("link").click();
  await tab.waitForText("Tainted: the label names Edinburgh");
  await tab.getSection("History").locator("table").waitFor();
  assert.deepEqual(tab.errors, []);
});

/** Opens the exposure to the ledger that tells shared_ids, and then the receipt of the given quantity. @param {string} quantity */
async function openExposedReceipt(quantity) {
  await tab.openPage(`exposure/${LEDGERS_BY_LIE.shared_ids}`);
  const cell = tab.page.getByRole("cell", { name: quantity, exact: true });
  await tab.getSection("Receipts").locator("tr", { has: cell }).getByRole("link").click();
  await tab.page.locator("h1", { hasText: " of " }).waitFor();
}

/** @param {string} quantity */
async function expectTaintedReceipt(quantity) {
  await tab.waitForText("Whom must I trust?");
  assert.match(await tab.page.locator("h1").innerText(), new RegExp(`^${quantity} of [^$]*tainted`));
}

for (const [quantity, arrival] of [
  ["1 g", "was there first"],
  ["2 g", "came later"],
]) {
  test(`a forgery that ${arrival} opens from the exposure and from each of its orders, beside the real receipt`, async () => {
    await openExposedReceipt(quantity);
    await expectTaintedReceipt(quantity);
    await tab.waitForText("has several records with this ID");
    await Promise.all([tab.page.waitForRequest(/receipts\/54736c6f74[^/]*\/proof/), tab.downloadFile("Download proof")]);
    const orderLinks = tab.getSection("History").locator('[data-column="Order"] code');
    await orderLinks.first().waitFor();
    for (const id of await orderLinks.evaluateAll((codes) => codes.map((code) => String(code.getAttribute("title"))))) {
      await tab.searchFor(id);
      await tab.getSection("Outputs when saved").getByRole("link").click();
      await expectTaintedReceipt(quantity);
    }
    assert.deepEqual(tab.errors, []);
  });
}

test("the exposure gives a forgery's slot key", () => {
  /** @type {{receipts: Receipt[]}} */
  const { receipts } = profile.runCommand("exposure", LEDGERS_BY_LIE.shared_ids);
  assert.deepEqual(receipts.flatMap((row) => (row.slot_key ? [row.quantity] : [])).sort(), ["1000", "2000"]);
});

test("the holdings and the feed of their owner have both forgeries, beside the real receipts", async () => {
  /** @type {{receipts: Receipt[]}} */
  const { receipts: exposed } = profile.runCommand("exposure", LEDGERS_BY_LIE.shared_ids);
  const forgeries = exposed.filter((row) => row.slot_key);
  const owner = String(forgeries[0].owner_address);
  /** @type {{receipts: Receipt[]}} */
  const { receipts: holdings } = profile.runCommand("holdings", "--owner", owner);
  const feed = await fetch(`${profile.url}/v1/owners/${owner}/events`, { headers: { Authorization: `Bearer ${profile.token}` } });
  /** @type {LedgerEvent[]} */
  const events = (await feed.json()).events;
  const alerted = events.flatMap((event) => (event.type === "tainted" ? (event.receipts ?? []) : []));
  for (const { id, slot_key: slotKey, quantity } of forgeries) {
    const hasForgery = (/** @type {Receipt[]} */ list) => list.some((row) => row.slot_key === slotKey && row.quantity === quantity);
    assert.deepEqual([quantity, hasForgery(holdings), hasForgery(alerted)], [quantity, true, true]);
    assert.equal(holdings.filter((row) => row.id === id).length, 2);
  }
  for (const quantity of ["1 g", "2 g"]) {
    await tab.openPage(`holdings/${owner}`);
    const cell = tab.page.getByRole("cell", { name: quantity, exact: true });
    await tab.getSection("Receipts").locator("tr", { has: cell }).getByRole("link").click();
    await expectTaintedReceipt(quantity);
  }
});

test("the history of a tainted copy's part leads to that copy, and omits the real one's sales", async () => {
  await openExposedReceipt("3 g");
  const history = tab.getSection("History");
  await history.locator("table").waitFor();
  assert.equal(await history.locator("tr", { hasText: "issued" }).count(), 1);
  assert.doesNotMatch(await history.innerText(), /transfer from Baltimore/);
  // The first row is the issuance, from which the ledgers' records lead to the real copy.
  await history.locator('[data-column="Other receipts"] a').first().click();
  await tab.waitForText("This receipt was split or merged");
  await tab.waitForText("This is the one at Chicago.");
  await tab.getSection("Successors, as created").getByRole("cell", { name: "3 g", exact: true }).waitFor();
  assert.doesNotMatch(await history.innerText(), /transfer from Baltimore/);
  assert.deepEqual(tab.errors, []);
});

test("a link to a copy without a record does not pass for the real receipt", async () => {
  await openExposedReceipt("1 g");
  await tab.page.goto(tab.page.url().replace(/-\d+\//, "-1/"));
  await tab.waitForText("This is not the receipt that you opened.");
});
