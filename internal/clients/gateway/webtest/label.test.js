// Measures the drawn labels. The browser gets a network of 40 ledgers from mocked responses, since a real one has 160 processes.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { TestNetwork } from "./network.js";
import { ConsoleTab, launchBrowser, VIEWPORTS } from "./tab.js";

const network = new TestNetwork();
const browser = await launchBrowser();
/** @type {Receipt} */
let issued;

/** @param {number} count */
const createRange = (count) => [...Array(count).keys()];
/** @param {number} ledgerCount */
const createMerge = (ledgerCount) => createRange(ledgerCount - 1).map((from) => ({ from, to: ledgerCount - 1 }));
/** @param {number} ledgerCount */
const createTour = (ledgerCount) => createRange(ledgerCount - 1).map((from) => ({ from, to: from + 1 }));

const OPERATORS = createRange(40).map(
  (ledger) => `${["Antwerp", "Busan Metal Depot", "Chicago", "Dubai", "Hamburg"][ledger % 5]} ${ledger}`,
);
const LABELS = {
  "merge-10": createMerge(10),
  "tour-12": createTour(12),
  "cycles-12": [...createTour(12), { from: 5, to: 4 }, { from: 9, to: 2 }, { from: 1, to: 7 }, { from: 11, to: 0 }],
  "merge-40": createMerge(40),
  "tour-40": createTour(40),
};

/** @param {Edge[]} edges @param {string} device @param {{width: number, height: number}} viewport */
async function openLabel(edges, device, viewport) {
  const ledgers = createRange(1 + Math.max(...edges.map((edge) => edge.to)));
  const issuers = ledgers.filter((ledger) => ledger === 0 || edges.every((edge) => edge.to !== ledger));
  const backing = issuers.map((issuer) => ({ issuer, quantity: issued.quantity }));
  const receipt = { ...issued, backing, controller: ledgers.at(-1), label: { ledgers, edges, removed: [] } };
  const page = await browser.newPage({ viewport });
  await page.route("**/v1/network?*", (route) =>
    route.fulfill({ json: { kinds: [], ledgers: OPERATORS.map((operator) => ({ operator })) } }),
  );
  await page.route(`**/v1/receipts/${issued.id}?*`, (route) => route.fulfill({ json: receipt }));
  const tab = new ConsoleTab(page, network, "auditor", device);
  await tab.openPage(`receipt/${issued.id}`);
  await tab.signIn();
  await tab.waitForText(`these ${ledgers.length} operators are honest`);
  return tab;
}

/** Runs in the browser. @param {SVGElement | HTMLElement} svg */
function listDefects(svg) {
  const origin = svg.getBoundingClientRect();
  const boxes = [...svg.querySelectorAll("rect")].map((rect) => rect.getBoundingClientRect());
  const countOverlaps = (/** @type {DOMRect} */ area) =>
    boxes.filter((box) => box.left + 1 < area.right && area.left < box.right - 1 && box.top + 1 < area.bottom && area.top < box.bottom - 1)
      .length;
  const defects = new Set();
  for (const [index, node] of svg.querySelectorAll("g").entries()) {
    if (countOverlaps(boxes[index]) > 1) defects.add(`${node.textContent} overlaps a node`);
    for (const text of node.querySelectorAll("text")) {
      const { width, height } = text.getBoundingClientRect();
      if (height < 12 || width > boxes[index].width) defects.add(`${text.textContent} measures ${width} by ${height} px`);
    }
  }
  for (const [index, edge] of /** @type {NodeListOf<SVGPathElement>} */ (svg.querySelectorAll(".edge")).entries()) {
    for (let distance = 0; distance < edge.getTotalLength(); distance += 8) {
      const { x, y } = edge.getPointAtLength(distance);
      if (countOverlaps(new DOMRect(origin.x + x, origin.y + y)) > 0) defects.add(`a node hides edge ${index}`);
      if (x < 0 || y < 0 || x > origin.width || y > origin.height) defects.add(`edge ${index} leaves the drawing`);
    }
  }
  return [...defects];
}

before(async () => {
  await network.start("--ledgers", "1");
  network.runCommand("key", "create", "alice");
  const flags = ["--ledger", "0", "--owner", "alice", "--kind", "copper/A", "--quantity", "25t", "--warrant", "W-1"];
  issued = network.runCommand("issue", ...flags).receipts[0];
});
after(async () => {
  await browser.close();
  await network.stop();
});

for (const [device, viewport] of Object.entries(VIEWPORTS)) {
  for (const [name, edges] of Object.entries(LABELS)) {
    test(`the label ${name} is legible on a ${device}`, async () => {
      const tab = await openLabel(edges, device, viewport);
      assert.deepEqual(await tab.page.locator("svg").evaluate(listDefects), []);
      assert.equal(await tab.page.locator("svg .edge").count(), edges.length);
      await tab.checkLayout(name);
      assert.deepEqual(tab.errors, []);
      await tab.page.close();
    });
  }

  test(`a label with all edges between 40 ledgers is a table on a ${device}`, async () => {
    const edges = createRange(40).flatMap((from) => createRange(40).flatMap((to) => (from === to ? [] : [{ from, to }])));
    const tab = await openLabel(edges, device, viewport);
    assert.equal(await tab.getSection("Whom must I trust?").locator("tbody tr").count(), 40);
    await tab.checkLayout("dense-40");
    await tab.page.close();
  });
}

test("a label whose graph is too wide is a table", async () => {
  const edges = createRange(11).flatMap((from) => [1, 3, 4, 7].map((step) => ({ from, to: (from + step) % 11 })));
  const tab = await openLabel(edges, "phone", VIEWPORTS.phone);
  await tab.getSection("Whom must I trust?").locator("tbody tr").nth(10).waitFor();
  await tab.checkLayout("wide-11");
  assert.deepEqual(tab.errors, []);
  await tab.page.close();
});

test("the measurement finds a misplaced node and a scaled drawing", async () => {
  const { page } = await openLabel(LABELS["tour-12"], "phone", VIEWPORTS.phone);
  await page
    .locator("svg rect")
    .first()
    .evaluate((rect) => rect.setAttribute("height", "100"));
  await page.locator("svg").evaluate((svg) => svg.style.setProperty("scale", "1 0.5"));
  const defects = (await page.locator("svg").evaluate(listDefects)).join("\n");
  for (const expected of [/overlaps a node/, /hides edge/, /measures/]) assert.match(defects, expected);
});

test("Incidents shows an unanswered challenge instead of an all-clear", async () => {
  const tab = await openLabel([{ from: 0, to: 1 }], "phone", VIEWPORTS.phone);
  const disputes = [{ accused: 1, description: "It exported two versions.", reported_by: [0] }];
  await tab.page.route("**/v1/incidents?*", (route) => route.fulfill({ json: { incidents: [], disputes, failures: [] } }));
  await tab.page.getByRole("link", { name: "Incidents" }).click();
  await tab.waitForText(`${OPERATORS[1]} has an unanswered challenge`);
  assert.doesNotMatch(await tab.readText(), /No ledger is known/);
});

test("an order's page marks an output whose taint is unverified", async () => {
  const tab = await openLabel([{ from: 0, to: 1 }], "phone", VIEWPORTS.phone);
  const outcome = { outcome: "SAVED", receipts: [{ ...issued, taint_unverified: true }] };
  await tab.page.route("**/v1/orders/*", (route) => route.fulfill({ json: outcome }));
  await tab.openPage(`order/${issued.id}`);
  await tab.waitForText("taint unverified");
});
