// Builds elements. Data enters the page only as text nodes.

export const findElement = (selector) => document.querySelector(selector);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

export function setText(selector, textContent, className = '') {
  Object.assign(findElement(selector), { textContent, className });
}

/** `segments` holds pairs of a series class and a fraction of the width. */
export function createBar(segments) {
  return createElement('div', 'bar', ...segments.map(([series, fraction]) => {
    const segment = createElement('span', series);
    segment.style.width = `${100 * Math.min(1, Math.max(0, fraction))}%`;
    return segment;
  }));
}

/**
 * Each of `columns` is a heading, a class, and a function from a row to the cell's content. With `getKey`, a row's
 * element always shows the same key, and the rows keep their order while the pointer or the keyboard focus is on one.
 */
export function renderTable(selector, columns, rows, { emptyText, getKey, getRowClass = () => '' }) {
  const table = findElement(`${selector} table`);
  if (!table.tHead) {
    const headings = columns.map(([heading, className]) => createElement('th', className, heading));
    table.append(createElement('thead', '', createElement('tr', '', ...headings)), createElement('tbody'));
  }
  const rowElements = rows.map((row, index) => {
    const cells = columns.map(([, className, getContent]) => createElement('td', className, getContent(row)));
    const element = createElement('tr', getRowClass(row), ...cells);
    element.dataset.key = getKey ? getKey(row) : index;
    return element;
  });
  if (rows.length === 0) {
    const cell = Object.assign(createElement('td', 'empty', emptyText), { colSpan: columns.length });
    rowElements.push(createElement('tr', '', cell));
  }
  const [body] = table.tBodies;
  // A touch screen leaves :hover on the element that was last tapped.
  const isInUse = body.querySelector(':focus-visible') || (matchMedia('(hover: hover)').matches && body.matches(':hover'));
  updateRows(body, rowElements, Boolean(getKey && isInUse));
  const isUnsorted = rowElements.some((row, index) => row.dataset.key !== body.rows[index].dataset.key);
  findElement(selector).classList.toggle('unsorted', isUnsorted);
}

function updateRows(body, nextRows, keepsOrder) {
  const nextRowsByKey = new Map(nextRows.map((row) => [row.dataset.key, row]));
  const currentRowsByKey = new Map();
  for (const row of [...body.rows]) {
    const next = nextRowsByKey.get(row.dataset.key);
    if (next) {
      row.className = next.className;
      [...next.cells].forEach((cell, index) => updateNode(row.cells[index], cell));
      currentRowsByKey.set(row.dataset.key, row);
    } else {
      row.remove();
    }
  }
  const focusedElement = document.activeElement;
  nextRows.forEach((next, index) => {
    const row = currentRowsByKey.get(next.dataset.key) ?? next;
    if (keepsOrder) {
      if (row === next) body.append(row);
    } else if (body.rows[index] !== row) {
      body.insertBefore(row, body.rows[index] ?? null);
    }
  });
  // Moving an element removes its focus.
  if (document.activeElement !== focusedElement) focusedElement.focus({ preventScroll: true });
}

/** Replaces only the nodes that differ, so that a refresh keeps the focus and the text selection. */
function updateNode(current, next) {
  if (current.isEqualNode(next)) return;
  if (current.childNodes.length === next.childNodes.length && current.cloneNode().isEqualNode(next.cloneNode())) {
    [...next.childNodes].forEach((child, index) => updateNode(current.childNodes[index], child));
  } else {
    current.replaceWith(next);
  }
}
