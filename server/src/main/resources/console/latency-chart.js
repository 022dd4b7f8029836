// A line chart of latency quantiles on a logarithmic axis.

import { findElement } from './dom.js';
import { formatLatency } from './numbers.js';

const WINDOW_SECONDS = 60;
const PLOT = { left: 56, right: 388, top: 8, bottom: 118 };

let samples = [];

/** `sample` has `timeUs`, and `p50` and `p99` in microseconds, which are null if no order was accepted. */
export function addLatencySample(sample) {
  const getAgeSeconds = ({ timeUs }) => (sample.timeUs - timeUs) / 1e6;
  samples = [...samples, sample].filter((candidate) => getAgeSeconds(candidate) <= WINDOW_SECONDS);
  const exponents = samples.flatMap(({ p50, p99 }) => (p50 === null ? [] : [p50, p99])).map(Math.log10);
  const minExponent = Math.floor(Math.min(3, ...exponents));
  const maxExponent = Math.ceil(Math.max(4, ...exponents));
  const getY = (exponent) =>
    PLOT.bottom - ((PLOT.bottom - PLOT.top) * (exponent - minExponent)) / (maxExponent - minExponent);

  const shapes = [45, 30, 15, 0].map((age) =>
    createShape('text', { x: getX(age), y: PLOT.bottom + 14 }, age === 0 ? 'now' : `−${age} s`));
  for (let exponent = minExponent; exponent <= maxExponent; exponent++) {
    const y = getY(exponent);
    shapes.push(
      createShape('line', { x1: PLOT.left, x2: PLOT.right, y1: y, y2: y }),
      createShape('text', { x: PLOT.left - 6, y: y + 3 }, formatLatency(10 ** exponent)),
    );
  }
  for (const series of ['p50', 'p99']) {
    const points = samples.map((point) =>
      point[series] === null ? null : `${getX(getAgeSeconds(point))},${getY(Math.log10(point[series]))}`);
    shapes.push(...points.flatMap((point, index) =>
      point === null ? [] : createShape('polyline', { class: series, points: `${points[index - 1] ?? point} ${point}` })));
  }
  findElement('#latency svg').replaceChildren(...shapes);
}

function getX(ageSeconds) {
  return PLOT.right - ((PLOT.right - PLOT.left) * ageSeconds) / WINDOW_SECONDS;
}

function createShape(tag, attributes, text = '') {
  const shape = document.createElementNS('http://www.w3.org/2000/svg', tag);
  Object.entries(attributes).forEach(([name, value]) => shape.setAttribute(name, value));
  shape.textContent = text;
  return shape;
}
