import { createApprovalSections } from "./accounts.js";
import { postFile } from "./api.js";
import {
  createBadge,
  createElement,
  createFieldList,
  createHint,
  createIdLink,
  createNotice,
  createSection,
  createTime,
  groupBadges,
} from "./elements.js";
import { createErrorNotice } from "./errors.js";
import { describeQuantity, formatLedger, formatLedgers, formatOwner } from "./names.js";
import { createTable } from "./tables.js";
import { createTermsBadges } from "./terms.js";

const STATE_COLUMNS = ["Item", "Receipt", "Quantity", "Owner", "Ledger", "Terms"];

/** @param {OrderState} state @returns {Content} */
function describeTerms(state) {
  const { lock, freeze } = state;
  const expiry = lock?.expires_at ? [" until ", createTime(lock.expires_at), " UTC"] : [];
  return createElement(
    "div",
    {},
    groupBadges(...createTermsBadges(state, state.terms?.warrant)),
    lock ? createElement("div", {}, `Locked to ${formatOwner(lock.holder_address)}`, ...expiry) : "",
    freeze ? createElement("div", {}, createElement("q", {}, freeze.reference)) : "",
  );
}

/** @param {string} title @param {OrderItem[]} items @param {"inputs" | "outputs"} side */
function createStateSection(title, items, side) {
  const rows = items.flatMap((item, index) =>
    item[side].map((state) => [
      `${index + 1}: ${item.change ?? item.type}`,
      createIdLink("receipt", state.id),
      state.backing.map((share) => `${describeQuantity(share.quantity, state.kind)} at ${formatLedger(share.issuer)}`).join("\n"),
      formatOwner(state.owner_address),
      formatLedger(state.controller),
      describeTerms(state),
    ]),
  );
  return createSection(title, createTable(STATE_COLUMNS, rows));
}

/** @param {DescribedOrder} described @returns {Content[]} */
function renderOrder({ order, signers }) {
  const signerRows = signers.map(({ address, role, signed }) => [
    formatOwner(address),
    role,
    signed ? createBadge("signed", "good") : createBadge("missing", "warning"),
  ]);
  const netRows = order.net_changes.map(({ owner_address, kind, quantity }) => [
    formatOwner(owner_address),
    quantity.startsWith("-") ? "out" : "in",
    describeQuantity(quantity.replace("-", ""), kind),
  ]);
  const fields = createFieldList([
    ["ID", createIdLink("order", order.order_id)],
    ["Reference", order.reference],
    ["Destination", formatLedger(order.destination)],
    ["Deadline (UTC)", createTime(order.deadline)],
    ["Mode", order.mode],
    ["Trusted ledgers", order.trusted.length > 0 ? formatLedgers(order.trusted) : "any"],
    ["Tainted inputs", order.allow_tainted ? "accepted" : "refused"],
  ]);
  return [
    order.earlier_release ? createNotice("An earlier release created this order, so no ledger accepts it.", "bad") : "",
    order.controller_unverified ? createNotice("Unverified: a ledger did not answer the search for the inputs.", "warning") : "",
    createSection("Order", fields),
    netRows.length > 0 ? createSection("Net effect", createTable(["Owner", "Direction", "Quantity"], netRows)) : "",
    createStateSection("Before", order.items, "inputs"),
    createStateSection("After", order.items, "outputs"),
    createSection("Signers", createTable(["Key", "Role", "Signature"], signerRows)),
    ...createApprovalSections("Approval", order.approvals),
    ...createApprovalSections("Cancellation", order.cancel_approvals),
  ];
}

/** @returns {Content[]} */
function renderFilePage() {
  const input = createElement("input", { type: "file", ariaLabel: "Order file" });
  const container = createElement("div", {});
  input.onchange = () => {
    // Each file has its own element, so a late response cannot replace that of the current file.
    const result = createElement("div", {});
    container.replaceChildren(result);
    const file = input.files?.[0];
    if (!file) return;
    postFile(["orders", "show"], file).then(
      (described) => result.append(...renderOrder(/** @type {DescribedOrder} */ (described))),
      (error) => result.append(createErrorNotice(error)),
    );
  };
  const hint = createHint("See what a signature agrees to. Then sign with ", createElement("code", {}, "tessera order sign"), ".");
  return [createElement("h1", {}, "Review an order file"), createSection("File", hint, input), container];
}

/** @returns {Promise<View>} */
export async function loadOrderFile() {
  return { isSnapshot: true, render: renderFilePage };
}
