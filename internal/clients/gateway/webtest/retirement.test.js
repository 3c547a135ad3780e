// The gateway starts before the retirement, so it has to learn of it while it runs.
import assert from "node:assert/strict";
import { after, test } from "node:test";
import { TestNetwork } from "./network.js";
import { ConsoleTab, launchBrowser } from "./tab.js";

const network = new TestNetwork();
const browser = await launchBrowser();
after(async () => {
  await browser.close();
  await network.stop();
});

test("a stranded receipt's page leads to its replacement", async () => {
  await network.start("--ledgers", "3");
  network.runCommand("key", "create", "alice");
  const flags = ["--ledger", "0", "--owner", "alice", "--kind", "copper/A", "--quantity", "25t", "--warrant", "W-1"];
  const issued = network.runCommand("issue", ...flags).receipts[0];
  network.runCommand("transfer", issued.id, "--to-ledger", "2");
  const pledged = network.runCommand("issue", ...flags.slice(0, -1), "W-3").receipts[0];
  network.runCommand("transfer", pledged.id, "--to-ledger", "2");
  network.runCommand("lock", pledged.id, "--holder", network.runCommand("key", "create", "bank").name, "--purpose", "pledge");
  const [{ id }, exported] = network.runCommand("split", issued.id, "--quantity", "10t").receipts;
  network.runCommand("transfer", exported.id, "--to-ledger", "1");
  const ownMetal = network.runCommand("issue", "--ledger", "2", ...flags.slice(2)).receipts[0];
  const partIds = [
    ["0", "9t"],
    ["2", "30t"],
  ].map(([ledger, quantity]) => {
    const partFlags = ["--ledger", ledger, "--owner", "alice", "--kind", "copper/A", "--quantity", quantity, "--warrant", "W-2"];
    return network.runCommand("issue", ...partFlags).receipts[0].id;
  });
  const merged = network.runCommand("merge", ...partIds, "--to-ledger", "2").receipts[0];
  network.killLedger(2);
  network.runCommand("ledger", "retire", "2", "--reason", "destroyed", "--yes");
  const [replacementId] = network.runCommand("show", id).reclaimed_as;

  const tab = new ConsoleTab(await browser.newPage(), network, "auditor", "desktop");
  await tab.openPage(`receipt/${id}`);
  await tab.signIn();
  await tab.waitForText("stranded at a retired ledger");
  await tab.getSection("Successors, as created").locator(`a[href$="${replacementId}"]`).click();
  await tab.waitForText("ACTIVE");
  await tab.getSection("History").locator("tr", { hasText: "reclaimed" }).locator(`a[href*="${id}"]`).click();
  await tab.waitForText("stranded at a retired ledger");
  await tab.openPage(`receipt/${network.runCommand("show", pledged.id).reclaimed_as[0]}`);
  await tab.waitForText("Locked to bank for pledge");
  await tab.waitForText("Warrant W-3");
  await tab.openPage(`receipt/${exported.id}`);
  await tab.waitForText("The events at retired ledgers are missing: Chicago");
  const reportedSteps = tab.getSection("History").locator("table", { hasText: "Reported step" });
  await reportedSteps.locator("tr", { hasText: "split" }).locator(`a[href$="${issued.id}"]`).waitFor();
  await tab.openPage(`receipt/${ownMetal.id}`);
  await tab.waitForText("It may have been at a retired one: Chicago");
  await tab.openPage(`receipt/${merged.id}`);
  await tab.waitForText("39 t of copper/A");
  const shares = await tab.getSection("After the retirement").innerText();
  assert.match(shares, /9 t\s+Replaced.*Chicago.*30 t\s+Not replaced: its issuer is retired/s);
  assert.doesNotMatch(await tab.readText(), /Its metal is in its successors/);
  await tab.getSection("After the retirement").locator("a").click();
  await tab.waitForText("ACTIVE");
  await tab.getSection("History").locator("tr", { hasText: "reclaimed" }).locator(`a[href*="${merged.id}"]`).click();
  await tab.waitForText("Not replaced: its issuer is retired");
  await tab.openPage("holdings/alice");
  await tab.waitForText("Retired: Chicago");
  await tab.waitForText("Metal that a retired ledger issued is not replaced");
  await tab.openPage("network");
  await tab.waitForText("Retired: Chicago");
  assert.doesNotMatch(await tab.readText(), /no quorum/);
  assert.deepEqual(tab.errors, []);
});
