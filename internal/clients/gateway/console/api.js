const TOKEN_STORAGE_KEY = "tessera.token";

/** An error response of the gateway. */
export class ApiError extends Error {
  /** @param {{code: string, message: string}} error */
  constructor(error) {
    super(error.message);
    this.code = error.code;
  }
}

/** @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
}

/**
 * Fetches the resource at the path segments below /v1/.
 * @template Result
 * @param {string[]} segments
 * @param {Record<string, string>} [parameters]
 * @returns {Promise<Result>}
 */
export async function fetchResource(segments, parameters = {}) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  if (token === null) throw new ApiError({ code: "unauthorized", message: "" });
  const url = `/v1/${segments.map(encodeURIComponent).join("/")}?${new URLSearchParams(parameters)}`;
  const body = await (await fetch(url, { headers: { Authorization: `Bearer ${token}` } })).json();
  if (body.error) throw new ApiError(body.error);
  return body;
}
