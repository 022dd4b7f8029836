// The panel that lists a member's account limits, and the forms that change them and the order protections.

import { getJson } from './api.js';
import { createElement, findElement, renderTable } from './dom.js';
import { formatCount, formatMoney } from './numbers.js';
import { startPolling } from './polling.js';
import { settingsVersion } from './state.js';

const INTERVAL_MS = 15_000;
const REMOVAL = 'none';
const TEXT = { required: false, placeholder: 'unchanged' };
const MONEY = { ...TEXT, pattern: `[0-9]+(\\.[0-9]{1,2})?|${REMOVAL}` };
const LOTS = { ...TEXT, pattern: `[0-9]{1,15}|${REMOVAL}` };

/** By name: a limit's label, the properties of its input, its parser and its formatter. */
const LIMITS = {
  credit: ['Credit', MONEY, String, formatMoney],
  products: ['Allowed products', TEXT, (text) => text.split(/[\s,]+/).filter(Boolean), (names) => names.join(' ') || 'no product'],
  max_order_quantity: ['Maximum order quantity', LOTS, Number, formatCount],
  max_order_value: ['Maximum order value', MONEY, String, formatMoney],
  max_long: ['Maximum long', LOTS, Number, formatCount],
  max_short: ['Maximum short', LOTS, Number, formatCount],
  close_only: ['Close only', ['', 'yes', 'no', REMOVAL], (text) => text === 'yes', (isSet) => (isSet ? 'yes' : 'no')],
  self_match_id: ['Self-match id', LOTS, Number, String],
};

const describeLimits = ({ limits }) => Object.entries(LIMITS)
  .filter(([name]) => name in limits)
  .map(([name, [label, , , formatValue]]) => createElement('div', '', `${label}: ${formatValue(limits[name])}`));

const COLUMNS = [
  ['Account', 'name', (row) => row.account],
  ['Product', '', (row) => row.product ?? 'Each'],
  ['Set by', '', (row) => row.owner ?? 'Exchange'],
  ['Limits', 'wide', (row) => createElement('div', '', ...describeLimits(row))],
];

const getPath = (member) => (member ? `members/${encodeURIComponent(member)}/account-limits` : 'account-limits');

/** Returns the form for the own limits of `member`, or for the exchange's if that is null. */
export function createLimitForm(member) {
  return {
    [`Set an account's limits (${REMOVAL} removes one)`]: {
      fields: [
        ['account', 'Account'],
        ['product', 'Product of the maximums and of close only', { required: false, placeholder: 'each' }],
        ...Object.entries(LIMITS).map(([name, [label, properties]]) => [name, label, properties]),
      ],
      createRequest: ({ account, product, ...texts }) => {
        const entries = Object.entries(texts);
        const set = Object.fromEntries(entries.filter(([, text]) => text !== REMOVAL).map(([name, text]) => [name, LIMITS[name][2](text)]));
        const remove = entries.filter(([, text]) => text === REMOVAL).map(([name]) => name);
        return ['POST', getPath(member), { updates: [{ account, product, set, remove }] }];
      },
    },
  };
}

const createProtectionForm = (subject, subjectLabel, resource, field, label, properties, parseValue) => ({
  fields: [[subject, subjectLabel], [field, `${label}, or ${REMOVAL}`, { pattern: properties.pattern }]],
  createRequest: (texts) => {
    const path = `${subject}s/${encodeURIComponent(texts[subject])}/${resource}`;
    return texts[field] === REMOVAL ? ['DELETE', path, {}] : ['PUT', path, { [field]: parseValue(texts[field]) }];
  },
});

/** For an operator. */
export const PROTECTION_FORMS = {
  'Set a price band': createProtectionForm('product', 'Product', 'price-band', 'ticks', 'Ticks from the mark', LOTS, Number),
  'Set a maximum order value': createProtectionForm('product', 'Product', 'max-order-value', 'value', 'Amount', MONEY, String),
  'Set a rate limit': createProtectionForm('member', 'Member', 'rate-limit', 'requests_per_second', 'Requests a second', LOTS, Number),
};

export function startAccountLimitPanel(member) {
  startPolling('account-limits', (call) => getJson(getPath(member), call), ({ rows, next_cursor }) => {
    findElement('#account-limits .more').hidden = !next_cursor;
    renderTable('#account-limits', COLUMNS, rows, { emptyText: 'No limit', getKey: (row) => `${row.account}/${row.owner}/${row.product}` });
  }, { intervalMs: INTERVAL_MS, version: settingsVersion });
}
