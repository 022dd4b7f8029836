// The kill switches with their confirmation, and the change history.

import { getJson, putJson } from './api.js';
import { createElement, findElement, renderTable, setText } from './dom.js';
import { formatTime } from './numbers.js';
import { startPolling } from './polling.js';
import { blockedMembers } from './state.js';

const STATUS_CLASSES = { completed: 'good', in_progress: 'warning', rejected: 'critical' };

const CHANGE_COLUMNS = [
  ['Time (UTC)', 'muted', (change) => formatTime(change.time_us)],
  ['User', '', (change) => change.actor],
  ['Change', 'wide', (change) => (change.detail ? `${change.description} (${change.detail})` : change.description)],
  ['Status', '', (change) => createElement('span', STATUS_CLASSES[change.status], change.status.replace('_', ' '))],
];

const KILL_SWITCH_COLUMNS = [
  ['Blocked', '', (party) => createElement('span', 'critical', party.id)],
  ['Scope', '', (party) => party.scope],
  ['', 'number', createReleaseButton],
];

let refreshControls;
/** The request that the dialog shows. */
let shownRequest;

export function startControlPanels() {
  const loadControls = () => Promise.all([getJson('kill-switches'), getJson('changes?limit=30')]);
  refreshControls = startPolling('controls', loadControls, renderControls);
  findElement('#member-kill-switch').addEventListener('click', () => {
    const id = findElement('#credit-member').textContent;
    if (id) showConfirmation({ scope: 'member', id, engaged: true });
  });
  findElement('#kill-switches form').addEventListener('submit', (event) => {
    event.preventDefault();
    const { scope, party } = event.target.elements;
    showConfirmation({ scope: scope.value, id: party.value.trim(), engaged: true });
    party.value = '';
  });
  findElement('#kill-switches table').addEventListener('click', ({ target }) => {
    if (target.matches('button')) showConfirmation({ ...target.dataset, engaged: false });
  });
  findElement('#cancel').addEventListener('click', () => findElement('dialog').close());
  findElement('#confirm').addEventListener('click', () => submitKillSwitch(shownRequest));
}

function renderControls([killSwitches, changes]) {
  blockedMembers.value = new Set(killSwitches.rows.filter(({ scope }) => scope === 'member').map(({ id }) => id));
  renderTable('#kill-switches', KILL_SWITCH_COLUMNS, killSwitches.rows, { emptyText: 'No kill switch is engaged' });
  renderTable('#changes', CHANGE_COLUMNS, changes.rows, { emptyText: 'No change has been made' });
}

function createReleaseButton(party) {
  const button = createElement('button', 'operator-only', 'Release');
  Object.assign(button.dataset, party);
  return button;
}

function showConfirmation(request) {
  const { scope, id, engaged } = request;
  shownRequest = request;
  setText('#confirmation-title', `${engaged ? 'Block' : 'Release'} ${scope} ${id}?`);
  setText('#confirmation-text', engaged
    ? 'All of its live orders will be cancelled, and its new orders rejected until the kill switch is released.'
    : 'Its new orders will be accepted again. Cancelled orders are not restored.');
  setText('#confirmation-error', '');
  setText('#confirm', engaged ? 'Block and cancel orders' : 'Release', engaged ? 'danger' : 'primary');
  findElement('#confirm').disabled = false;
  findElement('dialog').showModal();
}

async function submitKillSwitch(request) {
  const { scope, id, engaged } = request;
  findElement('#confirm').disabled = true;
  const problem = await putJson(`kill-switches/${scope}/${encodeURIComponent(id)}`, { engaged }).then(
    (change) => (change.status === 'completed' ? '' : `Committed, but still ${change.detail}`),
    (error) => error.message,
  );
  refreshControls();
  if (request !== shownRequest) return;
  findElement('#confirm').disabled = false;
  setText('#confirmation-error', problem, 'critical');
  if (!problem) findElement('dialog').close();
}
