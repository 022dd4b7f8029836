// Refreshes each data source separately, and marks the panels of a source that is late or failing as stale.

import { setText } from './dom.js';

const STALE_TIMEOUT_MS = 5000;
const errorsBySource = new Map();

/**
 * Calls `loadData` and then `renderData` every `intervalMs` while the tab is visible. Returns a function that refreshes
 * at once, and discards the result of a call that is still in flight.
 */
export function startPolling(source, loadData, renderData, intervalMs = 2000) {
  let timer;
  let latestCall = 0;
  async function refreshData() {
    const call = ++latestCall;
    clearTimeout(timer);
    if (document.hidden) return;
    timer = setTimeout(() => reportStatus(source, 'waiting for an answer'), STALE_TIMEOUT_MS);
    let errorMessage = null;
    try {
      const data = await loadData();
      if (call === latestCall) renderData(data);
    } catch (error) {
      errorMessage = error.message;
    }
    if (call !== latestCall) return;
    reportStatus(source, errorMessage);
    clearTimeout(timer);
    timer = setTimeout(refreshData, intervalMs);
  }
  document.addEventListener('visibilitychange', refreshData);
  refreshData();
  return refreshData;
}

function reportStatus(source, errorMessage) {
  if (errorMessage === null) errorsBySource.delete(source);
  else errorsBySource.set(source, errorMessage);
  for (const panel of document.querySelectorAll(`[data-source="${source}"]`)) {
    panel.classList.toggle('stale', errorMessage !== null);
  }
  const [firstError] = errorsBySource.values();
  if (firstError) setText('#connection', `Dimmed panels are stale: ${firstError}`, 'critical');
  else setText('#connection', '● Live', 'good');
}
