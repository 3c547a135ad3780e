// A client that knows the API only from the OpenAPI description that the gateway
// serves. It validates every response against that description.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Ajv2020 } from "ajv/dist/2020.js";
import { parse } from "yaml";
import { TestNetwork } from "./network.js";

const network = new TestNetwork();
const validator = new Ajv2020({ strict: false, validateFormats: false });
/** @type {Map<string, {path: string, method: string, responses: Record<string, {$ref?: string}>}>} */
const operations = new Map();
/** @type {Set<string>} */
const succeededOperations = new Set();

/**
 * @param {string} operationId
 * @param {{body?: unknown, parameters?: Record<string, string>, headers?: Record<string, string>, status?: number, profile?: {url: string, token: string}}} [options]
 */
async function callApi(operationId, { body, parameters = {}, headers = {}, status = 200, profile = network } = {}) {
  const { path, method, responses } = operations.get(operationId) ?? assert.fail(`no operation ${operationId}`);
  const query = new URLSearchParams(Object.entries(parameters).filter(([name]) => !path.includes(`{${name}}`)));
  const url = `${profile.url}${path.replace(/{(\w+)}/g, (_, name) => encodeURIComponent(parameters[name]))}?${query}`;
  const response = await fetch(url, {
    method,
    body: JSON.stringify(body),
    headers: { Authorization: `Bearer ${profile.token}`, ...headers },
  });
  const result = await response.json();
  assert.equal(response.status, status, JSON.stringify(result));
  const pointer =
    (responses[status] ?? responses.default).$ref ??
    `#/paths/${encodeURIComponent(path.replaceAll("/", "~1"))}/${method}/responses/${status}`;
  assert.ok(
    validator.validate(`openapi${pointer}/content/application~1json/schema`, structuredClone(result)),
    `${operationId}: ${validator.errorsText()}`,
  );
  if (response.ok) succeededOperations.add(operationId);
  return result;
}

/** @param {string} operationId @param {string} field @param {Record<string, string>} parameters */
async function fetchAllPages(operationId, field, parameters) {
  const items = [];
  for (let cursor = ""; cursor !== null;) {
    const page = await callApi(operationId, { parameters: { ...parameters, limit: "2", cursor } });
    assert.ok(page[field].length <= 2);
    items.push(...page[field]);
    cursor = page.next_cursor;
  }
  return items;
}

/** @param {string} file */
function postBatch(file, query = "") {
  return fetch(`${network.url}/v1/batch${query}`, { method: "POST", body: file, headers: { Authorization: `Bearer ${network.token}` } });
}

/** Returns the results in file order, and the summary. @param {string} file */
async function settleBatch(file) {
  const text = await (await postBatch(file)).text();
  const results = text
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));
  for (const result of results)
    assert.ok(validator.validate("openapi#/components/schemas/BatchLine", structuredClone(result)), JSON.stringify(result));
  succeededOperations.add("settleBatch");
  const { summary } = results.pop();
  return { summary, results: results.sort((first, second) => first.line - second.line) };
}

/** @returns {Promise<string>} */
async function createOwner() {
  return (await callApi("createKey", { body: { name: randomUUID() } })).public_key;
}

/** @param {number} ledger @param {string} owner @returns {Promise<string>} */
async function issueCopper(ledger, owner, warrant = String(randomUUID())) {
  return (await callApi("issue", { body: { ledger, owner, kind: "copper/A", quantity: "25t", warrant } })).receipts[0].id;
}

before(async () => {
  await network.start("--ledgers", "3", "--endorse", "manual", "--notice-period", "1s");
  const description = parse(await (await fetch(`${network.url}/openapi.yaml`)).text());
  validator.addSchema(description, "openapi");
  for (const [path, methods] of Object.entries(description.paths)) {
    for (const [method, { operationId, responses }] of Object.entries(methods)) operations.set(operationId, { path, method, responses });
  }
});
after(() => network.stop());

test("an account signs with its members, cancels, and moves to another", async () => {
  const members = [await createOwner(), await createOwner(), await createOwner()];
  const account = await callApi("createAccount", { body: { name: "treasury", threshold: 2, members } });
  assert.deepEqual(await callApi("getAccount", { parameters: { account: account.address } }), account);
  assert.deepEqual(await fetchAllPages("listAccounts", "accounts", {}), [account]);
  await callApi("getAccount", { parameters: { account: "absent" }, status: 404 });
  await callApi("createAccount", { body: { name: "treasury", threshold: 1, members }, status: 409 });
  await callApi("createAccount", { body: { name: "nested", threshold: 1, members: ["treasury"] }, status: 400 });
  await issueCopper(0, "treasury");
  const migration = { parameters: { owner: "treasury" }, body: { to_owner: members[0] } };
  const { files } = await callApi("migrateOwner", { ...migration, body: { ...migration.body, draft: true } });
  const { order, file } = await callApi("signOrder", { body: files[0], parameters: { key: members[1], cancel: "true" } });
  assert.deepEqual([order.approvals[0].missing_count, order.cancel_approvals[0].missing_count], [2, 1]);
  assert.match((await callApi("cancelOrderFile", { body: file, status: 409 })).reason, /^cancelled/);
  assert.equal((await callApi("migrateOwner", migration)).moved_count, 1);
});

test("issues, transfers, merges, reads a label, endorses, splits and redeems", async () => {
  const [seller, buyer] = [await createOwner(), await createOwner()];
  const { ledgers } = await callApi("getNetwork");
  const first = await issueCopper(0, seller, "W/1 & 2");
  await callApi("transfer", { body: { receipts: [first], to_ledger: ledgers[1].operator, from_owner: seller, to_owner: buyer } });
  const merged = await callApi("merge", { body: { receipts: [first, await issueCopper(2, buyer)], to_ledger: 0 } });
  const { id } = merged.receipts[0];
  const receipt = await callApi("getReceipt", { parameters: { id } });
  assert.deepEqual([receipt.quantity, receipt.owner, receipt.label.ledgers], ["50000000000", buyer, [0, 1, 2]]);
  assert.deepEqual(await callApi("getOutcome", { parameters: { id: merged.order_id } }), merged);
  assert.equal((await callApi("findWarrant", { parameters: { number: "W/1 & 2" } })).events[0].receipts[0].id, first);

  const refused = await callApi("transfer", { body: { receipts: [id], to_ledger: 2, trust: [0, 2] }, status: 409 });
  assert.match(refused.reason, /^untrusted:/);
  assert.deepEqual((await callApi("endorse", { body: { receipt: id } })).receipts[0].label.removed, [1]);
  const events = await fetchAllPages("getHistory", "events", { id });
  assert.deepEqual([events[0].type, events.at(-1).type, events.at(-1).dropped], ["issued", "endorsed", [1]]);
  const proven = await callApi("verifyProof", { body: await callApi("exportProof", { parameters: { id } }) });
  assert.deepEqual([proven.id, proven.label.ledgers], [id, [0, 2]]);

  const parts = await callApi("split", { body: { receipt: id, by_issuer: true } });
  const redemption = await callApi("redeem", { body: { receipt: parts.receipts[0].id } });
  const redemptionProof = await callApi("exportTradeProof", { parameters: { id: redemption.order_id } });
  const feed = await callApi("readFeed", { parameters: { owner: buyer } });
  for (const { receipts } of [redemption, await callApi("verifyTradeProof", { body: redemptionProof }), feed.events.at(-1)]) {
    const { status, kind, quantity, owner } = receipts[0];
    assert.deepEqual([status, kind, quantity, owner], ["REDEEMED", "copper/A", "25000000000", buyer]);
  }
  assert.equal((await callApi("reconcile")).difference_count, 0);
});

test("statements follow the limits of a token", async (context) => {
  const [owner, profile] = await createLimitedOwner(context);
  const as_of = new Date().toISOString();
  const stock = await callApi("getStock", { parameters: { as_of } });
  assert.deepEqual(stock.missing, []);
  assert.ok(stock.rows.length > 0);
  await callApi("getStock", { profile, status: 403 });
  const { address: other } = await callApi("createKey", { body: { name: `other-${randomUUID().slice(0, 8)}` } });
  await callApi("listHoldings", { parameters: { owner: other, as_of }, profile, status: 403 });
  await callApi("listHoldings", { parameters: { owner, as_of, limit: "1" }, profile, status: 400 });
  network.runCommand("issue", "--ledger", "0", "--owner", owner, "--kind", "tin/A", "--quantity", "1t", "--warrant", randomUUID());
  assert.equal((await callApi("listHoldings", { parameters: { owner, as_of }, profile })).receipt_count, 0);
  const later = await callApi("listHoldings", { parameters: { owner, as_of: new Date().toISOString() }, profile });
  assert.equal(later.receipts[0].quantity, "1000000000");
  const totals = await callApi("listHoldings", { parameters: { owner, as_of: later.as_of, max_rows: "0" }, profile });
  assert.deepEqual([totals.receipts, totals.receipt_count], [[], 1]);
  await callApi("listHoldings", { parameters: { owner, as_of, max_rows: "-1" }, profile, status: 400 });
});

/**
 * Returns a new owner, and the gateway with a token for only its key, which lasts until the test ends.
 * @param {import("node:test").TestContext} context @returns {Promise<[string, {url: string, token: string}]>}
 */
async function createLimitedOwner(context) {
  const { name, public_key: owner } = await callApi("createKey", { body: { name: randomUUID() } });
  context.after(() => network.runCommand("gateway", "token", "revoke", name));
  return [owner, { url: network.url, token: network.runCommand("gateway", "token", "create", name, "--keys", name).token }];
}

test("a holder lists, follows, releases and sells what is locked to it", async (context) => {
  const [[seller, asSeller], [bank, asBank], buyer] = [
    await createLimitedOwner(context),
    await createLimitedOwner(context),
    await createOwner(),
  ];
  const ids = [await issueCopper(0, seller), await issueCopper(1, seller), await issueCopper(1, seller)];
  const body = { receipts: ids, holder: bank, purpose: "pledge", expires: "90d", expected_version: [0, 0, 0] };
  const lock = { body, headers: { "Idempotency-Key": "pledge 1" }, profile: asSeller };
  const [locked, ...retries] = await Promise.all([0, 1, 2].map(() => callApi("lock", lock)));
  assert.deepEqual([locked.orders.length, locked.receipts.map((/** @type {Receipt} */ { version }) => version)], [2, [1, 1, 1]]);
  await network.killGateway();
  await network.startGateway(new URL(asSeller.url).host);
  for (const retry of [...retries, await callApi("lock", lock)]) assert.deepEqual(retry, locked);
  await callApi("lock", { ...lock, body: { ...body, purpose: "delivery" }, status: 422 });

  const sale = { receipts: [ids[0]], to_ledger: 2, from_owner: seller, to_owner: buyer };
  const keyed = { "Idempotency-Key": "sale of a pledge" };
  for (const headers of [undefined, keyed, keyed]) {
    const { reason } = await callApi("transfer", { body: sale, headers, profile: asSeller, status: 409 });
    assert.match(reason, new RegExp(`^locked: .*${ids[0]}.*${locked.receipts[0].lock.holder_address}`));
  }
  assert.match((await callApi("unlock", { body: { receipts: ids }, profile: asSeller, status: 409 })).reason, /^locked: /);
  const parameters = { owner: bank, as_holder: "true" };
  const collateral = await callApi("listHoldings", { parameters, profile: asBank });
  assert.deepEqual([collateral.receipt_count, collateral.totals_by_kind[0].locked_quantity], [3, "75000000000"]);
  assert.equal((await callApi("listHoldings", { parameters: { owner: bank }, profile: asBank })).receipt_count, 0);
  await callApi("listHoldings", { parameters, profile: asSeller, status: 403 });

  const start = await callApi("readFeed", { parameters, profile: asBank });
  assert.deepEqual(start.events.map((/** @type {LedgerEvent} */ event) => event.receipts?.[0].id).sort(), [...ids].sort());
  const sold = (await callApi("transfer", { body: sale, profile: asBank })).receipts[0];
  const released = (await callApi("unlock", { body: { receipts: [ids[1]] }, profile: asBank })).receipts[0];
  assert.deepEqual([sold.owner, sold.lock, released.owner, released.lock], [buyer, undefined, seller, undefined]);
  /** @type {{events: LedgerEvent[]}} */
  const { events } = await callApi("readFeed", { parameters: { ...parameters, cursor: start.next_cursor }, profile: asBank });
  assert.deepEqual(events.map((event) => event.type).sort(), ["exported", "exported", "settled", "settled"]);
  assert.deepEqual((await callApi("readFeed", { parameters: { owner: bank } })).events, []);

  const draft = await callApi("createOrder", { body: { redeem: ids[2] } });
  const roles = draft.signers.map((/** @type {{role: string}} */ signer) => signer.role);
  assert.deepEqual([roles.length, roles[1], draft.order.items[0].inputs[0].lock.purpose], [3, "the lock's holder", "pledge"]);
  const second = await callApi("createOrder", { body: { lock: [ids[2]], holder: buyer, purpose: "pledge" }, status: 409 });
  assert.equal(second.error.code, "excluded_by_terms");
});

test("one receipt that cannot be locked leaves all others unlocked, also in a retry", async () => {
  const [seller, bank] = [await createOwner(), await createOwner()];
  const ids = [await issueCopper(0, seller), await issueCopper(1, seller)];
  await callApi("lock", { body: { receipts: [ids[1]], holder: bank, purpose: "pledge" } });
  const lock = { body: { receipts: ids, holder: bank, purpose: "delivery" }, headers: { "Idempotency-Key": "delivery 1" }, status: 409 };
  const refused = await callApi("lock", lock);
  assert.match(refused.reason, /^locked: .*no order was sent for 1 other/);
  assert.deepEqual(await callApi("lock", lock), refused);
  const redeemed = await issueCopper(2, seller);
  await callApi("redeem", { body: { receipt: redeemed } });
  const { reason, orders } = await callApi("lock", { body: { ...lock.body, receipts: [ids[0], redeemed] }, status: 409 });
  assert.deepEqual([reason.split(":")[0], orders.length, orders[0].receipt_ids], ["input_not_active", 1, [redeemed]]);
  assert.equal((await callApi("getReceipt", { parameters: { id: ids[0] } })).lock, undefined);
});

test("the authority freezes, unfreezes and reassigns", async (context) => {
  const [[member, asMember], heir] = [await createLimitedOwner(context), await createOwner()];
  const ids = [await issueCopper(0, member), await issueCopper(1, member), await issueCopper(2, member)];
  const body = { receipts: [ids[0]], reference: "Court 1", deadline: "3s" };
  await callApi("freeze", { body, profile: asMember, status: 403 });
  await callApi("freezeOwner", { parameters: { owner: heir }, body: { reference: "Court 2" }, profile: asMember, status: 403 });
  const { freeze } = (await callApi("freeze", { body })).receipts[0];
  const reassignment = { receipts: [ids[0]], to_owner: heir };
  assert.match((await callApi("reassign", { body: reassignment, status: 409 })).reason, /^notice_period: /);
  assert.match((await callApi("redeem", { body: { receipt: ids[0] }, status: 409 })).reason, /^frozen: .*Court 1/);
  const all = await callApi("freezeOwner", { parameters: { owner: member }, body: { reference: "Default 7" } });
  assert.deepEqual([all.receipts.length, all.unreached], [3, []]);
  assert.equal((await callApi("unfreeze", { body: { receipts: [ids[1]] } })).receipts[0].freeze, undefined);
  await setTimeout(Date.parse(freeze.since) + 1000 * (await callApi("getNetwork")).notice_period_seconds + 100 - Date.now());
  await callApi("reassign", { body: reassignment, profile: asMember, status: 403 });
  const reassigned = (await callApi("reassign", { body: reassignment })).receipts[0];
  assert.deepEqual([reassigned.owner, reassigned.freeze], [heir, undefined]);
});

test("a trade file locks lots, sells them as their holder, and reports each refusal", async () => {
  const [seller, house, buyer] = [await createOwner(), await createOwner(), await createOwner()];
  const file = `id,op,receipts,ledger,owner,kind,quantity,warrant,indivisible,holder,purpose,from_owner,to_owner,to_ledger,quantities
t-4,transfer,t-3#1,,,,,,,,,${seller},${buyer},2,
t-3,lock,t-1#1;t-2#1,,,,,,,${house},delivery,${seller},,,
t-1,issue,,0,${seller},zinc/A,25t,Z-1,yes,,,,,,
t-2,issue,,0,${seller},zinc/A,25t,Z-2,yes,,,,,,
t-5,unlock,t-3#2,,,,,,,,,${seller},,,
t-6,split,t-5#1,,,,,,,,,${seller},,,10t
t-7,redeem,t-6#1,,,,,,,,,${seller},,,
`;
  for (const replayed of [undefined, true]) {
    const { results, summary } = await settleBatch(file);
    assert.deepEqual(summary, { SAVED: 5, REFUSED: 1, SKIPPED: 1, PENDING: 0, ERROR: 0 }, JSON.stringify(results));
    const { owner, lock, indivisible, warrant } = results[0].receipts[0];
    assert.deepEqual([owner, lock, indivisible, warrant.number, results[0].replayed], [buyer, undefined, true, "Z-1", replayed]);
    assert.match(results[5].reason, /^indivisible: .*Z-2/);
  }
});

test("cash is paid by quantity, concurrently and against delivery, but only with the payer's token", async () => {
  network.runCommand("kind", "register", "USD", "--decimals", "2", "--issuer", "0");
  const [buyer, seller] = [await createOwner(), (await callApi("createKey", { body: { name: "cash-seller" } })).name];
  const deposit = { ledger: 0, owner: buyer, kind: "USD", quantity: "1,000.00", warrant: randomUUID() };
  assert.equal((await callApi("issue", { body: deposit })).receipts[0].amount, "1000.00");
  const payment = { kind: "USD", quantity: "10.01", from_owner: buyer, to_owner: seller };
  await Promise.all([0, 1, 2, 0, 1, 2].map((ledger) => callApi("transfer", { body: { ...payment, to_ledger: ledger } })));
  const draft = { transfers: [{ receipt: await issueCopper(1, seller), to_owner: buyer }], payments: [payment], to_ledger: 1 };
  const { order } = await callApi("createOrder", { body: draft });
  assert.deepEqual(
    order.net_changes.map((/** @type {{text: string}} */ change) => change.text),
    ["-25 t", "-10.01 USD", "25 t", "10.01 USD"],
  );
  const { token } = network.runCommand("gateway", "token", "create", "cash-seller", "--keys", seller);
  await callApi("createOrder", { body: draft, status: 403, profile: { url: network.url, token } });
  network.runCommand("gateway", "token", "revoke", "cash-seller");
  const sale = { kind: "copper/A", quantity: "10t", from_owner: seller, to_owner: buyer, to_ledger: 2, pay_kind: "USD" };
  const { error } = await callApi("transfer", { body: { ...sale, pay_amount: "939.95" }, status: 409 });
  assert.equal(error.code, "precondition_failed");
  await callApi("transfer", { body: { ...sale, pay_amount: "939.94" } });
  const { totals_by_kind: totals } = await callApi("listHoldings", { parameters: { owner: seller } });
  assert.deepEqual([totals[0].amount, totals[1].amount, totals[1].quantity], ["1000.00", undefined, "15000000000"]);
  assert.deepEqual((await callApi("getNetwork")).kinds, [{ kind: "USD", decimals: 2, issuers: [0] }]);
});

test("an idempotency key acts once, concurrently and across a gateway restart", async () => {
  const id = await issueCopper(0, await createOwner());
  const request = { body: { receipts: [id], to_ledger: 1 }, headers: { "Idempotency-Key": "../trade 17" } };
  const outcomes = await Promise.all(Array.from({ length: 8 }, () => callApi("transfer", request)));
  await network.killGateway();
  await network.startGateway();
  outcomes.push(await callApi("transfer", request));
  assert.equal(new Set(outcomes.map((outcome) => outcome.order_id)).size, 1);
  const reused = await callApi("transfer", { ...request, body: { receipts: [id], to_ledger: 2 }, status: 422 });
  assert.equal(reused.error.code, "idempotency_key_reused");
  assert.equal((await callApi("getReceipt", { parameters: { id } })).version, 1);
});

test("only a caller that asks for a fast outcome gets one", async () => {
  const receipts = [await issueCopper(0, await createOwner())];
  const request = { body: { receipts, to_ledger: 1, fast: true }, headers: { "Idempotency-Key": randomUUID() } };
  const { order_id: id, depends_on: dependsOn } = await callApi("transfer", request);
  assert.deepEqual(dependsOn, [0, 1]);
  assert.deepEqual((await callApi("transfer", request)).depends_on, dependsOn);
  assert.deepEqual((await callApi("getOutcome", { parameters: { id, fast: "true" } })).depends_on, dependsOn);
  assert.equal((await callApi("getOutcome", { parameters: { id } })).depends_on, undefined);
  await callApi("transfer", { body: { ...request.body, confirmed: true }, status: 400 });
});

test("a cancelled order file is refused, and a settled one stays saved", async () => {
  const owner = await createOwner();
  const draft = { to_ledger: 1, transfers: [{ receipt: await issueCopper(0, owner), to_owner: owner }] };
  const createSignedOrder = async () => callApi("signOrder", { body: (await callApi("createOrder", { body: draft })).file });
  const { file, order } = await createSignedOrder();
  assert.deepEqual([order.mode, order.issuers], ["confirmed", [0]]);
  draft.transfers[0].receipt = await issueCopper(0, owner);
  for (const operationId of ["cancelOrderFile", "submitOrder"]) {
    assert.match((await callApi(operationId, { body: file, status: 409 })).reason, /^cancelled:/);
  }
  const settled = await createSignedOrder();
  await callApi("submitOrder", { body: settled.file });
  await callApi("cancelOrderFile", { body: settled.file });
  await callApi("cancelOrder", { parameters: { id: settled.order.order_id } });
});

test("holdings and keys are paged without gaps or repeats", async () => {
  const owner = await createOwner();
  const ids = await Promise.all([0, 0, 0, 1, 2].map((ledger) => issueCopper(ledger, owner)));
  assert.deepEqual((await fetchAllPages("listHoldings", "receipts", { owner })).map((receipt) => receipt.id).sort(), ids.sort());
  assert.equal((await fetchAllPages("listKeys", "keys", {})).filter((key) => key.public_key === owner).length, 1);
});

test("holdings pages include a receipt that moves between them", async () => {
  const owner = await createOwner();
  const ids = await Promise.all([1, 2].map((ledger) => issueCopper(ledger, owner)));
  const first = await callApi("listHoldings", { parameters: { owner, limit: "1" } });
  await callApi("transfer", { body: { receipts: [ids[1]], to_ledger: 0 } });
  const second = await callApi("listHoldings", { parameters: { owner, cursor: first.next_cursor } });
  assert.deepEqual([...first.receipts, ...second.receipts].map((receipt) => receipt.id).sort(), ids.sort());
});

test("a trade file issues non-ASCII warrants once, also after it was read in a wrong encoding", async () => {
  const owner = await createOwner();
  const numbers = Array.from({ length: 600 }, (_, index) => `${["上海", "哈尔滨"][index % 2]}-${Math.floor(index / 2)}`);
  /** @param {string[]} warrants */
  const formatFile = (warrants) =>
    warrants
      .map((warrant) => JSON.stringify({ id: randomUUID(), op: "issue", ledger: 0, owner, kind: "tin/A", quantity: "5t", warrant }))
      .join("\n");
  assert.equal((await settleBatch(formatFile(numbers))).summary.SAVED, numbers.length);
  const misdecoded = formatFile(numbers.slice(0, 4).map((number) => new TextDecoder("koi8-r").decode(Buffer.from(number))));
  const { summary, results } = await settleBatch(misdecoded);
  assert.equal(summary.ERROR, 4);
  assert.match(results[0].error.message, /wrong encoding[^$]*literal_numbers=true/);
  assert.match(await (await postBatch(misdecoded, "?literal_numbers=true")).text(), /"SAVED":4/);
});

test("the event feed resumes across a gateway restart and has only its owner's events", async () => {
  const [owner, other] = [await createOwner(), await createOwner()];
  /** @type {string[]} */
  const types = [];
  let cursor = "";
  /** @param {number} eventCount */
  async function readUntil(eventCount) {
    while (types.length < eventCount) {
      const page = await callApi("readFeed", { parameters: { owner, cursor, wait: "20s" } });
      assert.notEqual(page.events.length, 0);
      for (const event of page.events) types.push(event.type);
      cursor = page.next_cursor;
    }
  }
  const id = await issueCopper(0, owner);
  await readUntil(1);
  await network.killGateway();
  await network.startGateway();
  await callApi("transfer", { body: { receipts: [id], to_ledger: 1, from_owner: owner, to_owner: other } });
  await callApi("transfer", { body: { receipts: [id], to_ledger: 2 } });
  await callApi("redeem", { body: { receipt: await issueCopper(2, owner) } });
  await readUntil(5);
  assert.deepEqual(types, ["issued", "exported", "settled", "issued", "redeemed"]);
  assert.deepEqual((await callApi("readFeed", { parameters: { owner, cursor } })).events, []);
  assert.deepEqual((await callApi("readFeed", { parameters: { owner, cursor: "now" } })).events, []);
});

test("the event feed honors limit, and refuses the cursor of another feed", async () => {
  const [owner, other] = [await createOwner(), await createOwner()];
  const receipts = [await issueCopper(0, owner), await issueCopper(0, owner), await issueCopper(0, owner)];
  await callApi("transfer", { body: { receipts, to_ledger: 1 } });
  const whole = await callApi("readFeed", { parameters: { owner } });
  assert.equal(whole.events.length, 9);
  for (const limit of [1, 2, 4]) {
    /** @type {unknown[]} */
    const events = [];
    for (let page = { events: [], has_more: true, next_cursor: "" }; page.has_more; events.push(...page.events)) {
      page = await callApi("readFeed", { parameters: { owner, cursor: page.next_cursor, limit: String(limit) } });
      assert.ok(page.events.length <= limit);
    }
    assert.deepEqual(events, whole.events);
  }
  await callApi("readFeed", { parameters: { owner: other, cursor: whole.next_cursor }, status: 400 });

  const position = JSON.parse(Buffer.from(whole.next_cursor, "base64url").toString());
  for (const [cursor, status] of [
    [{ ...position, network: "1".repeat(32) }, 400],
    // Format version 1 has only the heights.
    [position.heights, 200],
    [{ 0: 1e9 }, 400],
  ]) {
    await callApi("readFeed", { parameters: { owner, cursor: Buffer.from(JSON.stringify(cursor)).toString("base64url") }, status });
  }
});

test("a limited token acts only for its keys, or only reads, until it is revoked", async () => {
  const [name, other] = [randomUUID(), await createOwner()];
  await callApi("createKey", { body: { name } });
  const [own, foreign] = [await issueCopper(0, name), await issueCopper(0, other)];
  /** @param {string[]} commandArguments */
  const createToken = (...commandArguments) => ({
    Authorization: `Bearer ${network.runCommand("gateway", "token", "create", ...commandArguments).token}`,
  });
  const headers = createToken("desk", "--keys", name);
  const moveForeign = { receipts: [foreign], to_ledger: 1 };
  await callApi("transfer", { body: moveForeign, headers, status: 403 });
  await callApi("transfer", { body: moveForeign, headers: { "Idempotency-Key": name } });
  await callApi("transfer", { body: moveForeign, headers: { ...headers, "Idempotency-Key": name }, status: 403 });
  await callApi("endorse", { body: { receipt: own }, headers, status: 403 });
  await callApi("createKey", { body: { name: "extra" }, headers, status: 403 });
  await callApi("listHoldings", { parameters: { owner: other }, headers, status: 403 });
  await callApi("readFeed", { parameters: { owner: other }, headers, status: 403 });
  await callApi("getExposure", { parameters: { ledger: "0" }, headers, status: 403 });
  assert.equal((await callApi("listKeys", { headers })).keys.length, 1);
  // With one key there is no doubt about the seller.
  await callApi("transfer", { body: { receipts: [own], to_ledger: 1, to_owner: other }, headers });
  await callApi("transfer", { body: { receipts: [own], to_ledger: 2, to_owner: name }, headers, status: 403 });

  const readOnly = createToken("dashboard", "--read-only");
  assert.equal((await callApi("listHoldings", { parameters: { owner: other }, headers: readOnly })).receipts.length, 2);
  await callApi("transfer", { body: moveForeign, headers: readOnly, status: 403 });

  network.runCommand("gateway", "token", "revoke", "desk");
  await callApi("listKeys", { headers, status: 401 });
  assert.deepEqual(network.runCommand("gateway", "token", "list").tokens, [{ name: "dashboard", read_only: true }]);
});

test("a batch settles in dependency order, and skips the dependents of a failed trade", async () => {
  const [a, b, c] = [await createOwner(), await createOwner(), await createOwner()];
  const [x, y, z] = [await issueCopper(0, a), await issueCopper(1, c), await issueCopper(0, a)];
  const file = `id;op;receipts;from_owner;to_owner;to_ledger;quantities;trust
    resale;transfer;${x};${b};${c};2;;
    sale;transfer;${x};${a};${b};1;;
    lot;merge;parts#2 ${y};${c};;0;;
    parts;split;${x};${c};;;10t;
    second-sale;transfer;sale#1;${a};${c};0;;
    untrusted;transfer;${z};${a};${b};1;;0
    move;transfer;${z};;;2;;\n`;
  const { results, summary } = await settleBatch(file);
  assert.equal(
    results.map((result) => result.error?.code ?? result.outcome).join(" "),
    "SAVED SAVED SAVED SAVED precondition_failed REFUSED dependency_failed",
  );
  assert.deepEqual(summary, { SAVED: 4, REFUSED: 1, PENDING: 0, SKIPPED: 1, ERROR: 1 });
  assert.deepEqual([results[2].receipts[0].quantity, results[2].receipts[0].owner], ["40000000000", c]);
  assert.equal((await callApi("getReceipt", { parameters: { id: z } })).controller, 0);
  const replayed = results.map((result) => (result.error ? result : { ...result, replayed: true }));
  assert.deepEqual((await settleBatch(file)).results, replayed);
  // The saved dependents of an edited trade are not reported as skipped.
  const edited = await settleBatch(file.replace(`${b};1;;`, `${b};0;;`));
  assert.deepEqual([edited.results[1].error.code, edited.summary.SAVED], ["idempotency_key_reused", 3]);
  const body = { receipts: [x], from_owner: a, to_owner: b, to_ledger: 1 };
  assert.equal((await callApi("transfer", { body, headers: { "Idempotency-Key": "sale" } })).order_id, results[1].order_id);
});

test("a batch that is resent to a second gateway after a crash settles each trade once", async () => {
  const [owner, chainCount, hopCount] = [await createOwner(), 100, 8];
  const trades = [];
  for (let chain = 0; chain < chainCount; chain++) {
    trades.push({ id: `C${chain}`, op: "issue", ledger: 0, owner, kind: "copper/A", quantity: "1t", warrant: `C${chain}` });
    for (let hop = 1; hop <= hopCount; hop++)
      trades.push({ id: `C${chain}-${hop}`, op: "transfer", receipts: [`C${chain}#1`], to_ledger: (hop % 2) * 2 });
  }
  const file = trades.map((trade) => JSON.stringify(trade)).join("\n");
  const [crashing, stream] = [network.gateway, (await postBatch(file)).body?.getReader()];
  await stream?.read();
  await network.startGateway();
  const resent = settleBatch(file);
  await setTimeout(30);
  crashing?.kill("SIGKILL");
  assert.equal((await resent).summary.SAVED, trades.length);
  /** @type {{receipts: {version: number}[]}} */
  const { receipts } = await callApi("listHoldings", { parameters: { owner, limit: "1000" } });
  const { results } = await settleBatch(file);
  const expectedVersion = results[0].receipts[0].version + hopCount;
  assert.deepEqual(
    receipts.map((receipt) => receipt.version),
    Array(chainCount).fill(expectedVersion),
  );
});

test("a participant sees its sale with the reference, and its gateway proves it without the ledgers", async () => {
  const seller = (await callApi("createKey", { body: { name: "seller" } })).public_key;
  const [id, profile] = [await issueCopper(0, seller), await network.startClient("participant", "seller")];
  const body = { receipts: [id], to_ledger: 2, to_owner: network.runCommand("key", "create", "buyer").address, reference: "T-17" };
  const parameters = { id: (await callApi("transfer", { body, profile })).order_id };
  await callApi("transfer", { body: { receipts: [id], to_ledger: 2, reference: "private" } });
  /** @param {{events: {type: string, reference?: string}[]}} page */
  const listReferences = (page) => page.events.filter((event) => event.type === "settled").map((event) => event.reference);
  assert.deepEqual(listReferences(await callApi("readFeed", { parameters: { owner: seller }, profile })), ["T-17"]);
  assert.deepEqual(listReferences(await callApi("getHistory", { parameters: { id }, profile })), ["T-17", undefined]);
  assert.deepEqual(listReferences(profile.runCommand("history", id)), ["T-17", undefined]);
  assert.deepEqual(listReferences(network.runCommand("history", id)), ["T-17", "private"]);
  assert.equal(profile.runCommand("order", "status", parameters.id).reference, "T-17");
  const path = join(network.directory, "trade.json");
  const trade = profile.runCommand("order", "proof", parameters.id, "--output", path);
  assert.deepEqual(await callApi("verifyTradeProof", { body: await callApi("exportTradeProof", { parameters }) }), trade);

  network.killLedger(2);
  await profile.killGateway();
  await profile.startGateway();
  assert.equal((await callApi("getOutcome", { parameters, profile })).reference, "T-17");
  const file = await callApi("exportTradeProof", { parameters, profile });
  writeFileSync(path, JSON.stringify(file));
  assert.deepEqual(profile.runCommand("proof", "verify", path), trade);
  file.signed_order.signatures = [];
  await callApi("verifyTradeProof", { body: file, status: 400 });
  assert.equal((await fetch(`${profile.url}/ready`)).status, 200);
  network.runCommand("devnet", "up", "--detach");
});

test("two owners sign one swap", async () => {
  const owners = [await createOwner(), await createOwner()];
  const transfers = [
    { receipt: await issueCopper(0, owners[0]), to_owner: owners[1] },
    { receipt: await issueCopper(1, owners[1]), to_owner: owners[0] },
  ];
  let { file } = await callApi("createOrder", { body: { to_ledger: 2, transfers } });
  for (const [index, key] of owners.entries()) {
    assert.deepEqual((await callApi("showOrder", { body: file })).order.missing_signers, owners.slice(index));
    await callApi("submitOrder", { body: file, status: 400 });
    ({ file } = await callApi("signOrder", { body: file, parameters: { key } }));
  }
  const { receipts } = await callApi("submitOrder", { body: file });
  assert.deepEqual([receipts[1].owner, receipts[0].owner], owners);
});

test("an order that waits for an issuer that is down is PENDING, and its retry is SAVED", async () => {
  const id = await issueCopper(2, await createOwner());
  await callApi("transfer", { body: { receipts: [id], to_ledger: 0 } });
  network.killLedger(2);
  const request = {
    body: { receipts: [id], from_ledger: 0, to_ledger: 1, confirmed: true, deadline: "5m" },
    headers: { "Idempotency-Key": "pending" },
  };
  const pending = await callApi("transfer", { ...request, parameters: { timeout: "3s" }, status: 202 });
  const { ledgers } = await callApi("getStatus", { parameters: { min_age: "100ms" } });
  assert.equal(ledgers[2].ready, false);
  assert.ok(JSON.stringify(ledgers[0].stuck_orders).includes(pending.order_id));
  network.runCommand("devnet", "up", "--detach");
  assert.equal((await callApi("transfer", request)).order_id, pending.order_id);
});

/** @type {{owner: string, ids: string[], waitingPage: ReturnType<typeof callApi>}} */
let taint;

test("an incident has evidence and exposure", async () => {
  const id = await issueCopper(1, await createOwner());
  const owner = await createOwner();
  const ids = [await issueCopper(0, owner), await issueCopper(0, owner), await issueCopper(0, owner), await issueCopper(0, owner)];
  for (const to_ledger of [1, 2]) await callApi("transfer", { body: { receipts: ids.slice(1), to_ledger } });
  const cursor = (await callApi("readFeed", { parameters: { owner } })).next_cursor;
  taint = { owner, ids: ids.slice(1).sort(), waitingPage: callApi("readFeed", { parameters: { owner, cursor, wait: "40s", limit: "2" } }) };
  await setTimeout(300);
  network.runCommand("evidence", "declare", "1", "--reason", "empty warehouse", "--yes");
  assert.equal((await callApi("listIncidents")).incidents[0].accused, 1);
  const body = await callApi("exportEvidence", { parameters: { ledger: "1" } });
  assert.match((await callApi("verifyEvidence", { body })).description, /empty warehouse/);
  assert.equal((await callApi("submitEvidence", { body })).accused, 1);
  const exposed = await fetchAllPages("getExposure", "receipts", { ledger: "1" });
  assert.equal(exposed.find((receipt) => receipt.id === id).class, "issued");
});

test("a waiting feed reports each tainted receipt once", async () => {
  const first = await taint.waitingPage;
  const second = await callApi("readFeed", { parameters: { owner: taint.owner, cursor: first.next_cursor } });
  const third = await callApi("readFeed", { parameters: { owner: taint.owner, cursor: second.next_cursor } });
  assert.deepEqual([first.has_more, second.has_more], [true, false]);
  assert.deepEqual(
    [...first.events, ...second.events, ...third.events].map((event) => [event.type, event.receipts[0].id, event.tainted_by]),
    taint.ids.map((id) => ["tainted", id, [1]]),
  );
});

test("an operator endorses many receipts, or all that are endorsable", async () => {
  const profile = await network.startClient("operator", "operator-2", "--ledger", "2");
  const unknown = "0".repeat(31).concat("1");
  const partial = await callApi("endorseReceipts", { body: { receipts: [taint.ids[0], unknown] }, profile, status: 409 });
  assert.deepEqual([partial.receipts[0].tainted_by, partial.failures[0].id], [[], unknown]);
  assert.equal(profile.runCommand("endorse", taint.ids[0], taint.ids[1]).receipts.length, 2);
  /** @type {{receipts: {id: string}[]}} */
  const { receipts } = await callApi("endorseReceipts", { body: { exposed_to: 1 }, profile });
  assert.deepEqual(
    taint.ids.filter((id) => receipts.some((receipt) => receipt.id === id)),
    [taint.ids[2]],
  );
  assert.deepEqual(profile.runCommand("endorse", "--exposed-to", "1"), { outcome: "SAVED", order_ids: [], receipts: [], failures: [] });
  await callApi("endorseReceipts", { body: { exposed_to: 1 }, profile: network.clients[0], status: 403 });
});

test("every described operation was called and needs the token", async () => {
  assert.deepEqual([...succeededOperations].sort(), [...operations.keys()].sort());
  for (const operationId of operations.keys()) await callApi(operationId, { headers: { Authorization: "Bearer wrong" }, status: 401 });
});
