// Replica health: three cells for each group, and the names of the nodes that are not ready.

import { getJson } from './api.js';
import { createElement, findElement, setText } from './dom.js';
import { abbreviateList, formatCount } from './numbers.js';
import { startPolling } from './polling.js';
import { clusterNodes } from './state.js';

const ROLE_HEADINGS = { gateway: 'Gateways', engine: 'Engines', ledger: 'Ledger shards' };

/** The node waits 1 s for a replica that is paused. */
const POLLING_OPTIONS = { intervalMs: 1000, staleTimeoutMs: 2000 };

const describeNode = (node) => `${node.node} is ${node.state.replace('_', ' ')}`;

const MAX_NAMED_COUNT = 6;
/** A shard that is down leaves every gateway not ready, so the unreachable nodes come first. */
const compareSeverity = (first, second) => (second.state === 'unreachable') - (first.state === 'unreachable');

export function startNodePanel() {
  startPolling('nodes', (call) => getJson('overview/nodes', call), ({ rows: nodes }) => {
    clusterNodes.value = nodes;
    const faultyNodes = nodes.filter((node) => node.state !== 'ready');
    const severity = faultyNodes.length > 0 ? 'warning' : '';
    setText('#ready-count', `${nodes.length - faultyNodes.length} / ${nodes.length}`, severity);
    findElement('#nodes .content').replaceChildren(
      ...Object.keys(ROLE_HEADINGS).flatMap((role) => createRole(role, nodes)),
      createElement('p', 'warning', abbreviateList(faultyNodes.toSorted(compareSeverity).map(describeNode), MAX_NAMED_COUNT)),
    );
  }, POLLING_OPTIONS);
}

function createRole(role, nodes) {
  const replicasByGroup = Map.groupBy(nodes.filter((node) => node.group.startsWith(role)), (node) => node.group);
  const groups = [...replicasByGroup.values()].map((replicas, index) =>
    createElement('div', 'group', ...replicas.map(createReplica), createElement('small', '', index)));
  return [createElement('h3', '', ROLE_HEADINGS[role]), createElement('div', 'groups', ...groups)];
}

function createReplica(node) {
  const cell = createElement('span', `replica ${node.leader && node.state === 'ready' ? 'leader' : node.state}`);
  cell.title = describeNode(node);
  if (node.state !== 'unreachable') cell.title += `, term ${node.term}, entry ${formatCount(node.applied_index)}`;
  return cell;
}
