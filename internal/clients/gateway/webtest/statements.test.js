import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, test } from "node:test";
import { TestNetwork } from "./network.js";
import { ConsoleTab, launchBrowser } from "./tab.js";

const network = new TestNetwork();
const browser = await launchBrowser();
after(async () => {
  await browser.close();
  await network.stop();
});

test("the console shows past holdings and stock, and names a missing ledger", async () => {
  await network.start("--ledgers", "2");
  const { address } = network.runCommand("key", "create", "alice");
  network.runCommand("key", "create", "bob");
  const flags = ["--ledger", "0", "--owner", "alice", "--kind", "=<b>tin/A", "--quantity", "25t", "--warrant", "W-1"];
  const [{ id }] = network.runCommand("issue", ...flags).receipts;
  network.runCommand("kind", "register", "USD", "--decimals", "2", "--issuer", "0");
  network.runCommand("issue", "--ledger", "0", "--owner", "alice", "--kind", "USD", "--quantity", "12.5", "--warrant", "W-2");
  const beforeSale = Date.now();
  network.runCommand("transfer", id, "--to-ledger", "1", "--from-owner", "alice", "--to-owner", "bob");

  const page = await browser.newPage();
  const tab = new ConsoleTab(page, network, "auditor", "desktop");
  await tab.openPage(`statement/${beforeSale}/${address}`);
  await tab.signIn();
  await tab.getSection("Receipts at that time").locator(`a[href$="${id}"]`).waitFor();
  await tab.getSection("Receipts at that time").getByText("12.50 USD").waitFor();
  const download = page.waitForEvent("download");
  await page.getByRole("button", { name: "Download CSV" }).click();
  assert.match(readFileSync(await (await download).path(), "utf8"), /,0,'=<b>tin\/A,25000000000,/);
  await page.getByLabel("As of (UTC)").fill("2001-01-01T00:00:01");
  await page.getByRole("button", { name: "Show", exact: true }).click();
  await tab.waitForText("0 receipts");

  await tab.openPage("stock");
  await tab.getSection("Issued less redeemed").getByText("=<b>tin/A").waitFor();
  await tab.getSection("Issued less redeemed").getByText("12.50 USD").waitFor();
  network.killLedger(1);
  await tab.openPage(`stock/${beforeSale}`);
  await tab.waitForText("is down or cannot read its history");
});
