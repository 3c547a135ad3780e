// Two dishonest ledgers each make one receipt live at two honest ones.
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

const LEDGERS_BY_LIE = { double_spend: "3", issuer_double_spend: "4" };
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
    ..."--ledgers 5 --seconds 900 --rate 2 --receipts 60".split(" "),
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

// No scheduled lie puts a forgery beside the real receipt, so the answers are edited. TestForgeryUnderRealID covers the gateway's part.
test("the row of a forgery opens its own record at the ledger of the real receipt", async () => {
  const slotKey = "54736c6f740005000000000000000000";
  let id = "";
  await tab.page.route(/\/exposure\?/, async (route) => {
    const json = await (await route.fetch()).json();
    id = json.receipts[0].id;
    json.receipts[0].slot_key = slotKey;
    await route.fulfill({ json });
  });
  await tab.page.route(new RegExp(`/v1/receipts/${slotKey}`), async (route) => {
    const response = await route.fetch({ url: route.request().url().replace(slotKey, id) });
    await route.fulfill({ json: { ...(await response.json()), slot_key: slotKey, kind: "forged/A" } });
  });
  await tab.openPage(`exposure/${LEDGERS_BY_LIE.double_spend}`);
  await Promise.all([tab.page.waitForRequest(new RegExp(`${slotKey}/history`)), tab.page.locator(`a[href*="${slotKey}"]`).click()]);
  await tab.waitForText("of forged/A");
  await tab.waitForText("has several records with this ID");
  await Promise.all([tab.page.waitForRequest(new RegExp(`${slotKey}/proof`)), tab.downloadFile("Download proof")]);
  await tab.page.unrouteAll({ behavior: "ignoreErrors" });
  assert.deepEqual(tab.errors, []);
});
