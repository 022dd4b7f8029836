// The most used position limits. Ranking them all takes many queries, so the longer it takes, the less often this panel refreshes.

import { getJson } from './api.js';
import { createBar, createElement, findElement, renderTable } from './dom.js';
import { computeRatio, formatCount, formatUsage, getSeverity } from './numbers.js';
import { startPolling } from './polling.js';
import { selectedMember, settingsVersion } from './state.js';

const ROW_COUNT = 20;
const POLLING_OPTIONS = { intervalFactor: 10, staleTimeoutMs: 5000, version: settingsVersion };

const getUsage = (row) => computeRatio(row.held + row.working, row.limit);

const COLUMNS = [
  ['Owner', 'name', (row) => (row.scope === 'group' ? `${row.id} (group)` : row.id)],
  ['Product', 'name', (row) => `${row.product} ${row.long_side ? 'long' : 'short'}`],
  ['Usage', 'chart', (row) => createBar(['held', 'working'].map((part) => [part, computeRatio(row[part], row.limit)]))],
  ['', 'number', (row) => createElement('span', getSeverity(getUsage(row)), formatUsage(getUsage(row)))],
  ['Held', 'number', (row) => formatCount(row.held)],
  ['Working', 'number', (row) => formatCount(row.working)],
  ['Limit', 'number', (row) => formatCount(row.limit)],
];

export function startLimitPanel() {
  const filter = findElement('#limit-filter');
  const loadLimits = (call) => {
    const owner = filter.checked && selectedMember.value ? { scope: 'member', id: selectedMember.value } : {};
    return getJson(`limits?${new URLSearchParams({ limit: ROW_COUNT, partial: true, ...owner })}`, call);
  };
  const refreshLimits = startPolling('limits', loadLimits, renderLimits, POLLING_OPTIONS);
  filter.addEventListener('change', refreshLimits);
  selectedMember.addListener(() => filter.checked && refreshLimits());
}

function renderLimits({ rows }) {
  renderTable('#limits', COLUMNS, rows, { emptyText: 'No lots are held or working' });
}
