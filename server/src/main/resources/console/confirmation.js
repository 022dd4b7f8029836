// The dialog that confirms a kill switch, sends it, and shows its progress.

import { ApiError, getLedgerTime, sendChange } from './api.js';
import { findElement, setText } from './dom.js';
import { formatTime } from './numbers.js';
import { recentChanges } from './state.js';

/** The outcome is reported as unknown if the change is not seen as committed within this time. */
const COMMIT_TIMEOUT_MS = 10_000;
/** Exceeds the 30 s for which a node waits for a committed change to be in force. */
export const RESPONSE_TIMEOUT_MS = 45_000;
const PROGRESS_INTERVAL_MS = 250;
/** Exceeds the interval of a double tap, whose second tap can hit the button that has just appeared. */
export const CONFIRM_DELAY_MS = 600;

/** The request that the dialog shows. Its idempotency key makes a retry safe. */
let shownRequest;
/** The blocks that failed while the dialog did not show them. Each is shown in turn when the dialog closes. */
let failedRequests = [];
/** The latest confirmation of each kill switch. It supersedes the earlier ones, whose outcomes no longer matter. */
const latestAttemptsBySwitch = new Map();
/** The releases that failed while the dialog did not show them. A release never opens the dialog by itself. */
const failedReleasesBySwitch = new Map();

const getPath = ({ scope, id }) => `kill-switches/${scope}/${encodeURIComponent(id)}`;

/** A party has two independent switches: the exchange's, and that of its member, which is then the `owner`. */
const getSwitchKey = (request) => `${getPath(request)} ${request.owner ?? ''}`;

const describeRequest = ({ scope, id, owner, engaged }) => `${engaged ? 'Block' : 'Release'} ${scope} ${id}${owner ? " (the member's own switch)" : ''}`;

export const generateKey = () => crypto.getRandomValues(new Uint32Array(4)).join('-');

const SENDER = generateKey();
let decisionCount = 0;

const describeFailures = (requests) => requests.map((request) => `${describeRequest(request)}: ${request.problem}.`).join(' ');

/** Calls `onResult` after each request. */
export function startConfirmationDialog(onResult) {
  findElement('#cancel').addEventListener('click', () => findElement('dialog').close());
  findElement('#confirm').addEventListener('click', () => submitKillSwitch(shownRequest).then(onResult));
  findElement('dialog').addEventListener('close', reportFailures);
  findElement('#release-failures button').addEventListener('click', () => {
    failedReleasesBySwitch.clear();
    reportFailures();
  });
}

export function showConfirmation({ scope, id, owner, engaged }) {
  showRequest({ scope, id, owner, engaged, key: generateKey(), problem: '' });
}

function showRequest(request) {
  const { engaged } = shownRequest = request;
  setText('#confirmation-title', `${describeRequest(request)}?`);
  setText('#confirmation-text', engaged
    ? 'All of its live orders will be cancelled, and its new orders rejected until the kill switch is released.'
    : 'Its new orders will be accepted again, unless another kill switch blocks it. Cancelled orders are not restored.');
  setText('#confirmation-progress', '');
  setText('#confirmation-error', request.problem, 'critical');
  setText('#confirm', engaged ? 'Block and cancel orders' : 'Release', engaged ? 'danger' : 'primary');
  findElement('#confirm').disabled = true;
  setTimeout(() => { findElement('#confirm').disabled &&= request !== shownRequest; }, CONFIRM_DELAY_MS);
  findElement('dialog').showModal();
}

function reportFailures() {
  if (!findElement('dialog').open && failedRequests.length > 0) showRequest(failedRequests.shift());
  setText('#confirmation-failures', describeFailures(failedRequests), 'critical');
  setText('#release-failures span', describeFailures([...failedReleasesBySwitch.values()]), 'critical');
  findElement('#release-failures').hidden = failedReleasesBySwitch.size === 0;
}

/** Returns the abort controller of a new attempt. Aborting the previous one makes a node drop it, and frees its connection. */
function startAttempt(switchKey) {
  latestAttemptsBySwitch.get(switchKey)?.abort();
  latestAttemptsBySwitch.set(switchKey, new AbortController());
  failedRequests = failedRequests.filter((request) => getSwitchKey(request) !== switchKey);
  failedReleasesBySwitch.delete(switchKey);
  reportFailures();
  return latestAttemptsBySwitch.get(switchKey);
}

async function submitKillSwitch(request) {
  const { engaged, owner, key } = request;
  const switchKey = getSwitchKey(request);
  // With these, the ledger rejects the request if it arrives after a later decision on the same kill switch.
  request.decisionTime ??= getLedgerTime();
  request.decisionOrder ??= `${SENDER}:${++decisionCount}`;
  const controller = startAttempt(switchKey);
  const startTimeMs = performance.now();
  const updateProgress = () => {
    const elapsedMs = performance.now() - startTimeMs;
    const change = recentChanges.value.find((row) => row.key === key);
    if (elapsedMs > (change ? RESPONSE_TIMEOUT_MS : COMMIT_TIMEOUT_MS)) controller.abort();
    const stage = change?.status === 'in_progress' ? `Committed, ${change.detail}` : 'Sending';
    if (request === shownRequest) setText('#confirmation-progress', `${stage}… ${Math.floor(elapsedMs / 1000)} s`, 'warning');
  };
  findElement('#confirm').disabled = true;
  setText('#confirmation-error', '');
  updateProgress();
  const timer = setInterval(updateProgress, PROGRESS_INTERVAL_MS);
  const problem = await sendChange('PUT', getPath(request), { engaged, owner }, request, controller.signal)
    .then((change) => describeOutcome(request, change))
    .catch((error) => describeFailure(request, error));
  clearInterval(timer);
  if (controller !== latestAttemptsBySwitch.get(switchKey)) return;
  if (request === shownRequest && findElement('dialog').open) {
    findElement('#confirm').disabled = !problem;
    setText('#confirmation-progress', problem ? '' : request.outcomeText ?? '');
    setText('#confirmation-error', problem, 'critical');
    if (!problem && !request.outcomeText) findElement('dialog').close();
  } else if (problem) {
    if (engaged) failedRequests.push({ ...request, problem });
    else failedReleasesBySwitch.set(switchKey, { ...request, problem });
    reportFailures();
  }
}

/** Returns the problem, or ''. A repeated key gets its first result, even if somebody has reversed the change since. */
function describeOutcome(request, { status, detail, repetition }) {
  request.outcomeText = repetition
    && `This was a repetition, which changed nothing. The first request applied at ${formatTime(repetition.first_time_us)} UTC`;
  if (repetition?.superseded) {
    renewRequest(request);
    return `${request.outcomeText}, but has been reversed since: the ${request.scope} is ${request.engaged ? 'not blocked' : 'blocked'}`;
  }
  if (status === 'completed' && !request.engaged && detail.startsWith('still blocked')) request.outcomeText ||= `Released, but ${detail}`;
  return status === 'completed' ? '' : `Committed, but still ${detail}`;
}

/** Makes the next confirmation a new decision. */
function renewRequest(request) {
  Object.assign(request, { key: generateKey(), decisionTime: null, decisionOrder: null });
}

function describeFailure(request, error) {
  if (error instanceof ApiError && error.status === 422) renewRequest(request);
  if (error instanceof ApiError && error.status < 500) return error.message;
  return `The outcome is unknown, and it is safe to confirm again (${error.message})`;
}
