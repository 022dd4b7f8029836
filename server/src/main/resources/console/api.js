// The HTTP API. The token stays in this tab's session storage, so no cookie is sent.

const TOKEN_KEY = 'tidemark-token';
const QUERY_TIMEOUT_MS = 15_000;
/** The node responds to these by itself. The console polls one of them. */
const LOCAL_PATHS = ['overview/nodes', 'user'];
/**
 * A browser opens six HTTP/1.1 connections to one origin, and queues further requests. Queries of a group that is down hold
 * theirs for seconds, so one connection is kept for a local query, and one for a change.
 */
const MAX_QUERY_COUNT = 4;

let runningQueryCount = 0;
/** The functions that start the queued queries, oldest first. */
const queuedQueries = [];

const LEDGER_TIME_HEADER = 'Tidemark-Ledger-Time';
let ledgerTime = null;

/** Returns the time of the latest list of kill switches, or null before the first. */
export const getLedgerTime = () => ledgerTime;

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
  const sendQuery = () => sendRequest(path, { signal: controller.signal });
  try {
    return await (LOCAL_PATHS.includes(path) ? sendQuery() : runLimitedQuery(sendQuery));
  } finally {
    clearTimeout(timer);
  }
}

async function runLimitedQuery(sendQuery) {
  if (runningQueryCount < MAX_QUERY_COUNT) runningQueryCount++;
  else await new Promise((resolve) => queuedQueries.push(resolve));
  try {
    return await sendQuery();
  } finally {
    if (queuedQueries.length > 0) queuedQueries.shift()();
    else runningQueryCount--;
  }
}

export function sendChange(method, path, body, { key, decisionTime, decisionOrder }, signal) {
  const headers = {
    'Idempotency-Key': key,
    ...(decisionTime && { [LEDGER_TIME_HEADER]: decisionTime }),
    ...(decisionTime && decisionOrder && { 'Tidemark-Decision-Order': decisionOrder }),
  };
  return sendRequest(path, { method, body: JSON.stringify(body), signal }, headers);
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
  if (response.status === 401 && LOCAL_PATHS.includes(path)) apiEvents.dispatchEvent(new Event('unauthorized'));
  if (!response.ok) throw new ApiError(body.error, response.status);
  ledgerTime = response.headers.get(LEDGER_TIME_HEADER) ?? ledgerTime;
  return body;
}
