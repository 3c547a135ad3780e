// CHROMIUM overrides the browser's path, and SCREENSHOT_DIRECTORY, if set, receives a screenshot of each page.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { join } from "node:path";
import { chromium } from "playwright-core";

export const VIEWPORTS = { desktop: { width: 1280, height: 720 }, phone: { width: 360, height: 740 } };

export function launchBrowser() {
  return chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
    args: ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update", "--disable-sync"],
  });
}

/** The console of one profile's gateway, in one browser tab. */
export class ConsoleTab {
  /** Uncaught exceptions and violations of the content security policy. @type {string[]} */
  errors = [];

  /**
   * @param {import("playwright-core").Page} page @param {import("./network.js").TestProfile} profile
   * @param {string} role @param {string} device
   */
  constructor(page, profile, role, device) {
    this.page = page;
    this.profile = profile;
    this.role = role;
    this.device = device;
    page.on("pageerror", (error) => this.errors.push(error.message));
    page.on("console", (message) => {
      if (message.text().includes("Content Security Policy")) this.errors.push(message.text());
    });
  }

  async signIn(token = this.profile.token) {
    await this.page.getByLabel("Token").fill(token);
    await this.page.getByRole("button", { name: "Sign in" }).click();
  }

  /** @param {string} path such as "receipt/ID" */
  async openPage(path) {
    await this.page.goto(`${this.profile.url}/#/${path}`);
  }

  /** Opens path in another tab of the same browser profile. @param {string} path */
  async openSibling(path) {
    const sibling = new ConsoleTab(await this.page.context().newPage(), this.profile, this.role, this.device);
    sibling.errors = this.errors;
    await sibling.openPage(path);
    await sibling.signIn();
    return sibling;
  }

  /** @param {string} text */
  async searchFor(text) {
    await this.page.getByRole("searchbox").fill(text);
    await this.page.keyboard.press("Enter");
  }

  /** @param {string} text */
  async waitForText(text) {
    await this.page
      .locator("main")
      .getByText(text)
      .first()
      .waitFor()
      .catch(async () => assert.fail(`${this.role} on a ${this.device}: expected "${text}", page is:\n${await this.readText()}`));
  }

  readText() {
    return this.page.locator("main").innerText();
  }

  /** @param {string} name */
  getSection(name) {
    return this.page.getByRole("region", { name });
  }

  /** Returns the path of the file that a button downloads. @param {string} name */
  async downloadFile(name) {
    const [download] = await Promise.all([this.page.waitForEvent("download"), this.page.getByRole("button", { name }).click()]);
    return download.path();
  }

  /** Asserts that nothing on the page needs horizontal scrolling. @param {string} name of the screenshot */
  async checkLayout(name) {
    const directory = process.env.SCREENSHOT_DIRECTORY;
    if (directory) await this.page.screenshot({ path: join(directory, `${name}-${this.role}-${this.device}.png`), fullPage: true });
    const overflowing = await this.page
      .locator("html, section, .graph")
      .evaluateAll((elements) =>
        elements.filter((element) => element.scrollWidth > element.clientWidth).map((element) => element.ariaLabel),
      );
    assert.deepEqual(overflowing, [], `${name} is too wide for a ${this.device}`);
  }
}
