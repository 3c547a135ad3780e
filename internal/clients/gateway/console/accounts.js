import { createBadge, createElement, createHint, createSection } from "./elements.js";
import { accountsByAddress, formatOwner } from "./names.js";
import { createTable } from "./tables.js";

/** @param {{threshold: number, members: unknown[]}} account */
function formatThreshold({ threshold, members }) {
  return `${threshold} of ${members.length}`;
}

/** Returns nothing for a single key. @param {string} address @returns {Content} */
export function createAccountBadge(address) {
  const account = accountsByAddress.get(address);
  return account ? createBadge(`account: ${formatThreshold(account)}`) : "";
}

/** Returns nothing unless the gateway has the definition. @param {string} owner a name or an address @returns {Content} */
export function createMemberSection(owner) {
  const account = [...accountsByAddress.values()].find(({ name, address }) => owner === name || owner === address);
  if (!account) return "";
  const rows = account.members.map((address) => [
    formatOwner(address) === address ? "" : formatOwner(address),
    createElement("code", {}, address),
  ]);
  return createSection("Members", createHint(`${formatThreshold(account)} must sign each order.`), createTable(["Name", "Address"], rows));
}

/** @param {string} title @param {Approval[]} [approvals] @returns {Content[]} */
export function createApprovalSections(title, approvals = []) {
  return approvals.map((approval) => {
    const isComplete = approval.missing_count === 0;
    const status = isComplete ? "Enough have signed." : `${approval.missing_count} more must sign.`;
    const rows = approval.members.map(({ address, signed }) => [
      formatOwner(address),
      signed ? createBadge("signed", "good") : createBadge("not signed", isComplete ? "" : "warning"),
    ]);
    const hint = createHint(`The account ${formatOwner(approval.address)} needs ${formatThreshold(approval)} members. ${status}`);
    return createSection(title, hint, createTable(["Member", "Signature"], rows));
  });
}
