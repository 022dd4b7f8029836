// The HTTP API. The token stays in this tab's session storage, so no cookie is sent.

const TOKEN_KEY = 'tidemark-token';
const QUERY_TIMEOUT_MS = 15_000;
/** A browser opens this many HTTP/1.1 connections to one origin, and queues further requests. */
const MAX_CONNECTION_COUNT = 6;

/** The abort controllers of the queries in flight, oldest first. */
const pendingQueries = new Set();

/** The node has responded with an error status. Any other error means that no response arrived. */
export class ApiError extends Error {
  constructor(message, status) {
    super(message);
    this.status = status;
  }
}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const storeToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Dispatches `unauthorized` when a node refuses the token. */
export const apiEvents = new EventTarget();

export async function getJson(path, controller = new AbortController()) {
  const timer = setTimeout(() => controller.abort(), QUERY_TIMEOUT_MS);
  pendingQueries.add(controller);
  try {
    return await sendRequest(path, { signal: controller.signal });
  } finally {
    clearTimeout(timer);
    pendingQueries.delete(controller);
  }
}

/** Aborts the oldest queries if they occupy every connection, so that a change never waits behind them. */
export function putJson(path, body, idempotencyKey, signal) {
  [...pendingQueries].slice(0, 1 - MAX_CONNECTION_COUNT).forEach((controller) => controller.abort());
  return sendRequest(path, { method: 'PUT', body: JSON.stringify(body), signal }, { 'Idempotency-Key': idempotencyKey });
}

async function sendRequest(path, options, extraHeaders = {}) {
  const headers = {
    Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`,
    'Content-Type': 'application/json',
    ...extraHeaders,
  };
  let response;
  let body;
  try {
    // With the cache enabled, a browser queues a request behind a pending one for the same URL.
    response = await fetch(`api/v1/${path}`, { ...options, headers, cache: 'no-store' });
    body = await response.json();
  } catch (cause) {
    throw new Error(`no response from ${location.host}`, { cause });
  }
  // The list of nodes is polled every second, and this node alone checks its token.
  if (response.status === 401 && path === 'overview/nodes') apiEvents.dispatchEvent(new Event('unauthorized'));
  if (!response.ok) throw new ApiError(body.error, response.status);
  return body;
}
