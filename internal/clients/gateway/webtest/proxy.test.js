// The console must work behind a reverse proxy that has its own path, and that sends the requests to two gateways in turn.
import assert from "node:assert/strict";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer, request as sendRequest } from "node:http";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { TestNetwork, TestProfile } from "./network.js";
import { ConsoleTab, launchBrowser, VIEWPORTS } from "./tab.js";

/** The proxy removes the first path, and forwards the second. */
const [REMOVED_PATH, KEPT_PATH] = ["/metals/desk", "/tessera"];
/** A gateway with this limit reads at most about 9,000 receipts at once. */
const [MEMORY_LIMIT, LONG_LIST_SIZE] = ["100MiB", 12_000];
const network = new TestNetwork();
const browser = await launchBrowser();
let requestCount = 0;
const proxy = createServer((request, response) => {
  const path = request.url ?? "";
  if (!path.startsWith(REMOVED_PATH) && !path.startsWith(KEPT_PATH)) return response.writeHead(404).end();
  const { url } = network.clients[requestCount++ % network.clients.length];
  const forwarded = sendRequest(url + path.replace(REMOVED_PATH, ""), { method: request.method, headers: request.headers }, (answer) =>
    answer.pipe(response.writeHead(answer.statusCode ?? 502, answer.headers)),
  );
  request.pipe(forwarded.on("error", () => response.destroy()));
});

before(async () => {
  await network.start("--ledgers", "2");
  const rows = Array.from({ length: 150 + LONG_LIST_SIZE }, (_, index) => `W-${index},copper,A,1,t,${index < 150 ? "alice" : "bank"}`);
  const file = join(network.directory, "warrants.csv");
  writeFileSync(file, ["warrant,commodity,grade,quantity,unit,owner", ...rows, ""].join("\n"));
  for (const name of ["alice", "bank"]) network.runCommand("key", "create", name);
  network.runCommand("import", file, "--ledger", "0");
  network.clients.push(new TestProfile(network.directory, "devnet"), new TestProfile(network.directory, "devnet"));
  for (const profile of network.clients) await profile.startGateway(undefined, ["--path-prefix", KEPT_PATH], { GOMEMLIMIT: MEMORY_LIMIT });
  await once(proxy.listen(0, "127.0.0.1"), "listening");
});
after(async () => {
  await browser.close();
  proxy.close();
  await network.stop();
});

for (const path of [REMOVED_PATH, KEPT_PATH]) {
  test(`the console works under ${path}`, async () => {
    const url = `http://127.0.0.1:${/** @type {import("node:net").AddressInfo} */ (proxy.address()).port}${path}`;
    const profile = Object.assign(new TestProfile(network.directory, "devnet"), { url, token: network.token });
    const tab = new ConsoleTab(await browser.newPage({ viewport: VIEWPORTS.desktop }), profile, "auditor", "desktop");
    await tab.page.goto(`${url}#/holdings/alice`, { waitUntil: "commit" });
    await tab.signIn();
    await tab.waitForText("150 receipts");
    await tab.page.getByRole("button", { name: "Show more" }).click();
    await tab.getSection("Live receipts").getByRole("row").nth(150).waitFor();
    for (const [page, total] of Object.entries({ "holdings/bank": "12,000 t", "exposure/0": "12,150 t" })) {
      await tab.openPage(page);
      await tab.page.getByRole("button", { name: "Read the whole list" }).click();
      await tab.waitForText(total);
    }
    await tab.page.getByRole("button", { name: "Sign out" }).click();
    await tab.page.getByLabel("Token").waitFor();
    assert.deepEqual([tab.page.url(), tab.errors], [`${url}/`, []]);
  });
}

test("a long list shows its tainted receipt first", async () => {
  const flags = "--ledger 0 --owner bank --kind tin/A --quantity 1t --warrant T".split(" ");
  const { id } = network.runCommand("issue", ...flags).receipts[0];
  network.runCommand("transfer", id, "--to-ledger", "1");
  network.runCommand("evidence", "declare", "1", "--reason", "test", "--yes");
  const tab = new ConsoleTab(await browser.newPage({ viewport: VIEWPORTS.desktop }), network.clients[0], "auditor", "desktop");
  await tab.openPage("holdings/bank");
  await tab.signIn();
  await tab.waitForText("This list has tainted or disputed receipts.");
  assert.match(await tab.getSection("Live receipts").getByRole("row").nth(1).innerText(), /tainted.*tin\/A/s);
});
