// The HTTP API. The token stays in this tab's session storage, so no cookie is sent.

const TOKEN_KEY = 'tidemark-token';
const QUERY_TIMEOUT_MS = 15_000;

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const storeToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

export const getJson = (path) => sendRequest(path, { signal: AbortSignal.timeout(QUERY_TIMEOUT_MS) });
export const putJson = (path, body) => sendRequest(path, { method: 'PUT', body: JSON.stringify(body) });

async function sendRequest(path, options) {
  const headers = { Authorization: `Bearer ${sessionStorage.getItem(TOKEN_KEY)}`, 'Content-Type': 'application/json' };
  const response = await fetch(`api/v1/${path}`, { ...options, headers });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}
