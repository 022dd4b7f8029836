// The panels that only a risk user has: its member's users and positions.

import { getJson } from './api.js';
import { createElement, renderTable } from './dom.js';
import { abbreviateList, formatCount } from './numbers.js';
import { startPolling } from './polling.js';
import { settingsVersion } from './state.js';

const USER_INTERVAL_MS = 15_000;

const USER_COLUMNS = [
  ['User', 'name', (user) => createElement('span', '', user.name, user.has_token ? '' : createElement('span', 'badge warning', 'NO TOKEN'))],
  ['Role', '', (user) => user.role],
  ['Accounts', 'wide', (user) => (user.accounts ? Object.assign(createElement('span', '', abbreviateList(user.accounts)), { title: user.accounts.join(', ') }) : 'All')],
];

const POSITION_COLUMNS = [
  ['Account', 'name', (row) => row.account],
  ['Contract', 'wide', (row) => row.contract],
  ['Long', 'number', (row) => formatCount(row.long_lots)],
  ['Short', 'number', (row) => formatCount(row.short_lots)],
];

export function startMemberDeskPanels({ member, role }) {
  const memberPath = `members/${encodeURIComponent(member)}`;
  // This node alone responds, as it does with the list of nodes that the exchange's users poll.
  startPolling('nodes', (call) => getJson('user', call), (user) => user.role === role || location.reload());
  startPolling('users', (call) => loadUsers(`${memberPath}/users`, call), (rows) =>
    renderTable('#users', USER_COLUMNS, rows, { emptyText: 'No user', getKey: (user) => user.name }),
  { intervalMs: USER_INTERVAL_MS, version: settingsVersion });
  startPolling('positions', (call) => getJson(`${memberPath}/positions?partial=true`, call), renderPositions, { intervalFactor: 10, staleTimeoutMs: 5000 });
}

async function loadUsers(path, call) {
  let page = await getJson(path, call);
  const users = [...page.rows];
  while (page.next_cursor) {
    page = await getJson(`${path}?${new URLSearchParams({ cursor: page.next_cursor })}`, call);
    users.push(...page.rows);
  }
  return users;
}

function renderPositions({ rows, next_cursor }) {
  document.querySelector('#positions .more').hidden = !next_cursor;
  renderTable('#positions', POSITION_COLUMNS, rows, { emptyText: 'No position', getKey: (row) => `${row.account}/${row.contract}` });
}
