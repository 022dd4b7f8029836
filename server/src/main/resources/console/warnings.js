// The current warnings, and for a risk user the most used limits of its member.

import { getJson } from './api.js';
import { createElement, renderTable } from './dom.js';
import { computeRatio, formatCount, formatMoney, formatTime, formatUsage, getSeverity } from './numbers.js';
import { startPolling } from './polling.js';

const MAX_ROW_COUNT = 100;
const POLLING_OPTIONS = { intervalFactor: 10, staleTimeoutMs: 5000 };
const KIND_NAMES = { margin_call: 'Requirement', funds: 'Funds', credit: 'Credit', long_position: 'long', short_position: 'short' };

const formatOwner = (row) => (row.scope === 'member' ? row.id : `${row.id} (${row.scope})`);
const formatKind = (row) => `${row.product ?? ''} ${KIND_NAMES[row.kind] ?? row.kind}`.trim();
const formatAmount = (row, amount) => (row.product ? formatCount(amount) : formatMoney(amount));
const getUsage = (row) => computeRatio(row.used, Math.max(0, row.limit));
const getKey = (row) => `${row.scope}/${row.id}/${row.kind}/${row.product}`;

const LIMIT_COLUMNS = [
  ['Owner', 'name', formatOwner],
  ['Limit', 'name', formatKind],
  ['Used', 'number', (row) => formatAmount(row, row.used)],
  ['Of', 'number', (row) => formatAmount(row, row.limit)],
];

const WARNING_COLUMNS = [
  ['Since (UTC)', '', (row) => formatTime(row.time_us)],
  ['Level', '', (row) => createElement('span', `badge ${row.level > 70 ? 'critical' : 'warning'}`, row.kind === 'margin_call' ? 'MARGIN CALL' : `${row.level}%`)],
  ...LIMIT_COLUMNS,
];

const USAGE_COLUMNS = [...LIMIT_COLUMNS, ['', 'number', (row) => createElement('span', getSeverity(getUsage(row)), formatUsage(getUsage(row)))]];

/** `member` is undefined for a user of the exchange. */
export function startWarningPanels(member) {
  const prefix = member ? `members/${encodeURIComponent(member)}/` : '';
  startPolling('warnings', (call) => getJson(`${prefix}warnings?partial=true`, call), renderWarnings, POLLING_OPTIONS);
  if (member) startPolling('usage', (call) => getJson(`${prefix}usage?partial=true`, call), renderUsage, POLLING_OPTIONS);
}

function renderWarnings({ rows }) {
  const highestRows = rows.toSorted((first, second) => second.level - first.level).slice(0, MAX_ROW_COUNT);
  renderTable('#warnings', WARNING_COLUMNS, highestRows, { emptyText: 'No warning', getKey });
}

function renderUsage({ rows }) {
  const mostUsedRows = rows.filter((row) => row.limit !== null).sort((first, second) => getUsage(second) - getUsage(first)).slice(0, MAX_ROW_COUNT);
  renderTable('#usage', USAGE_COLUMNS, mostUsedRows, { emptyText: 'No limit is in use', getKey });
}
