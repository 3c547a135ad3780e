import assert from "node:assert/strict";
import { createHash } from "node:crypto";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { selectLayout } from "../console/graph_layout.js";
import { formatQuantity } from "../console/names.js";

test("quantities are formatted exactly", () => {
  assert.deepEqual(
    ["0", "999", "1000", "1000001", "18446744073709551615"].map((quantity) => formatQuantity(quantity)),
    ["0 mg", "999 mg", "1 g", "1.000001 kg", "18,446,744,073.709551615 t"],
  );
});

test("the embedded layout library and its license are those that package.json pins", () => {
  for (const name of ["dagre.esm.js", "dagre.esm.js.LEGAL.txt"]) {
    const embedded = readFileSync(new URL(`../console/third_party/${name}`, import.meta.url));
    const installed = readFileSync(new URL(`../node_modules/@dagrejs/dagre/dist/${name}`, import.meta.url));
    assert.ok(embedded.equals(installed), `${name} differs from the installed package; run "npm run vendor"`);
  }
});

test("irregular labels with cycles get a layout", () => {
  for (let seed = 0; seed < 40; seed++) {
    const ids = [...Array(1 + seed).keys()];
    const bytes = createHash("shake256", { outputLength: 2 * ids.length })
      .update(String(seed))
      .digest();
    const edges = [...bytes]
      .map((byte, index) => ({ from: index % ids.length, to: byte % ids.length }))
      .filter(({ from, to }) => from !== to);
    const { width, height, centers, paths } = selectLayout(ids, edges, { width: 120, height: 44 }, 314);
    assert.equal(new Set(centers.map(({ x, y }) => `${x} ${y}`)).size, ids.length, `seed ${seed}`);
    assert.doesNotMatch([width, height, ...paths].join(), /NaN|undefined|Infinity/, `seed ${seed}`);
  }
});
