// Rates, latency and rejects, from the differences between consecutive readings of each gateway's counters.

import { getJson } from './api.js';
import { createBar, renderTable, setText } from './dom.js';
import { addLatencySample } from './latency-chart.js';
import { computeSum, formatCount, formatLatency, formatPercent } from './numbers.js';
import { startPolling } from './polling.js';

const getBucketCounts = (gateway) =>
  Object.fromEntries(gateway.accept_latency.map((bucket) => [bucket.upper_bound_us, bucket.count]));

export function startActivityPanels() {
  let previous = null;
  startPolling('gateways', (call) => getJson('overview/gateways', call), (current) => {
    if (previous && current.time_us > previous.time_us) renderActivity(previous, current);
    previous = current;
  });
}

function renderActivity(previous, current) {
  const rates = computeRates(previous, current, (gateway) => gateway.counters);
  const checkRate = rates.slice_hits_total + rates.slice_misses_total;
  setText('#order-rate', formatCount(rates.orders_total ?? 0));
  setText('#slice-hits', checkRate > 0 ? formatPercent(rates.slice_hits_total / checkRate) : '–');

  const buckets = Object.entries(computeRates(previous, current, getBucketCounts));
  const [p50, p99] = [0.5, 0.99].map((quantile) => findQuantileBound(buckets, quantile));
  setText('#latency-p99', p99 === null ? '–' : `≤ ${formatLatency(p99)}`);
  addLatencySample({ timeUs: current.time_us, p50, p99 });

  renderRejects(current.rows, computeRates(previous, current, (gateway) => gateway.rejects_by_reason));
}

/** Returns the increase per second of each count, summed over the gateways that both readings have. */
function computeRates(previous, current, getCounts) {
  const seconds = (current.time_us - previous.time_us) / 1e6;
  const previousCounts = new Map(previous.rows.map((row) => [row.gateway, getCounts(row)]));
  const rates = {};
  for (const row of current.rows.filter(({ gateway }) => previousCounts.has(gateway))) {
    for (const [key, count] of Object.entries(getCounts(row))) {
      const increase = count - (previousCounts.get(row.gateway)[key] ?? 0);
      rates[key] = (rates[key] ?? 0) + Math.max(0, increase) / seconds;
    }
  }
  return rates;
}

/** `buckets` holds ascending pairs of an upper bound and a weight. Returns null if all weights are zero. */
function findQuantileBound(buckets, quantile) {
  let remainingWeight = quantile * computeSum(buckets, ([, weight]) => weight);
  for (const [upperBound, weight] of buckets) {
    remainingWeight -= weight;
    if (weight > 0 && remainingWeight <= 0) return Number(upperBound);
  }
  return null;
}

function renderRejects(gateways, rates) {
  const reasons = new Set(gateways.flatMap((gateway) => Object.keys(gateway.rejects_by_reason)));
  const rows = [...reasons]
    .map((reason) => ({ reason, total: computeSum(gateways, (gateway) => gateway.rejects_by_reason[reason] ?? 0) }))
    .sort((first, second) => second.total - first.total);
  const columns = [
    ['Reason', '', (row) => row.reason],
    ['', 'chart', (row) => createBar([['high', row.total / rows[0].total]])],
    ['Per second', 'number', (row) => formatCount(rates[row.reason] ?? 0)],
    ['Total', 'number', (row) => formatCount(row.total)],
  ];
  renderTable('#rejects', columns, rows, { emptyText: 'No order has been rejected' });
}
