import { createElement, createHint, createNotice, createSection } from "./elements.js";
import { listTaintingLedgers } from "./faults.js";
import { createLabelFigure } from "./label.js";
import { formatLedger, formatLedgers, operatorNames, summarizeLedgers } from "./names.js";
import { isRestricted } from "./terms.js";
import { loadTrustedLedgers, saveTrust } from "./trust_store.js";

/** Says what the owner of a tainted receipt can do. @param {Receipt} receipt @param {number[]} faulty */
function describeRemedy(receipt, faulty) {
  if (receipt.backing.some((share) => faulty.includes(share.issuer))) {
    return "No endorsement removes an issuer from the label. If you own it, contact the network authority.";
  }
  if (faulty.some((ledger) => ledger === receipt.controller || ledger === receipt.moved_to)) {
    return "It cannot be endorsed while it is at a faulty ledger. If you own it, download its proof and contact the network authority.";
  }
  const condition = receipt.confirmed ? "" : " once its issuers have confirmed it";
  return `If you own it, ask ${formatLedger(Number(receipt.controller))} to endorse it${condition}, which removes the taint.`;
}

/** @param {Receipt} receipt @param {Set<number>} trusted */
function createVerdict(receipt, trusted) {
  const faulty = listTaintingLedgers(receipt);
  if (faulty.length > 0) {
    return createNotice(
      `Tainted: the label names ${formatLedgers(faulty)}, known to be faulty.`,
      "bad",
      `Do not accept this receipt: it may be forged or a second copy. ${describeRemedy(receipt, faulty)}`,
    );
  }
  if (receipt.disputed_by.length > 0) {
    return createNotice(
      `Disputed: ${formatLedgers(receipt.disputed_by)} cannot trace this receipt to an issuance, or has not answered an auditor's challenge.`,
      "bad",
      "Do not accept it while the dispute lasts. A network partition can also cause this.",
    );
  }
  const untrusted = receipt.label.ledgers.filter((ledger) => !trusted.has(ledger));
  if (untrusted.length > 0) {
    const advice = "No operator in its label is known to be faulty. Accept this receipt only if you trust every one of them.";
    return createNotice(`Not on your list: ${summarizeLedgers(untrusted)}.`, "warning", advice);
  }
  const details = `You must trust ${summarizeLedgers(receipt.label.ledgers)}. No operator in the label is known to be faulty.`;
  const caveat = receipt.taint_unverified ? " The taint is unverified, because a ledger did not answer." : "";
  const hasCaveat = receipt.controller_unverified || caveat || isRestricted(receipt);
  return createNotice("Your list covers the whole label.", hasCaveat ? "" : "good", details + caveat);
}

/**
 * Returns the parts of a page that compare a live receipt's label with the trusted list.
 * They follow changes of the list in any tab.
 * @param {Receipt} receipt
 */
export function createTrustElements(receipt) {
  const verdict = createElement("div", { role: "status" });
  const figure = createElement("div", {});
  const checkboxes = operatorNames.map((_, ledger) => {
    const checkbox = createElement("input", { type: "checkbox" });
    checkbox.onchange = () => {
      saveTrust(ledger, checkbox.checked);
      updateElements();
    };
    return checkbox;
  });
  function updateElements() {
    const trusted = loadTrustedLedgers();
    for (const [ledger, checkbox] of checkboxes.entries()) checkbox.checked = trusted.has(ledger);
    verdict.replaceChildren(createVerdict(receipt, trusted));
    figure.replaceChildren(createLabelFigure(receipt, trusted));
  }
  updateElements();
  window.onstorage = updateElements; // Replaces the handler of the previous receipt.

  const { removed } = receipt.label;
  const removedText = receipt.confirmed
    ? `Endorsed away, so no trust is needed: ${formatLedgers(removed)}.`
    : `Listed as endorsed away: ${formatLedgers(removed)}. This is a claim of the ledgers in the label; the issuers have not confirmed this state.`;
  const choices = checkboxes.map((checkbox, ledger) => createElement("label", {}, checkbox, formatLedger(ledger)));
  return {
    verdict,
    labelSection: createSection("Whom must I trust?", figure, removed.length > 0 ? createHint(removedText) : ""),
    listSection: createSection(
      "Operators I trust",
      createHint("This list applies to every receipt, and stays in this browser."),
      createElement("div", { className: "choices" }, ...choices),
    ),
  };
}
