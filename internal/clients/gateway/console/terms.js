import { createBadge, createElement, createLink, createNotice, createTime } from "./elements.js";
import { formatOwner, noticePeriodMs } from "./names.js";

/** @param {ReceiptLock} lock */
export function hasExpired({ expires_at: expiry }) {
  return expiry !== null && Date.parse(expiry) <= Date.now();
}

/** Reports whether terms keep the owner from selling. @param {Terms} terms */
export function isRestricted({ lock, freeze }) {
  return freeze !== undefined || (lock !== undefined && !hasExpired(lock));
}

/** @param {Terms} terms @param {string} [warrant] the number of an indivisible lot @returns {Content[]} */
export function createTermsBadges({ lock, freeze, indivisible }, warrant = "") {
  return [
    freeze ? createBadge("frozen", "bad") : "",
    lock ? (hasExpired(lock) ? createBadge("lock expired") : createBadge(`locked: ${lock.purpose}`, "warning")) : "",
    indivisible ? createBadge(`indivisible ${warrant}`.trim(), "lot") : "",
  ];
}

/** @param {ReceiptLock} lock @param {boolean} isFrozen */
function createLockNotice(lock, isFrozen) {
  const holder = createLink("holdings/holder", lock.holder_address, formatOwner(lock.holder_address));
  const expiry = lock.expires_at === null ? [", without an expiry"] : [" until ", createTime(lock.expires_at), " UTC"];
  const details = ["Locked to ", holder, ` for ${lock.purpose}`, ...expiry, "."];
  if (hasExpired(lock)) return createNotice("The lock has expired, so the owner no longer needs its holder.", "", ...details);
  if (isFrozen) return createNotice("Locked: once the freeze ends, only the lock's holder can sell this receipt.", "warning", ...details);
  return createNotice("Locked: the owner cannot sell this receipt, and the lock's holder can.", "warning", ...details);
}

/** The authority chooses the reference, so it stands apart from the console's own text. @param {Freeze} freeze */
function createFreezeNotice({ reference, since }) {
  const noticeEnd = new Date(Date.parse(since) + noticePeriodMs).toISOString();
  const details = ["The authority and its issuers can reassign it from ", createTime(noticeEnd), " UTC on. Reference: "];
  return createNotice("Frozen: nobody can sell, split or redeem this receipt.", "bad", ...details, createElement("q", {}, reference));
}

/** @param {Terms} terms @returns {Content[]} */
export function createTermsNotices({ lock, freeze }) {
  return [freeze ? createFreezeNotice(freeze) : "", lock ? createLockNotice(lock, freeze !== undefined) : ""];
}
