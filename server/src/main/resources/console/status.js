// The header's status, which panels are dimmed as stale, and the age of their figures.

import { ApiError } from './api.js';
import { createElement, findElement, setText } from './dom.js';
import { abbreviateList } from './numbers.js';
import { clusterNodes, selectedMember, settingsVersion } from './state.js';

/** The sources whose figures are old or incomplete while a group of the role is down, although their queries succeed. */
const SOURCES_BY_ROLE = {
  gateway: ['gateways', 'limits'],
  engine: ['members', 'totals', 'credit'],
  ledger: ['totals'],
};
const MAX_LINK_COUNT = 3;

/** Exceeds the interval of the sources that refresh continuously. Older figures show their age. */
const MAX_CURRENT_AGE_MS = 4000;

const errorsBySource = new Map();
/** When the query of the figures on display started, and which groups they omit. */
const readingsBySource = new Map();

setInterval(renderNotes, 500);

let hadOutage = false;

clusterNodes.addListener(() => {
  const hasOutage = listDownGroups().length > 0;
  if (hadOutage && !hasOutage) settingsVersion.value++;
  hadOutage = hasOutage;
  renderStatus();
});
selectedMember.addListener(() => errorsBySource.size > 0 && renderStatus());

/** `error` is null if the latest call of `source` succeeded. */
export function reportSourceStatus(source, error) {
  hadOutage ||= source === 'nodes' && error !== null;
  if (error === null) errorsBySource.delete(source);
  else errorsBySource.set(source, error);
  renderStatus();
}

export function reportReading(source, timeMs, omittedGroups = []) {
  readingsBySource.set(source, { timeMs, omittedGroups });
  renderNotes();
}

/** Returns '' for a reading that is current. `timeMs` is on the wall clock, which also runs while the computer sleeps. */
export function describeAge(timeMs) {
  const ageMs = Date.now() - timeMs;
  return ageMs > MAX_CURRENT_AGE_MS ? `${Math.floor(ageMs / 1000)} s old` : '';
}

function renderNotes() {
  for (const note of document.querySelectorAll('[data-source] .note')) {
    const { source } = note.closest('[data-source]').dataset;
    const reading = readingsBySource.get(source === 'totals' ? 'members' : source);
    const omission = reading?.omittedGroups.length ? `without ${abbreviateList(reading.omittedGroups)}` : '';
    const text = [reading ? describeAge(reading.timeMs) : '', omission].filter(Boolean).join(', ');
    if (note.textContent !== text) note.textContent = text;
  }
}

function renderStatus() {
  // The list of nodes needs no other group, so only the console's own node can fail to send it.
  const isNodeLost = errorsBySource.has('nodes') && !(errorsBySource.get('nodes') instanceof ApiError);
  const downGroups = listDownGroups();
  const staleSources = new Set([
    ...errorsBySource.keys(),
    ...(errorsBySource.has('members') ? ['totals'] : []),
    ...downGroups.flatMap((group) => SOURCES_BY_ROLE[group.split('-')[0]]),
  ]);
  for (const panel of document.querySelectorAll('[data-source]')) {
    panel.classList.toggle('stale', isNodeLost || staleSources.has(panel.dataset.source));
  }
  if (errorsBySource.has('nodes')) setText('#ready-count', '–');
  renderOtherNodes(isNodeLost);

  const [firstError] = errorsBySource.values();
  const notReadyGroups = clusterNodes.value.filter((node) => node.leader && node.state !== 'ready').map((node) => node.group);
  if (isNodeLost) {
    setText('#connection', `This node (${location.host}) does not respond. All panels are stale.`, 'critical');
  } else if (downGroups.length > 0) {
    setText('#connection', `Down: ${downGroups.join(', ')}. Dimmed panels are stale or incomplete.`, 'critical');
  } else if (notReadyGroups.length > 0) {
    setText('#connection', `Not ready: ${notReadyGroups.join(', ')}.`, 'warning');
  } else if (firstError) {
    setText('#connection', `Dimmed panels are stale: ${firstError.message}`, 'critical');
  } else if (readingsBySource.has('nodes')) {
    setText('#connection', '● Live', 'good');
  }
}

/** A group is down unless it has a leader, and a second replica with which that can commit. A gateway without a lease is only not ready. */
function listDownGroups() {
  return [...Map.groupBy(clusterNodes.value, (node) => node.group)]
    .filter(([, replicas]) => !replicas.some((node) => node.leader)
      || replicas.filter((node) => node.state !== 'unreachable').length < 2)
    .map(([group]) => group);
}

/** Links to other processes that were ready at the latest reading: those of other hosts first, each by its ledger replica if it has one. */
function renderOtherNodes(isShown) {
  const isOnThisHost = (node) => new URL(node.url).hostname === location.hostname;
  const nodes = clusterNodes.value;
  // The page may have been opened under another name of the host, such as localhost.
  const ownNode = nodes.find((node) => new URL(node.url).host === location.host)
    ?? nodes.find((node) => new URL(node.url).port === location.port);
  const otherNodes = nodes.filter((node) => isShown && node.state === 'ready' && node.process !== ownNode?.process);
  const links = [...Map.groupBy(otherNodes.toReversed(), (node) => node.process).values()]
    .map(([node]) => node)
    .toSorted((first, second) => isOnThisHost(first) - isOnThisHost(second))
    .slice(0, MAX_LINK_COUNT)
    .map((node) => Object.assign(createElement('a', '', node.node), { href: node.url + location.hash }));
  const current = findElement('#other-nodes');
  const next = Object.assign(createElement('nav', '', 'Continue on', ...links), { id: current.id });
  next.hidden = links.length === 0;
  if (!current.isEqualNode(next)) current.replaceWith(next);
}
