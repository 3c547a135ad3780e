// Drives the console in headless Chromium, with each role's certificate, on a desktop and on a phone.
// The tests share one network, and later ones damage it.
import assert from "node:assert/strict";
import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, afterEach, before, test } from "node:test";
import { TestNetwork } from "./network.js";
import { ConsoleTab, launchBrowser, VIEWPORTS } from "./tab.js";

const UNUSUAL_TEXT = '上海\u3000"lot"  7\\A';

const network = new TestNetwork();
const browser = await launchBrowser();
/** @type {ConsoleTab[]} */
const tabs = [];
/** The last transfer of bob's only receipt. @type {Outcome} */
let transfer;

/** @param {string} ledger @param {string} warrant @param {string[]} attributes @returns {Outcome} */
function issueCopper(ledger, warrant, ...attributes) {
  const flags = ["--ledger", ledger, "--owner", "alice", "--kind", "copper/A", "--quantity", "24.95t", "--warrant", warrant];
  return network.runCommand("issue", ...flags, ...attributes.map((attribute) => `--attribute=${attribute}`));
}

/** @param {(tab: ConsoleTab) => Promise<unknown>} runSteps */
async function runInEachTab(runSteps, selectedTabs = tabs) {
  const runs = selectedTabs.map(runSteps);
  await Promise.allSettled(runs); // No tab may still run steps when the next test starts.
  await Promise.all(runs);
}

before(async () => {
  await network.start("--ledgers", "5", "--endorse", "manual");
  for (const name of ["alice", "bob"]) network.runCommand("key", "create", name);
  const { id } = issueCopper("0", "W-1001", "facility=Shed 14", "brand=Olen", "origin=Belgium").receipts[0];
  for (const ledger of ["1", "2"]) network.runCommand("transfer", id, "--to-ledger", ledger, "--confirmed");
  network.runCommand("endorse", id);
  network.runCommand("transfer", id, "--to-ledger", "3", "--from-owner", "alice", "--to-owner", "bob", "--confirmed");
  transfer = network.runCommand("transfer", id, "--to-ledger", "4", "--confirmed");
  const profiles = {
    auditor: network,
    operator: await network.startClient("operator", "bob", "--ledger", "4"),
    participant: await network.startClient("participant", "bob"),
  };
  for (const [role, profile] of Object.entries(profiles)) {
    for (const [device, viewport] of Object.entries(VIEWPORTS)) {
      const context = await browser.newContext({ viewport });
      tabs.push(new ConsoleTab(await context.newPage(), profile, role, device));
    }
  }
});
afterEach(() =>
  assert.deepEqual(
    tabs.flatMap((tab) => tab.errors),
    [],
  ),
);
after(async () => {
  await browser.close();
  await network.stop();
});

test("signing in needs the token, and signing out deletes it", () =>
  runInEachTab(async (tab) => {
    await tab.openPage("network");
    await tab.signIn("wrong");
    await tab.waitForText("rejected that token");
    await tab.checkLayout("sign-in");
    await tab.signIn();
    await tab.waitForText("Antwerp");
    assert.doesNotMatch(await tab.readText(), /not answering|incomplete/);
    await tab.page.getByRole("button", { name: "Sign out" }).click();
    await tab.waitForText("Paste the token");
    assert.equal(await tab.page.evaluate(() => sessionStorage.length), 0);
    await tab.signIn();
  }));

test("the receipt page draws the label and checks it against the trusted list", () =>
  runInEachTab(async (tab) => {
    const [{ id }, { page }] = [transfer.receipts[0], tab];
    await tab.searchFor(id);
    await tab.waitForText("Endorsed away, so no trust is needed: Baltimore.");
    for (const name of ["Antwerp", "Chicago", "Edinburgh"]) await page.getByRole("checkbox", { name }).check();
    await page.reload();
    await tab.waitForText("Not on your list: Dubai.");
    await tab.waitForText("dropped Baltimore (ledger 1), relying on the confirmation of Antwerp");
    await page.locator("svg").waitFor();
    assert.deepEqual(await page.locator("svg .name").allTextContents(), ["✓ Antwerp", "✓ Chicago", "? Dubai", "✓ Edinburgh"]);
    assert.equal(await page.locator("svg .edge").count(), 3);
    await tab.checkLayout("receipt");
    await page.getByRole("checkbox", { name: "Dubai" }).check();
    await tab.waitForText("Your list covers the whole label.");
    assert.equal(network.runCommand("proof", "verify", await tab.downloadFile("Download proof")).id, id);
  }));

test("changes of the trusted list in two tabs both hold", () =>
  runInEachTab(async (tab) => {
    const sibling = await tab.openSibling(`receipt/${transfer.receipts[0].id}`);
    await sibling.waitForText("Your list covers the whole label.");
    await tab.page.getByRole("checkbox", { name: "Chicago" }).uncheck();
    await sibling.page.getByRole("checkbox", { name: "Baltimore" }).check();
    await sibling.waitForText("Not on your list: Chicago.");
    await sibling.page.close();
    await tab.page.reload();
    await tab.waitForText("Not on your list: Chicago.");
    assert.ok(await tab.page.getByRole("checkbox", { name: "Baltimore" }).isChecked());
    await tab.page.getByRole("checkbox", { name: "Chicago" }).check();
  }));

test("a stopped gateway removes the verdict, and a changed token leads to the sign-in form", async () => {
  const profiles = new Set(tabs.map((tab) => tab.profile));
  for (const profile of profiles) await profile.killGateway();
  await runInEachTab(async (tab) => {
    await tab.waitForText("The gateway is not answering.");
    assert.equal(await tab.page.locator(".good").count(), 0);
  });
  for (const profile of profiles) {
    rmSync(join(profile.profileDirectory, "gateway", "token"));
    await profile.startGateway(new URL(profile.url).host);
  }
  await runInEachTab(async (tab) => {
    await tab.waitForText("It may have been changed or revoked.");
    await tab.signIn();
    await tab.waitForText("Your list covers the whole label.");
  });
});

test("a warrant search says where the role cannot search", () =>
  runInEachTab(async (tab) => {
    await tab.searchFor("W-1001");
    /** @type {Record<string, string>} */
    const expected = {
      auditor: '24.95 t of copper/A for warrant "W-1001"',
      operator: "Your role cannot do this at Antwerp, Baltimore, Chicago and Dubai.",
      participant: "Your role cannot do this.",
    };
    await tab.waitForText(expected[tab.role]);
    assert.doesNotMatch(await tab.readText(), /None|answer/);
    await tab.checkLayout("search");
  }));

test("a short ID finds its receipt, or else a hint", () =>
  runInEachTab(async (tab) => {
    const { id } = transfer.receipts[0];
    await tab.searchFor(transfer.order_id);
    await tab.waitForText("Outputs when saved");
    await tab.checkLayout("order");
    await tab.searchFor(await tab.page.getByTitle(id).innerText());
    await tab.waitForText("Whom must I trust?");
    await tab.searchFor(id.slice(-8));
    await tab.waitForText(`The receipt ${id}`);
    await tab.searchFor("…0123abcd");
    await tab.waitForText("This looks like part of an ID.");
    await tab.searchFor("0".repeat(32));
    await tab.waitForText("No ledger knows the receipt");
  }));

test("markup, quotes and spaces are shown as they are", async () => {
  const number = '<B>"W"/7\\?#</B>';
  const { id } = issueCopper("4", number, "brand=<i>bold</i>", `facility=${UNUSUAL_TEXT}`).receipts[0];
  await runInEachTab(async (tab) => {
    await tab.searchFor(tab.role === "participant" ? id : number);
    if (tab.role !== "participant") await tab.page.getByTitle(id).click();
    await tab.waitForText("<i>bold</i>");
    await tab.waitForText(`for warrant "${number}"`);
    assert.ok((await tab.readText()).includes(UNUSUAL_TEXT));
    assert.equal(await tab.page.locator("main b, main i").count(), 0);
  });
});

test("users' text does not reorder the text around it", async () => {
  const flags = ["--ledger", "4", "--owner", "alice", "--quantity", "1t", "--attribute=brand=Olen\u202eAB", "--attribute=\u2067note=x"];
  const { id } = network.runCommand("issue", ...flags, "--kind", "tin\u202e/A", "--warrant", "זהב 17").receipts[0];
  const [tab] = tabs;
  await tab.searchFor(id);
  await tab.waitForText("Olen\\u202eAB");
  await tab.waitForText("for warrant");
  assert.doesNotMatch(await tab.readText(), /\p{Bidi_Control}/u);
  const isNumberLast = await tab.page.locator("h2", { hasText: "Warrant" }).evaluate((heading) => {
    const [word, number] = [new Range(), new Range()];
    const texts = [...heading.childNodes].map((node) => node.firstChild ?? node);
    const select = (/** @type {Range} */ range, /** @type {string} */ part) => {
      const node = texts.find((text) => text.textContent?.includes(part)) ?? heading;
      range.setStart(node, String(node.textContent).indexOf(part));
      range.setEnd(node, range.startOffset + part.length);
      return range.getBoundingClientRect().left;
    };
    return select(word, "זהב") < select(number, "17");
  });
  assert.ok(isNumberLast);
});

test("a mistyped order ID is unknown, whether or not its deadline has passed", async () => {
  const [tab] = tabs;
  for (const id of [`${transfer.order_id.slice(0, 2)}0000${transfer.order_id.slice(6)}`, `${transfer.order_id.slice(0, -8)}01234567`]) {
    await tab.searchFor(id);
    await tab.waitForText(id);
    assert.match(await tab.readText(), /UNKNOWN[^$]*Check it for a typing error/);
    assert.doesNotMatch(await tab.readText(), /REFUSED|expired/);
    assert.equal(await tab.page.locator("main .bad").count(), 0);
  }
});

test("a split or merged receipt links to its successors, and a redeemed one shows its quantity", async () => {
  const { id } = issueCopper("0", "W-1002").receipts[0];
  /** @type {string[]} */
  const partIds = network.runCommand("split", id, "--quantity", "10t").receipts.map((/** @type {Receipt} */ part) => part.id);
  const mergedId = network.runCommand("merge", ...partIds, "--to-ledger", "1").receipts[0].id;
  network.runCommand("transfer", mergedId, "--to-ledger", "0");
  const redemption = network.runCommand("redeem", mergedId);
  await runInEachTab(async (tab) => {
    await tab.searchFor(id);
    await tab.getSection("Successors").getByTitle(partIds[1]).waitFor();
    assert.equal(await tab.page.getByTitle(id).count(), 0);
    await tab.checkLayout("split");
    for (const successorId of [partIds[0], mergedId]) await tab.getSection("Successors").getByTitle(successorId).click();
    await tab.waitForText("This receipt was redeemed");
    assert.match(await tab.page.locator("h1").innerText(), /^24.95 t of copper\/A/);
    await tab.searchFor(redemption.order_id);
    assert.match(await tab.getSection("Outputs when saved").innerText(), /REDEEMED\s+copper\/A\s+24.95 t/);
  });
});

test("holdings and an exposure show the count and the totals of all pages", async () => {
  const file = join(network.directory, "zinc.csv");
  const rows = Array.from({ length: 1249 }, (_, index) => `Z-${index},zinc,SHG,2,t,bob\n`);
  writeFileSync(file, `warrant,commodity,grade,quantity,unit,owner\n${rows.join("")}`);
  network.runCommand("import", file, "--ledger", "1");
  await runInEachTab(async (tab) => {
    const totals = tab.page.getByRole("list", { name: "Totals" });
    await tab.page.getByRole("link", { name: "Holdings" }).click();
    await tab.waitForText(String(transfer.receipts[0].owner_address));
    await tab.checkLayout("keys");
    await tab.page.getByRole("link", { name: "bob" }).click();
    await tab.waitForText("1,250 receipts");
    assert.match(await totals.innerText(), /^copper\/A\s+24.95 t\s+1 receipt\s+zinc\/SHG\s+2,498 t\s+1,249 receipts$/);
    await tab.page.getByRole("button", { name: "Show more" }).click();
    await tab.page.locator("tbody tr").nth(199).waitFor();
    await tab.openPage("exposure/Baltimore");
    await tab.waitForText(tab.role === "participant" ? "Your role cannot do this." : "Exposure to Baltimore");
    if (tab.role === "operator") await tab.waitForText("Your role cannot do this at Antwerp, Baltimore, Chicago and Dubai.");
    if (tab.role === "auditor") assert.match(await totals.innerText(), /^zinc\/SHG\s+2,498 t\s+1,249 receipts$/);
  });
});

test("open pages show the taint once a ledger is declared faulty", async () => {
  const pages = [
    { path: `receipt/${transfer.receipts[0].id}`, clean: "Your list covers the whole label.", tainted: "Tainted: the label names Dubai" },
    { path: `order/${transfer.order_id}`, clean: "Outputs when saved", tainted: "tainted" },
    { path: "holdings/bob", clean: "1,250 receipts", tainted: "24.95 t tainted or disputed" },
    { path: "incidents", clean: "No ledger is known to be faulty.", tainted: "Dubai is faulty" },
  ];
  const siblings = new Map();
  await runInEachTab(async (tab) => {
    for (const page of pages) {
      const sibling = await tab.openSibling(page.path);
      await sibling.waitForText(page.clean);
      siblings.set(sibling, page);
    }
  });
  network.runCommand("evidence", "declare", "Dubai", "--reason", UNUSUAL_TEXT, "--yes");
  for (const [sibling, { path, tainted }] of siblings) {
    await sibling.waitForText(tainted);
    assert.equal(await sibling.page.locator(".notice.good").count(), 0);
    if (path !== "incidents") assert.equal(await sibling.page.getByText("tainted", { exact: true }).count(), 1);
    await sibling.checkLayout(`tainted-${path.split("/")[0]}`);
    await sibling.page.close();
  }
});

test("an incident leads to its evidence, its exposure and a tainted receipt", () =>
  runInEachTab(async (tab) => {
    await tab.page.getByRole("link", { name: "Incidents" }).click();
    await tab.waitForText("Dubai is faulty");
    assert.ok((await tab.readText()).includes(UNUSUAL_TEXT));
    assert.equal(network.runCommand("evidence", "verify", await tab.downloadFile("Download evidence")).accused, 3);
    await tab.page.getByRole("link", { name: "Show the exposure" }).click();
    if (tab.role === "participant") return tab.waitForText("Your role cannot do this.");
    await tab.waitForText("24.95 t");
    await tab.checkLayout("exposure");
    await tab.page.getByTitle(transfer.receipts[0].id).click();
    await tab.waitForText("ask Edinburgh to endorse it");
  }));

test("pages name a ledger that is down, and Network shows it and the faulty one", async () => {
  const [stranded, outgoing] = [issueCopper("2", "W-1003"), issueCopper("2", "W-1004").receipts[0]];
  network.runCommand("transfer", outgoing.id, "--to-ledger", "0");
  network.killLedger(2);
  const flags = ["--from-ledger", "0", "--to-ledger", "4", "--confirmed", "--deadline", "10m", "--timeout", "2s"];
  assert.throws(() => network.runCommand("transfer", outgoing.id, ...flags), { status: 4 });
  await runInEachTab(async (tab) => {
    for (const path of [`receipt/${stranded.receipts[0].id}`, `order/${stranded.order_id}`, "holdings/bob"]) {
      const sibling = await tab.openSibling(path);
      await sibling.waitForText("Chicago is not answering."); // Its timeout is shorter than the gateway's.
      assert.doesNotMatch(await sibling.readText(), /PENDING|connection/);
      await sibling.checkLayout(`outage-${path.split("/")[0]}`);
      await sibling.page.close();
    }
    await tab.page.getByRole("link", { name: "Network" }).click();
    await tab.getSection("Ledgers").getByText("0.0", { exact: true }).first().waitFor();
    const health = await tab.page.locator('[data-column="Health"]').allTextContents();
    assert.deepEqual(health, ["ready", "ready", "no quorum", "faulty", "ready"]);
    if (tab.role !== "participant") await tab.waitForText("the confirmation of Chicago");
    if (tab.role === "auditor") await tab.getSection("Channel backlogs").getByText("Antwerp → Chicago").waitFor();
    await tab.checkLayout("network");
  });
});

test("a receipt's page names a ledger that accepts connections but does not answer", async (context) => {
  const { id } = issueCopper("1", "W-1005").receipts[0];
  const pids = network.killLedger(1, "SIGSTOP");
  context.after(() => {
    for (const pid of pids) process.kill(pid, "SIGCONT");
  });
  await runInEachTab(async (tab) => {
    await tab.searchFor(id);
    await tab.waitForText("Baltimore and Chicago are not answering.");
  });
});
