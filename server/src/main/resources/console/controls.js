// The kill switches and the change history.

import { getJson } from './api.js';
import { showConfirmation, startConfirmationDialog } from './confirmation.js';
import { createElement, findElement, renderTable } from './dom.js';
import { formatTime } from './numbers.js';
import { startPolling } from './polling.js';
import { blockedMembers, recentChanges, selectedMember, settingsVersion } from './state.js';

const CHANGE_COUNT = 30;
/** These change neither a position limit nor the trading day. */
const FREQUENT_CHANGE = /^(Deposit|Withdraw|Set the mark) /;
const STATUS_CLASSES = { completed: 'good', in_progress: 'warning', rejected: 'critical' };

const CHANGE_COLUMNS = [
  ['Time (UTC)', 'muted', (change) => formatTime(change.time_us)],
  ['User', 'name', (change) => change.actor],
  ['Change', 'wide', (change) => (change.detail ? `${change.description} (${change.detail})` : change.description)],
  ['Status', '', (change) => createElement('span', STATUS_CLASSES[change.status], change.status.replace('_', ' '))],
];

const KILL_SWITCH_COLUMNS = [
  ['Blocked', 'name', (party) => createElement('span', 'critical', party.id)],
  ['Scope', '', (party) => party.scope],
  ['By', '', (party) => (party.owner ? 'member' : 'exchange')],
  ['', 'number', createReleaseButton],
];

/** The owner of the switches that the user engages: its member, or undefined for the exchange. */
let ownOwner;
/** The members whose switch of that owner is engaged. */
let releasableMembers = new Set();

export function startControlPanels(member) {
  ownOwner = member;
  if (member) findElement('#kill-switches option[value=group]').remove();
  const refreshKillSwitches = startPolling('kill-switches', (call) => getJson('kill-switches', call), renderKillSwitches);
  const refreshChanges = startPolling('changes', (call) => getJson(`changes?limit=${CHANGE_COUNT}&partial=true`, call), renderChanges);
  startConfirmationDialog(() => {
    refreshKillSwitches();
    refreshChanges();
  });
  for (const [selector, engaged] of [['#member-kill-switch', true], ['#member-release', false]]) {
    findElement(selector).addEventListener('click', () =>
      showConfirmation({ scope: 'member', id: selectedMember.value, owner: ownOwner, engaged }));
  }
  selectedMember.addListener(renderMemberControls);
  blockedMembers.addListener(renderMemberControls);
  renderMemberControls();
  findElement('#kill-switches form').addEventListener('submit', (event) => {
    event.preventDefault();
    const { scope, party } = event.target.elements;
    showConfirmation({ scope: scope.value, id: party.value.trim(), owner: ownOwner, engaged: true });
    party.value = '';
  });
  findElement('#kill-switches table').addEventListener('click', ({ target }) => {
    if (target.matches('button')) showConfirmation({ ...target.dataset, engaged: false });
  });
}

/** The two buttons are separate and never move, so a refresh cannot turn a click on one into the other. */
function renderMemberControls() {
  const isBlocked = blockedMembers.value.has(selectedMember.value);
  findElement('#member-blocked').hidden = !isBlocked;
  findElement('#member-release').hidden = !releasableMembers.has(selectedMember.value);
  findElement('#member-kill-switch').disabled = selectedMember.value === null;
}

function renderKillSwitches({ rows }) {
  const memberRows = rows.filter(({ scope }) => scope === 'member');
  releasableMembers = new Set(memberRows.filter(({ owner }) => owner === ownOwner).map(({ id }) => id));
  blockedMembers.value = new Set(memberRows.map(({ id }) => id));
  renderTable('#kill-switches', KILL_SWITCH_COLUMNS, rows, {
    emptyText: 'No kill switch is engaged',
    getKey: ({ scope, id, owner }) => `${scope}/${id}${owner ? '/member' : ''}`,
  });
}

/** Returns whether `rows` show a new or newly completed change of a setting, or may have skipped one. */
function hasSettingChanged(previousRows, rows) {
  const isPrevious = (row) => previousRows.some(({ time_us, status }) => time_us === row.time_us && status === row.status);
  const newRows = rows.filter((row) => !isPrevious(row));
  return newRows.length === CHANGE_COUNT || newRows.some((row) => !FREQUENT_CHANGE.test(row.description));
}

function renderChanges({ rows }) {
  if (hasSettingChanged(recentChanges.value, rows)) settingsVersion.value++;
  recentChanges.value = rows;
  renderTable('#changes', CHANGE_COLUMNS, rows, { emptyText: 'No change has been made' });
}

function createReleaseButton(party) {
  if (ownOwner && !party.owner) return '';
  const button = createElement('button', 'control', 'Release');
  Object.assign(button.dataset, party);
  return button;
}
