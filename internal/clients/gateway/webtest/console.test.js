// Drives the console in headless Chromium. CHROMIUM overrides the browser's path,
// and SCREENSHOT_DIRECTORY, if set, receives a screenshot of each page.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { chromium } from "playwright-core";
import { formatQuantity } from "../console/names.js";
import { TestNetwork } from "./network.js";

const network = new TestNetwork();
const browser = await chromium.launch({
  executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
});
const page = await browser.newPage({ viewport: { width: 1280, height: 720 } });
/** @type {string[]} */
const browserErrors = [];
page.on("pageerror", (error) => browserErrors.push(error.message));
/** The last transfer of the receipt that the tests look at. @type {Outcome} */
let transfer;

/** @param {string} ledger @param {string} warrant @param {string[]} attributes @returns {string} */
function issueCopper(ledger, warrant, ...attributes) {
  const flags = ["--ledger", ledger, "--owner", "alice", "--kind", "copper/A", "--quantity", "24.95t", "--warrant", warrant];
  return network.runCommand("issue", ...flags, ...attributes.map((attribute) => `--attribute=${attribute}`)).receipts[0].id;
}

/** @param {string} text */
async function searchFor(text) {
  await page.getByRole("searchbox").fill(text);
  await page.keyboard.press("Enter");
}

/** @param {string} text */
async function waitForText(text) {
  await page.locator("main").getByText(text).first().waitFor();
}

/** @param {string} name */
async function saveScreenshot(name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}

/** Returns the path of the file that a button downloads. @param {string} name */
async function downloadFile(name) {
  const [download] = await Promise.all([page.waitForEvent("download"), page.getByRole("button", { name }).click()]);
  return download.path();
}

before(async () => {
  await network.start("--ledgers", "5", "--endorse", "manual");
  for (const name of ["alice", "bob"]) network.runCommand("key", "create", name);
  const id = issueCopper("0", "W-1001", "facility=Shed 14", "brand=Olen", "origin=Belgium");
  for (const ledger of ["1", "2"]) network.runCommand("transfer", id, "--to-ledger", ledger, "--confirmed");
  network.runCommand("endorse", id);
  for (const ledger of ["3", "4"]) transfer = network.runCommand("transfer", id, "--to-ledger", ledger, "--to-owner", "bob", "--confirmed");
});
afterEach(() => assert.deepEqual(browserErrors, []));
after(async () => {
  await browser.close();
  await network.stop();
});

test("quantities are formatted exactly", () => {
  assert.deepEqual(["0", "999", "1000", "1000001", "18446744073709551615"].map(formatQuantity), [
    "0 mg",
    "999 mg",
    "1 g",
    "1.000001 kg",
    "18446744073.709551615 t",
  ]);
});

test("signing in needs the token", async () => {
  await page.goto(network.url);
  for (const [token, expected] of [
    ["wrong", "rejected that token"],
    [network.token, "Antwerp"],
  ]) {
    await page.getByLabel("Token").fill(token);
    await page.getByRole("button", { name: "Sign in" }).click();
    await waitForText(expected);
  }
});

test("the receipt page draws the label and checks it against the trusted list", async () => {
  const { id } = transfer.receipts[0];
  await searchFor(id);
  await waitForText("Endorsed away, so no trust is needed: Baltimore.");
  assert.deepEqual(await page.locator("svg text:not(.role)").allTextContents(), ["Antwerp", "Chicago", "Dubai", "Edinburgh"]);
  assert.equal(await page.locator("svg .edge").count(), 3);
  for (const name of ["Antwerp", "Chicago", "Edinburgh"]) await page.getByRole("checkbox", { name }).check();
  await page.reload();
  await waitForText("Not on your list: Dubai.");
  await waitForText("dropped Baltimore (ledger 1), relying on the confirmation of Antwerp");
  await saveScreenshot("receipt");
  await page.getByRole("checkbox", { name: "Dubai" }).check();
  await waitForText("Your list covers the whole label.");
  assert.equal(network.runCommand("proof", "verify", await downloadFile("Download proof")).id, id);
});

test("search finds an order and a warrant, whose markup stays text", async () => {
  await searchFor(transfer.order_id);
  await waitForText("Outputs when saved");
  const markup = "<b>W/7?#</b>";
  const id = issueCopper("1", markup, "brand=<i>bold</i>");
  await searchFor(markup);
  await page.getByTitle(id).click();
  await waitForText("<i>bold</i>");
  assert.equal(await page.locator("main b, main i").count(), 0);
  await searchFor("0".repeat(32));
  await waitForText("No ledger knows the receipt");
});

test("holdings list an owner's receipts", async () => {
  await page.getByRole("link", { name: "Holdings" }).click();
  await waitForText(network.runCommand("key", "list").keys[0].address);
  await page.getByRole("link", { name: "bob" }).click();
  await waitForText("24.95 t");
  assert.equal(await page.locator("tbody tr").count(), 1);
});

test("an incident leads to its evidence, its exposure and a tainted receipt", async () => {
  network.runCommand("evidence", "declare", "Dubai", "--reason", "signed two versions of a receipt", "--yes");
  await page.getByRole("link", { name: "Incidents" }).click();
  await waitForText("Dubai is faulty");
  await saveScreenshot("incidents");
  assert.equal(network.runCommand("evidence", "verify", await downloadFile("Download evidence")).accused, 3);
  await page.getByRole("link", { name: "Show the exposure" }).click();
  await waitForText("24.95 t");
  await saveScreenshot("exposure");
  await page.getByTitle(transfer.receipts[0].id).click();
  await waitForText("Tainted: the label names Dubai");
});

test("the network page shows a ledger that is down, its backlog and a stuck order", async () => {
  const id = issueCopper("0", "W-1002");
  network.killLedger(2);
  assert.throws(() => network.runCommand("transfer", id, "--from-ledger", "0", "--to-ledger", "2", "--timeout", "2s"), { status: 4 });
  await page.getByRole("link", { name: "Network" }).click();
  await waitForText("no quorum");
  await waitForText("the decision of Chicago");
  await page.getByRole("region", { name: "Channel backlogs" }).getByText("Chicago").first().waitFor();
  await page.getByRole("region", { name: "Ledgers" }).getByText("0.0", { exact: true }).first().waitFor();
  await saveScreenshot("network");
});
