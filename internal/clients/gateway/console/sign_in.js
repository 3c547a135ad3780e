import { createElement, createHint, createNotice, createSection } from "./elements.js";

/** @param {boolean} wasRejected @param {(token: string) => void} submitToken */
export function createSignInSection(wasRejected, submitToken) {
  const input = createElement("input", {
    type: "password",
    required: true,
    ariaLabel: "Token",
    placeholder: "Token",
    pattern: "\\s*[!-~]+\\s*",
    title: "A token has only ASCII characters, and no spaces.",
  });
  const form = createElement("form", {}, input, createElement("button", { className: "primary" }, "Sign in"));
  form.onsubmit = (event) => {
    event.preventDefault();
    submitToken(input.value.trim());
  };
  const section = createSection(
    "Sign in",
    wasRejected ? createNotice("The gateway rejected that token.", "bad", "It may have been changed or revoked.") : "",
    createHint("Paste the token that your administrator gave you, or the contents of the token file that the gateway named at its start."),
    form,
  );
  section.className = "sign-in";
  return section;
}
