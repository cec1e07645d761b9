// Numbers, elements and tables. Text from the result enters the page only as text nodes.

const NUMBER_FORMAT = new Intl.NumberFormat('en-US', {maximumSignificantDigits: 3});

/** Formats a number of the result, in which a non-finite one is a string. */
function formatNumber(value) {
  const number = Number(value);
  if (Number.isNaN(number)) return '–';
  if (Math.abs(number) >= 1000) return Math.round(number).toLocaleString('en-US');
  return number !== 0 && Math.abs(number) < 0.001
    ? Number(number.toPrecision(2)).toExponential()
    : NUMBER_FORMAT.format(number);
}

function getElement(id) {
  return document.getElementById(id);
}

function createElement(tagName, className, ...children) {
  const element = document.createElement(tagName);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

/**
 * Appends a table to element `id`. The first `textColumnCount` columns hold text and the others
 * numbers. Each row is `{cells, isPassed}`; `isPassed` is optional.
 */
function appendTable(id, textColumnCount, headers, rows) {
  const createCells = (tagName, cells, formatValue) => cells.map((cell, index) =>
    index < textColumnCount
      ? createElement(tagName, '', cell)
      : createElement(tagName, 'number', formatValue(cell)));
  const table = createElement('table', '', createElement('tr', '', ...createCells('th', headers, String)));
  for (const {cells, isPassed} of rows) {
    const className = isPassed === undefined ? '' : isPassed ? 'passed-row' : 'failed-row';
    table.append(createElement('tr', className, ...createCells('td', cells, formatNumber)));
  }
  getElement(id).append(rows.length > 0 ? table : createElement('p', '', 'None.'));
}
