import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { formatQuantity } from "../console/names.js";

test("quantities are formatted exactly", () => {
  assert.deepEqual(["0", "999", "1000", "1000001", "18446744073709551615"].map(formatQuantity), [
    "0 mg",
    "999 mg",
    "1 g",
    "1.000001 kg",
    "18,446,744,073.709551615 t",
  ]);
});

test("the embedded layout library and its license are those that package.json pins", () => {
  for (const name of ["dagre.esm.js", "dagre.esm.js.LEGAL.txt"]) {
    const embedded = readFileSync(new URL(`../console/third_party/${name}`, import.meta.url));
    const installed = readFileSync(new URL(`../node_modules/@dagrejs/dagre/dist/${name}`, import.meta.url));
    assert.ok(embedded.equals(installed), `${name} differs from the installed package; run "npm run vendor"`);
  }
});
