// Members by utilization, with those in a margin call first.

import { getJson } from './api.js';
import { createBar, createElement, findElement, renderTable, setText } from './dom.js';
import { abbreviateMoney, computeRatio, computeSum, formatUsage, getSeverity } from './numbers.js';
import { startPolling } from './polling.js';
import { blockedMembers, selectedMember } from './state.js';
import { describeAge } from './status.js';

const getCommitted = (member) => Number(member.frozen) + Number(member.collected);
const hasMarginCall = (member) => Number(member.margin_call) > 0;
const getUtilization = (member) => computeRatio(getCommitted(member), member.recorded_equity);

const COLUMNS = [
  ['Member', 'name', createName],
  ['Utilization', 'chart', createUtilizationBar],
  ['', 'number', createUtilizationText],
  ['Equity', 'number optional', (member) => abbreviateMoney(member.recorded_equity)],
  ['Frozen', 'number optional', (member) => abbreviateMoney(member.frozen)],
  ['Available', 'number', (member) => abbreviateMoney(member.available)],
  ['Margin call', 'number', (member) =>
    createElement('span', hasMarginCall(member) ? 'critical' : '', abbreviateMoney(member.margin_call))],
];

let members = [];

export function startMemberPanel() {
  findElement('#members .title').addEventListener('input', renderMembers);
  findElement('#members table').addEventListener('click', (event) => {
    const name = event.target.closest('tbody tr')?.dataset.key;
    if (name) selectedMember.value = name;
  });
  // Sorting resumes as soon as the rows are no longer in use.
  for (const type of ['pointerleave', 'focusout']) findElement('#members table').addEventListener(type, () => setTimeout(renderMembers));
  selectedMember.addListener(renderMembers);
  blockedMembers.addListener(renderMembers);
  startPolling('members', (call) => getJson('overview/members?partial=true', call), (overview, readTimeMs) => {
    // The members of a shard that is down keep their last figures.
    const keptMembers = overview.unreachable_groups.length > 0 ? members.map((row) => ({ ...row, isStale: true })) : [];
    const rows = [...keptMembers, ...overview.rows.map((row) => ({ ...row, readTimeMs }))];
    members = [...new Map(rows.map((row) => [row.member, row])).values()].sort((first, second) =>
      second.margin_call - first.margin_call || getUtilization(second) - getUtilization(first));
    selectedMember.value ??= members.toSorted((first, second) => second.frozen - first.frozen)[0]?.member ?? null;
    renderMembers();
    renderTotals();
  });
}

function createName({ member, isStale, readTimeMs }) {
  const badge = blockedMembers.value.has(member) ? createElement('span', 'badge critical', 'BLOCKED') : '';
  const age = isStale && describeAge(readTimeMs);
  return createElement('span', '', createElement('button', '', member), badge, age ? createElement('span', 'badge warning', age) : '');
}

/** A margin call has no meaningful ratio, because the recorded equity may be zero. */
function createUtilizationBar(member) {
  if (hasMarginCall(member)) return createBar([['margin_call', 1]]);
  return createBar(['collected', 'frozen'].map((part) => [part, computeRatio(member[part], member.recorded_equity)]));
}

function createUtilizationText(member) {
  if (hasMarginCall(member)) return createElement('span', 'critical', 'Call');
  return createElement('span', getSeverity(getUtilization(member)), formatUsage(getUtilization(member)));
}

function renderMembers() {
  const searchText = findElement('#member-filter').value.trim().toLowerCase();
  const showsAll = !findElement('#margin-call-filter').checked;
  const rows = members.filter((row) => row.member.toLowerCase().includes(searchText) && (showsAll || hasMarginCall(row)));
  renderTable('#members', COLUMNS, rows, {
    emptyText: members.length === 0 ? 'Loading…' : 'No member matches',
    getKey: (row) => row.member,
    getRowClass: (row) => `${row.member === selectedMember.value ? 'selected' : ''} ${row.isStale ? 'stale' : ''}`,
  });
}

function renderTotals() {
  const callCount = members.filter(hasMarginCall).length;
  const callAmount = abbreviateMoney(computeSum(members, (member) => member.margin_call));
  const inDoubt = computeSum(members, (member) => member.in_doubt);
  setText('#committed', abbreviateMoney(computeSum(members, getCommitted)));
  setText('#margin-calls', callCount > 0 ? `${callCount} · ${callAmount}` : 'None', callCount > 0 ? 'critical' : '');
  setText('#in-doubt', inDoubt > 0 ? abbreviateMoney(inDoubt) : 'None', inDoubt > 0 ? 'critical' : '');
}
