// Where the selected member's credit is.

import { ApiError, getJson } from './api.js';
import { createBar, createElement, findElement, renderTable, setText } from './dom.js';
import { abbreviateMoney, computeRatio, computeSum, formatMoney, sumMoney } from './numbers.js';
import { startPolling } from './polling.js';
import { selectedMember } from './state.js';

const HOLDING_LABELS = { frozen: 'Frozen', idle: 'Idle', in_transit: 'In transit', in_doubt: 'In doubt' };
const HOLDING_PARTS = Object.keys(HOLDING_LABELS);

export function startCreditPanel() {
  selectedMember.addListener(resetPanel);
  resetPanel();
  selectedMember.addListener(startPolling('credit', loadCredit, (credit) => {
    if (!credit) return;
    if (credit instanceof ApiError) {
      renderHoldings([], credit.message);
      return;
    }
    renderFigures(credit.figures);
    renderParts(credit);
    renderHoldings(credit.holdings, 'No gateway or engine holds credit of this member');
  }));
}

/** Returns the error for an invalid or unknown name, which is no outage. */
async function loadCredit(call) {
  try {
    return selectedMember.value && await getJson(`members/${encodeURIComponent(selectedMember.value)}`, call);
  } catch (error) {
    if ([400, 404].includes(error.status)) return error;
    throw error;
  }
}

/** Shows the selected member's name at once, and never above the figures of the previous member. */
function resetPanel() {
  setText('#credit-member', selectedMember.value ?? '');
  ['#credit-figures', '#credit-bar', '#credit-parts'].forEach((selector) => findElement(selector).replaceChildren());
  renderHoldings([], 'Loading…');
}

function createFigure(label, amount, { labelClass, isAlarm } = {}) {
  const value = createElement('dd', isAlarm && Number(amount) > 0 ? 'critical' : '', formatMoney(amount));
  return createElement('div', '', createElement('dt', labelClass, label), value);
}

function renderFigures(figures) {
  findElement('#credit-figures').replaceChildren(
    createFigure('Recorded equity', figures.recorded_equity),
    createFigure('Marked equity', figures.marked_equity),
    createFigure('Available', figures.available),
    createFigure('Withdrawable', figures.withdrawable),
    createFigure('Requirement', figures.requirement),
    createFigure('Margin call', figures.margin_call, { isAlarm: true }),
    createFigure('Pending loss and margin', sumMoney([figures.pending_loss, figures.pending_margin]), { isAlarm: true }),
  );
}

const describeFrozen = (figures, reportedAmount) => (figures.frozen === reportedAmount ? 'Frozen' : 'Frozen, incl. in doubt');

function renderParts({ figures, pool, holdings }) {
  const parts = [
    ['collected', 'Collected', figures.collected],
    ...HOLDING_PARTS.map((part) => [part, HOLDING_LABELS[part], sumMoney(holdings.map((holding) => holding[part]))]),
    ['pool', 'Ledger pool', pool],
  ];
  // The member's frozen margin includes what is in doubt at gateways. The bar shows each amount once.
  const legend = parts.map((row) => (row[0] === 'frozen' ? ['frozen', describeFrozen(figures, row[2]), figures.frozen] : row));
  findElement('#credit-bar').replaceChildren(
    createBar(parts.map(([part, , amount]) => [part, computeRatio(amount, figures.recorded_equity)])));
  findElement('#credit-parts').replaceChildren(
    ...legend.map(([part, label, amount]) => createFigure(label, amount, { labelClass: `legend ${part}` })));
}

function renderHoldings(holdings, emptyText) {
  const largestLoan = Math.max(...holdings.map((holding) => computeSum(HOLDING_PARTS, (part) => holding[part])));
  const columns = [
    ['Holder', '', (holding) => holding.holder],
    ['Slice', 'chart', (holding) =>
      createBar(HOLDING_PARTS.map((part) => [part, computeRatio(holding[part], largestLoan)]))],
    ...HOLDING_PARTS.map((part) => [HOLDING_LABELS[part], 'number', (holding) => abbreviateMoney(holding[part])]),
  ];
  const rows = holdings.toSorted((first, second) => second.in_doubt - first.in_doubt);
  renderTable('#credit', columns, rows, { emptyText });
}
