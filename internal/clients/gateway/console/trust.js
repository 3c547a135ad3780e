import { createElement, createNotice, createSection } from "./elements.js";
import { drawLabelGraph } from "./graph.js";
import { formatLedgers, networkId, operatorNames } from "./names.js";

/** @param {Receipt} receipt @param {Set<number>} trusted */
function createVerdict(receipt, trusted) {
  if (receipt.tainted_by.length > 0) {
    return createNotice(
      `Tainted: the label names ${formatLedgers(receipt.tainted_by)}, known to be faulty. This receipt may be forged or a second copy.`,
      "bad",
    );
  }
  if (receipt.disputed_by.length > 0) {
    return createNotice(
      `Disputed: ${formatLedgers(receipt.disputed_by)} cannot trace this receipt to an issuance, or has not answered an auditor's challenge. A network partition can also cause this.`,
      "bad",
    );
  }
  const untrusted = receipt.label.ledgers.filter((ledger) => !trusted.has(ledger));
  const required = `You must trust ${formatLedgers(receipt.label.ledgers)}.`;
  return untrusted.length === 0
    ? createNotice(`${required} Your list covers the whole label.`, "good")
    : createNotice(`${required} Not on your list: ${formatLedgers(untrusted)}.`, "warning");
}

/**
 * Compares a live receipt's label with the trusted list in this browser's storage.
 * @param {Receipt} receipt
 */
export function createTrustSection(receipt) {
  const storageKey = `tessera.trusted.${networkId}`;
  /** @type {Set<number>} */
  const trusted = new Set(JSON.parse(localStorage.getItem(storageKey) ?? "[]"));
  const answer = createElement("div", {});
  const updateAnswer = () => answer.replaceChildren(createVerdict(receipt, trusted), drawLabelGraph(receipt, trusted));
  updateAnswer();
  const choices = operatorNames.map((name, ledger) => {
    const onchange = () => {
      if (!trusted.delete(ledger)) trusted.add(ledger);
      localStorage.setItem(storageKey, JSON.stringify([...trusted]));
      updateAnswer();
    };
    return createElement("label", {}, createElement("input", { type: "checkbox", checked: trusted.has(ledger), onchange }), name);
  });
  const { removed } = receipt.label;
  const removedText = receipt.confirmed
    ? `Endorsed away, so no trust is needed: ${formatLedgers(removed)}.`
    : `Listed as endorsed away: ${formatLedgers(removed)}. This is a claim of the ledgers in the label; the issuers have not confirmed this state.`;
  return createSection(
    "Whom must I trust?",
    answer,
    removed.length > 0 ? createElement("p", {}, removedText) : "",
    createElement("fieldset", {}, createElement("legend", { className: "muted" }, "Operators I trust"), ...choices),
  );
}
