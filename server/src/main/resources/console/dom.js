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

/** Each of `columns` is a heading, a class, and a function from a row to the cell's content. */
export function renderTable(selector, columns, rows, { emptyText, getRowClass = () => '' }) {
  const table = findElement(`${selector} table`);
  if (!table.tHead) {
    const headings = columns.map(([heading, className]) => createElement('th', className, heading));
    table.append(createElement('thead', '', createElement('tr', '', ...headings)), createElement('tbody'));
  }
  const body = createElement('tbody');
  for (const row of rows) {
    const cells = columns.map(([, className, getContent]) => createElement('td', className, getContent(row)));
    body.append(createElement('tr', getRowClass(row), ...cells));
  }
  if (rows.length === 0) {
    const cell = Object.assign(createElement('td', 'empty', emptyText), { colSpan: columns.length });
    body.append(createElement('tr', '', cell));
  }
  updateNode(table.tBodies[0], body);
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
