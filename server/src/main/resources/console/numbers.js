// Formatting and arithmetic for display. Only ratios and abbreviated amounts pass through floating point.

const createFormatter = (options) => new Intl.NumberFormat('en-US', options).format;

export const formatCount = createFormatter({ maximumFractionDigits: 0 });
export const formatPercent = createFormatter({ style: 'percent', minimumFractionDigits: 1, roundingMode: 'trunc' });
const formatCompact = createFormatter({ notation: 'compact', minimumFractionDigits: 2, maximumFractionDigits: 2 });
const formatSignificant = createFormatter({ maximumSignificantDigits: 2 });

/** Any use of a limit or of funds of 0 has no percentage. */
export const formatUsage = (fraction) => (Number.isFinite(fraction) ? formatPercent(fraction) : 'Over');
export const formatMoney = (decimalText) => decimalText.replace(/\B(?=(\d{3})+\.)/g, ',');
export const abbreviateMoney = (amount) => (Number(amount) === 0 ? '–' : formatCompact(amount));
export const formatLatency = (microseconds) => `${formatSignificant(microseconds / 1000)} ms`;
export const formatTime = (timeUs) => new Date(timeUs / 1000).toISOString().slice(5, 19).replace('T', ' ');

export const abbreviateList = (names, maxCount = 3) =>
  names.slice(0, maxCount).join(', ') + (names.length > maxCount ? ` and ${names.length - maxCount} more` : '');

export const computeSum = (rows, getValue) => rows.reduce((sum, row) => sum + Number(getValue(row)), 0);
export const computeRatio = (part, total) => (Number(part) === 0 ? 0 : part / total);

/** Sums decimal strings with two decimals exactly. */
export function sumMoney(amounts) {
  const cents = amounts.reduce((sum, amount) => sum + BigInt(amount.replace('.', '')), 0n);
  const digits = String(cents < 0n ? -cents : cents).padStart(3, '0');
  return `${cents < 0n ? '-' : ''}${digits.slice(0, -2)}.${digits.slice(-2)}`;
}

/** Returns the text class for the used `fraction` of funds or of a limit. */
export function getSeverity(fraction) {
  if (fraction >= 0.95) return 'critical';
  return fraction >= 0.8 ? 'warning' : '';
}
