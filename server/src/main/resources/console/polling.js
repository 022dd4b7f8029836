// Refreshes each data source separately, and reports a source that is late or failing.

import { reportSourceStatus } from './status.js';

/**
 * Calls `loadData` with an abort controller, and then `renderData`, every `intervalMs` while the tab is visible. The
 * source is stale once a call has taken `staleTimeoutMs`. Returns a function that refreshes at once, and aborts the
 * call that is still in flight. Each change of the observable `version` makes the source stale until a later call has succeeded.
 */
export function startPolling(source, loadData, renderData, { intervalMs = 2000, staleTimeoutMs = 1500, version } = {}) {
  let timer;
  let latestCall;
  let isLoading = false;
  async function refreshData() {
    latestCall?.abort();
    const call = latestCall = new AbortController();
    clearTimeout(timer);
    if (document.hidden) {
      reportSourceStatus(source, new Error('the tab was hidden'));
      return;
    }
    timer = setTimeout(() => reportSourceStatus(source, new Error('waiting for a response')), staleTimeoutMs);
    const loadedVersion = version?.value;
    let failure = null;
    isLoading = true;
    try {
      const data = await loadData(call);
      if (call === latestCall) renderData(data);
    } catch (error) {
      failure = error;
    }
    if (call !== latestCall) return;
    isLoading = false;
    if (!failure && loadedVersion !== version?.value) {
      refreshData();
      return;
    }
    reportSourceStatus(source, failure);
    clearTimeout(timer);
    timer = setTimeout(refreshData, failure ? Math.min(intervalMs, 2000) : intervalMs);
  }
  version?.addListener(() => {
    reportSourceStatus(source, new Error('refreshing'));
    if (!isLoading) refreshData();
  });
  document.addEventListener('visibilitychange', refreshData);
  refreshData();
  return refreshData;
}
