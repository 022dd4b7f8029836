// The dialog in which a user fills in a correction or a limit, reviews it and sends it.

import { PROTECTION_FORMS, createLimitForm } from './account-limits.js';
import { ApiError, getLedgerTime, sendChange } from './api.js';
import { CONFIRM_DELAY_MS, RESPONSE_TIMEOUT_MS, generateKey } from './confirmation.js';
import { createElement, findElement, setText } from './dom.js';

const INTEGER = { pattern: '[0-9]{1,15}', inputMode: 'numeric' };
const OPTIONAL = { required: false };
const POSITION_SIDES = ['long', 'short'];
const LEG_FIELDS = [['product_a', 'Product A'], ['ratio_a', 'Ratio A', INTEGER], ['product_b', 'Product B'], ['ratio_b', 'Ratio B', INTEGER]];

const getAccountPath = (account, suffix) => `accounts/${encodeURIComponent(account)}/${suffix}`;

/** A field is its name, its label, and either the choices or the properties of an input. `createRequest` returns a method, a path and a body. */
const CORRECTIONS = {
  'Liquidate a position': {
    fields: [['account', 'Account'], ['contract', 'Contract'], ['side', 'Position', POSITION_SIDES], ['quantity', 'Lots', INTEGER], ['price', 'Worst price, or empty for the market', OPTIONAL]],
    createRequest: ({ account, side, ...body }) => ['POST', getAccountPath(account, 'liquidations'), { ...body, side: side === 'long' ? 'sell' : 'buy' }],
  },
  'Transfer a position': {
    fields: [['from_account', 'From account'], ['to_account', 'To account'], ['contract', 'Contract'], ['side', 'Position', POSITION_SIDES], ['quantity', 'Lots', INTEGER], ['price', 'Price, or empty for the mark', OPTIONAL]],
    createRequest: ({ side, ...body }) => ['POST', 'position-transfers', { ...body, long_side: side === 'long' }],
  },
  'Enter a trade': {
    fields: [['buyer', 'Buying account'], ['seller', 'Selling account'], ['contract', 'Contract'], ['quantity', 'Lots', INTEGER], ['price', 'Price']],
    createRequest: (body) => ['POST', 'trades', body],
  },
  'Bust a trade': {
    fields: [['trade_id', 'Trade id', INTEGER]],
    createRequest: (body) => ['POST', 'trade-busts', body],
  },
  "Set an account's group": {
    fields: [['account', 'Account'], ['group', 'Group, or empty for none', OPTIONAL]],
    createRequest: ({ account, group = '' }) => ['PUT', getAccountPath(account, 'group'), { group }],
  },
  "Set a spread's credit": {
    fields: [...LEG_FIELDS, ['credit_rate', 'Credit rate']],
    createRequest: (body) => ['PUT', 'spreads', body],
  },
  'Remove a spread': {
    fields: LEG_FIELDS,
    createRequest: (body) => ['POST', 'spread-removals', body],
  },
  'Set a calendar charge': {
    fields: [['product', 'Product'], ['calendar_charge', 'Charge']],
    createRequest: ({ product, ...body }) => ['PUT', `products/${encodeURIComponent(product)}/calendar-charge`, body],
  },
};

/** The key and the ledger time of the reviewed values. They stay while the outcome is unknown, so that a repetition is safe. */
let decision = null;

let forms;

const getCorrection = () => forms[findElement('#correction-kind').value];

/** A risk user of `member` has only the form of the limits. */
export function startCorrectionDialog(member) {
  forms = member ? createLimitForm(member) : { ...CORRECTIONS, ...createLimitForm(null), ...PROTECTION_FORMS };
  setText('#correction-title', member ? 'Account limits' : 'Correction or limit');
  findElement('#correction-kind').append(...Object.keys(forms).map((name) => createElement('option', '', name)));
  findElement('#correction-kind').addEventListener('change', renderFields);
  findElement(member ? '#account-limits button' : '#correction-open').addEventListener('click', () => findElement('#correction').showModal());
  findElement('#correction-close').addEventListener('click', () => findElement('#correction').close());
  findElement('#correction-edit').addEventListener('click', () => editValues(''));
  findElement('#correction form').addEventListener('submit', (event) => {
    event.preventDefault();
    if (decision) sendCorrection();
    else reviewValues();
  });
  renderFields();
}

function renderFields() {
  findElement('#correction-fields').replaceChildren(...getCorrection().fields.map(([name, label, properties]) => {
    const control = Array.isArray(properties)
      ? createElement('select', '', ...properties.map((choice) => createElement('option', '', choice)))
      : Object.assign(createElement('input'), { required: true, autocomplete: 'off' }, properties);
    return createElement('label', '', label, Object.assign(control, { name }));
  }));
  editValues('');
}

function editValues(message, className) {
  decision = null;
  renderState({ submitLabel: 'Review', message, className });
}

function reviewValues() {
  const reviewed = decision = { key: generateKey(), decisionTime: getLedgerTime() };
  renderState({ submitLabel: 'Confirm', message: 'Check the values. The change applies at once.', className: 'warning' });
  findElement('#correction-submit').disabled = true;
  setTimeout(() => { findElement('#correction-submit').disabled &&= decision !== reviewed; }, CONFIRM_DELAY_MS);
}

async function sendCorrection() {
  const [method, path, body] = getCorrection().createRequest(readValues());
  renderState({ submitLabel: 'Confirm', message: 'Sending…', className: 'warning', isSending: true });
  const keepDecision = (message) => renderState({ submitLabel: 'Confirm', message: `${message}. Confirming again is safe`, className: 'critical' });
  try {
    const { description, status, detail } = await sendChange(method, path, body, decision, AbortSignal.timeout(RESPONSE_TIMEOUT_MS));
    if (status !== 'completed') {
      keepDecision(`Committed, but still ${detail}`);
      return;
    }
    renderFields();
    editValues(`${description}: completed${detail && ` (${detail})`}`, 'good');
  } catch (error) {
    if (error instanceof ApiError && error.status < 500) editValues(error.message, 'critical');
    else keepDecision(`The outcome is unknown (${error.message})`);
  }
}

/** Omits the empty fields. */
function readValues() {
  const { elements } = findElement('#correction form');
  return Object.fromEntries(getCorrection().fields
    .map(([name, , properties]) => [name, elements[name].value.trim(), properties])
    .filter(([, text]) => text !== '')
    .map(([name, text, properties]) => [name, properties === INTEGER ? Number(text) : text]));
}

function renderState({ submitLabel, message, className, isSending = false }) {
  findElement('#correction fieldset').disabled = decision !== null;
  Object.assign(findElement('#correction-edit'), { hidden: decision === null, disabled: isSending });
  setText('#correction-submit', submitLabel, decision ? 'danger' : 'primary');
  findElement('#correction-submit').disabled = isSending;
  setText('#correction-status', message, className);
}
