// Refreshes each data source separately, and reports a source that is late or failing.

import { reportReading, reportSourceStatus } from './status.js';

const MAX_INTERVAL_MS = 20_000;

/**
 * Calls `loadData` with an abort controller, and then `renderData`, every `intervalMs` while the tab is visible, and
 * `intervalFactor` times the duration of the call if that is longer, up to `MAX_INTERVAL_MS`. The
 * source is stale once a call has taken `staleTimeoutMs`. Returns a function that refreshes at once, and aborts the
 * call that is still in flight. Each change of the observable `version` makes the source stale until a later call has succeeded.
 */
export function startPolling(source, loadData, renderData, { intervalMs = 2000, intervalFactor = 0, staleTimeoutMs = 1500, version } = {}) {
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
    const startTimeMs = Date.now();
    let failure = null;
    isLoading = true;
    try {
      const data = await loadData(call);
      if (call === latestCall) {
        renderData(data, startTimeMs);
        reportReading(source, startTimeMs, data?.unreachable_groups);
      }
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
    const delayMs = Math.max(intervalMs, Math.min(MAX_INTERVAL_MS, intervalFactor * (Date.now() - startTimeMs)));
    timer = setTimeout(refreshData, failure ? Math.min(intervalMs, 2000) : delayMs);
  }
  version?.addListener(() => {
    reportSourceStatus(source, new Error('refreshing'));
    if (!isLoading) refreshData();
  });
  document.addEventListener('visibilitychange', refreshData);
  refreshData();
  return refreshData;
}
