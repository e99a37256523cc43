'use strict';
// Building blocks. Text is only ever appended as text nodes, so no name can become markup.

const colours = { primary: '#1565c0', backup: '#c75b00', bad: '#b3261e', good: '#1b7a43', line: '#47515d', faint: '#e4e8ec' };

/**
 * @param {Element} element
 * @param {Attributes} attributes
 * @param {Child[]} children
 */
function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) Reflect.set(element, name, value);
    else if (value !== undefined && value !== false) element.setAttribute(name, String(value));
  }
  for (const child of children) {
    if (Array.isArray(child)) fill(element, {}, child);
    else if (child !== undefined && child !== false && child !== null) element.append(child instanceof Node ? child : String(child));
  }
  return element;
}

/** @type {Maker} */
const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
/** @type {Maker} */
const svg = (tag, attributes = {}, ...children) => fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
/** @type {(x: number, y: number, text: Child, attributes?: Attributes) => Element} */
const label = (x, y, text, attributes = {}) => svg('text', { x, y, ...attributes }, text);
/** @type {(text: string, most: number) => string} */
const shorten = (text, most) => text.length > most ? text.slice(0, most - 1) + '…' : text;
/** @param {number} value */
const amps = value => Math.round(value).toLocaleString('en') + ' A';

/** @param {string} id */
function slot(id) {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no ${id}`);
  return found;
}

/**
 * Replaces an element's children. The keyboard stays at the same control.
 * @param {Element} element
 * @param {Child[]} children
 */
function refill(element, ...children) {
  const controls = () => /** @type {HTMLElement[]} */([...element.querySelectorAll('select, input, button')]);
  const focused = controls().findIndex(control => control === document.activeElement);
  element.replaceChildren();
  fill(element, {}, children);
  controls()[focused]?.focus({ preventScroll: true });
}

/** @type {(id: string, ...children: Child[]) => void} */
const show = (id, ...children) => refill(slot(id), ...children);

/**
 * Unpacks what Page.Data stored, once the browser has read that far.
 * @param {string} id
 */
async function load(id) {
  while (document.readyState === 'loading' && !document.getElementById(id)?.nextElementSibling) await new Promise(resume => setTimeout(resume, 10));
  const bytes = Uint8Array.from(atob(slot(id).textContent), c => c.charCodeAt(0));
  return new Response(new Blob([bytes]).stream().pipeThrough(new DecompressionStream('gzip'))).json();
}

/**
 * @param {string[]} headings
 * @param {(Element | Child[])[]} rows each a tr, or its cells; a cell is a td, or what goes in one
 */
function table(headings, rows) {
  /** @param {Child} c */
  const cell = c => c instanceof HTMLTableCellElement ? c : html('td', {}, c);
  return html('table', {}, html('thead', {}, html('tr', {}, headings.map(h => html('th', {}, h)))),
    rows.map(row => Array.isArray(row) ? html('tr', {}, row.map(cell)) : row));
}

/**
 * @param {string} name
 * @param {string[]} options
 * @param {number} chosen
 * @param {(index: number) => unknown} choose
 */
function chooser(name, options, chosen, choose) {
  return html('label', {}, name, html('select', { onchange: e => choose(e.target.selectedIndex) },
    options.map((text, i) => html('option', { selected: i === chosen && '' }, text))));
}

/**
 * Its colours are drawn, since a print leaves backgrounds out.
 * @param {string[][]} entries each a colour and a text
 */
const legend = entries => html('p', {}, entries.map(([colour, text]) =>
  html('span', { class: 'key' }, svg('svg', { width: 16, height: 12 }, svg('rect', { x: 0.5, y: 0.5, width: 15, height: 11, fill: colour, stroke: '#98a1ac' })), text)));

/**
 * Grey for the default, white for none, and darker the faster the group. All after the default are purple, since relays number a mode differently.
 * @param {number} group
 * @param {number} groups
 */
function groupColour(group, groups) {
  if (group === 0) return '#fff';
  if (group === groups) return '#d5d9df';
  if (group > groups) return '#dcc6f2';
  return `hsl(${215 - 14 * ((group - 1) % 6)} 62% ${Math.min(82, 32 + 11 * (group - 1))}%)`;
}

// A page keeps its choices in the address, so that a view can be bookmarked or sent on.
const choices = {
  /** @param {string} name */
  get: name => new URLSearchParams(location.hash.slice(1)).get(name),
  /** @param {Record<string, string>} values */
  set: values => history.replaceState(null, '', '#' + new URLSearchParams(values)),
};
