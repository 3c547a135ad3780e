/** A reverse proxy can serve several gateways under one origin. */
const TOKEN_STORAGE_KEY = `tessera.token${new URL("..", import.meta.url).pathname.slice(0, -1)}`;
/** Outlasts the gateway's default timeout. */
const DEFAULT_TIMEOUT_MS = 50_000;

/** @type {(body: object) => Promise<void>} */
let prepareResponse = async () => {};

/** Makes each request wait for prepare before it returns its JSON body. @param {typeof prepareResponse} prepare */
export function setResponsePreparation(prepare) {
  prepareResponse = prepare;
}

/** An error response of the gateway, or the lack of a response. */
export class ApiError extends Error {
  /** @param {{code: string, message: string, unavailable_ledgers?: number[]}} error */
  constructor(error) {
    super(error.message);
    this.code = error.code;
    this.unavailableLedgers = error.unavailable_ledgers ?? [];
  }
}

/** Returns a rejection handler that rethrows every error but code. @param {string} code @returns {(error: unknown) => undefined} */
export function ignoreErrorCode(code) {
  return (error) => {
    if (!(error instanceof ApiError && error.code === code)) throw error;
  };
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_STORAGE_KEY) !== null;
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
}

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_STORAGE_KEY);
}

/**
 * Fetches the resource at the path segments below /v1/, without waiting for ledgers that are down.
 * If the gateway rejects the current token, window gets the event "tokenrejected".
 * @template Result
 * @param {string[]} segments
 * @param {Record<string, string>} [parameters]
 * @returns {Promise<Result>}
 */
export function fetchResource(segments, parameters = {}, timeoutMs = DEFAULT_TIMEOUT_MS) {
  return sendRequest(segments, { ...parameters, fail_fast: "true" }, { signal: AbortSignal.timeout(timeoutMs) });
}

/** Is fetchResource for a statement as CSV. @param {string[]} segments @param {Record<string, string>} parameters @returns {Promise<string>} */
export function fetchCsv(segments, parameters) {
  return fetchResource(segments, { ...parameters, format: "csv" });
}

/** @param {Response} response */
function readBody(response) {
  if (response.headers.get("Content-Type")?.startsWith("text/csv")) return response.text();
  return response.json().catch(() => Promise.reject(new Error(`Status ${response.status} has no JSON body.`)));
}

/** Is fetchResource for an endpoint that checks a file. @param {string[]} segments @param {Blob} file @returns {Promise<unknown>} */
export function postFile(segments, file) {
  return sendRequest(segments, {}, { method: "POST", body: file, signal: AbortSignal.timeout(DEFAULT_TIMEOUT_MS) });
}

/** @param {string[]} segments @param {Record<string, string>} parameters @param {RequestInit} options */
async function sendRequest(segments, parameters, options) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  const url = `v1/${segments.map(encodeURIComponent).join("/")}?${new URLSearchParams(parameters)}`;
  const body = await fetch(url, { ...options, headers: { Authorization: `Bearer ${token}` } })
    .then(readBody)
    .catch((error) => ({ error: { code: "gateway_unavailable", message: error.message } }));
  if (!body.error) {
    if (typeof body === "object" && segments[0] !== "network") await prepareResponse(body);
    return body;
  }
  if (body.error.code === "unauthorized" && token !== null && token === sessionStorage.getItem(TOKEN_STORAGE_KEY)) {
    dispatchEvent(new Event("tokenrejected"));
  }
  throw new ApiError(body.error);
}
