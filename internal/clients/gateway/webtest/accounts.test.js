// An account whose members have separate profiles, one of them with a remote key: commands, tokens, files and the console.
import assert from "node:assert/strict";
import { generateKeyPairSync } from "node:crypto";
import { rmSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { TestNetwork } from "./network.js";
import { ConsoleTab, launchBrowser, VIEWPORTS } from "./tab.js";

const SIGNER_SCRIPT = `const { readFileSync } = require("node:fs");
console.log(require("node:crypto").sign(null, readFileSync(0), readFileSync(process.argv[1])).toString("base64"));`;
const network = new TestNetwork();
const browser = await launchBrowser();
const [moduleKey, definition, sale] = ["module.pem", "treasury.json", "sale.json"].map((name) => join(network.directory, name));
const { publicKey, privateKey } = generateKeyPairSync("ed25519");
/** The profile of carol, with a certificate that can read nothing without a signature. @type {import("./network.js").TestProfile} */
let member;
let address = "";
let warrantCount = 0;

function connectModule() {
  writeFileSync(moduleKey, privateKey.export({ type: "pkcs8", format: "pem" }));
}

/** @returns {string} */
function issueCopper(owner = "treasury") {
  const lot = ["--ledger", "0", "--owner", owner, "--kind", "copper/A", "--quantity", "25t", "--warrant", `W-${++warrantCount}`];
  return network.runCommand("issue", ...lot).receipts[0].id;
}

/** @param {{url: string, token: string}} profile @param {string} path @param {unknown} [body] */
async function callGateway({ url, token }, path, body, headers = {}) {
  const response = await fetch(`${url}/v1/${path}`, {
    method: body ? "POST" : "GET",
    body: JSON.stringify(body),
    headers: { Authorization: `Bearer ${token}`, ...headers },
  });
  return { status: response.status, ...(await response.json()) };
}

/** @param {string} keys */
function createToken(keys) {
  return { url: network.url, token: network.runCommand("gateway", "token", "create", keys.replace(",", "-"), "--keys", keys).token };
}

before(async () => {
  await network.start("--ledgers", "2");
  for (const name of ["alice", "carol", "dave"]) network.runCommand("key", "create", name);
  member = await network.startClient("participant", "carol");
  const carol = member.runCommand("key", "list").keys[0].address;
  rmSync(join(network.profileDirectory, "keys", "carol.key"));
  const hexadecimal = publicKey.export({ type: "spki", format: "der" }).subarray(-32).toString("hex");
  const addKey = () => network.runCommand("key", "add-remote", "bob", hexadecimal, "--", process.execPath, "-e", SIGNER_SCRIPT, moduleKey);
  assert.throws(addKey, /a test signature failed/);
  connectModule();
  addKey();
  address = network.runCommand("account", "create", "treasury", "--threshold", "2", "--member", "alice", "bob", carol).address;
  network.runCommand("account", "export", "treasury", "--output", definition);
  assert.equal(member.runCommand("account", "import", "treasury", definition).address, address);
});
after(async () => {
  await browser.close();
  await network.stop();
});

test("one member lists and follows the holdings, and no other key does", async () => {
  const { next_cursor: cursor } = await callGateway(member, "owners/treasury/events");
  const waiting = callGateway(member, `owners/treasury/events?wait=30s&cursor=${cursor}`);
  const file = join(network.directory, "warrants.csv");
  writeFileSync(file, "warrant,commodity,grade,quantity,unit,owner\nI-1,copper,A,25,t,treasury\n");
  network.runCommand("import", file, "--ledger", "1");
  const [{ id }] = (await waiting).events[0].receipts;
  assert.equal(member.runCommand("holdings", "--owner", "treasury").receipts[0].id, id);
  assert.throws(() => member.runCommand("transfer", id, "--to-ledger", "0"), /1 more of.*order create/s);
  const [alice, dave] = [createToken("alice"), createToken("dave")];
  assert.equal((await callGateway(alice, "owners/treasury/holdings")).receipts.length, 1);
  assert.equal((await callGateway(alice, "transfer", { receipts: [id], to_ledger: 0 })).status, 403);
  for (const path of ["owners/treasury/holdings", "owners/treasury/events", "accounts/treasury"]) {
    assert.equal((await callGateway(dave, path)).status, 403);
  }
  assert.deepEqual((await callGateway(dave, "accounts")).accounts, []);
});

test("a failing remote key sends nothing, and the same request succeeds later", async () => {
  const [desk, body] = [createToken("alice,bob"), { receipts: [issueCopper()], to_ledger: 1 }];
  rmSync(moduleKey);
  const failed = await callGateway(desk, "transfer", body, { "Idempotency-Key": "T-1" });
  assert.deepEqual([failed.status, failed.error.code], [503, "signer_failed"]);
  assert.equal(network.runCommand("show", body.receipts[0]).controller, 0);
  connectModule();
  const saved = await callGateway(desk, "transfer", body, { "Idempotency-Key": "T-1" });
  assert.equal(saved.outcome, "SAVED");
  assert.equal((await callGateway(desk, "transfer", body, { "Idempotency-Key": "T-1" })).order_id, saved.order_id);
});

test("a token of the account settles a trade file, and cannot spend a member's receipt", async () => {
  const desk = createToken("treasury");
  assert.equal((await callGateway(desk, "transfer", { receipts: [issueCopper("alice")], to_ledger: 1 })).status, 403);
  const trade = { id: "T-2", op: "transfer", receipts: [issueCopper()], from_owner: "treasury", to_owner: "dave", to_ledger: 1 };
  const response = await fetch(`${desk.url}/v1/batch`, {
    method: "POST",
    body: JSON.stringify(trade),
    headers: { Authorization: `Bearer ${desk.token}` },
  });
  assert.match(await response.text(), /"outcome":"SAVED"/);
});

for (const [device, viewport] of Object.entries(VIEWPORTS)) {
  test(`members sign a file in turn, and the console shows them on a ${device}`, async () => {
    rmSync(sale, { force: true });
    network.runCommand("order", "create", "--transfer", `${issueCopper()}=dave`, "--to-ledger", "1", "--output", sale);
    network.runCommand("order", "sign", sale, "--key", "bob", "--yes");
    assert.throws(() => member.runCommand("order", "submit", sale), /signed by \[tessera1\w+\], and 1 more of/);
    const tab = new ConsoleTab(await browser.newPage({ viewport }), network, "auditor", device);
    await tab.openPage("holdings");
    await tab.signIn();
    await tab.waitForText("account: 2 of 3");
    await tab.checkLayout("accounts");
    await tab.page.getByRole("link", { name: "treasury" }).click();
    await tab.waitForText("2 of 3 must sign each order");
    await tab.checkLayout("account-holdings");
    await tab.page.getByRole("link", { name: "Review" }).click();
    await tab.page.getByLabel("Order file").setInputFiles(sale);
    await tab.waitForText("1 more must sign");
    assert.match(await tab.getSection("Approval").innerText(), /bob\s+(Signature\s+)?signed/);
    await tab.checkLayout("account-review");
    assert.deepEqual(tab.errors, []);
    member.runCommand("order", "sign", sale, "--yes");
    assert.equal(member.runCommand("order", "submit", sale).outcome, "SAVED");
  });
}

test("the remaining members move everything to a new account, which the authority can freeze", () => {
  rmSync(moduleKey);
  const { length } = member.runCommand("holdings", "--owner", "treasury").receipts;
  network.runCommand("account", "create", "successor", "--threshold", "2", "--member", "alice,dave");
  const { files } = network.runCommand(
    "account",
    "migrate",
    "treasury",
    "--to-owner",
    "successor",
    "--output-directory",
    join(network.directory, "orders"),
  );
  for (const file of files) {
    network.runCommand("order", "sign", file, "--key", "alice", "--yes");
    member.runCommand("order", "sign", file, "--yes");
    member.runCommand("order", "submit", file);
  }
  assert.equal(
    member.runCommand("account", "migrate", "treasury", "--to-owner", member.runCommand("key", "list").keys[0].address).moved_count,
    0,
  );
  const { receipts } = network.runCommand("freeze", "--owner", "successor", "--reference", "Default notice 7");
  assert.deepEqual([receipts.length, length > 0], [length, true]);
  assert.throws(() => network.runCommand("transfer", receipts[0].id, "--to-ledger", "0"), { status: 3 });
});
