'use strict';
// Building blocks. Text is only ever appended as text nodes, so no name can become markup.

const colours = { primary: '#1565c0', backup: '#c75b00', bad: '#b3261e', good: '#1b7a43', line: '#47515d', faint: '#e4e8ec' };

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith('on')) element[name] = value;
    else if (value !== undefined && value !== false) element.setAttribute(name, value);
  }
  for (const child of children.flat(Infinity)) {
    if (child !== undefined && child !== false && child !== null) element.append(child);
  }
  return element;
}

const html = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);
const svg = (tag, attributes = {}, ...children) => fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);
const label = (x, y, text, attributes = {}) => svg('text', { x, y, ...attributes }, text);
const shorten = (text, most) => text.length > most ? text.slice(0, most - 1) + '…' : text;
const amps = value => Math.round(value).toLocaleString('en') + ' A';

function show(id, ...children) {
  const slot = document.getElementById(id);
  slot.replaceChildren();
  fill(slot, {}, children);
}

// load unpacks what Page.Data stored.
function load(id) {
  const bytes = Uint8Array.from(atob(document.getElementById(id).textContent), c => c.charCodeAt(0));
  return new Response(new Response(bytes).body.pipeThrough(new DecompressionStream('gzip'))).json();
}

// table takes rows of cells; a cell is text or a td, and a row may be a tr.
function table(headings, rows) {
  const cell = c => c instanceof HTMLTableCellElement ? c : html('td', {}, c);
  return html('table', {}, html('tr', {}, headings.map(h => html('th', {}, h))),
    rows.map(row => Array.isArray(row) ? html('tr', {}, row.map(cell)) : row));
}

function chooser(name, options, chosen, choose) {
  return html('label', {}, name, html('select', { onchange: e => choose(e.target.selectedIndex) },
    options.map((text, i) => html('option', { selected: i === chosen && '' }, text))));
}

const legend = entries => html('p', {}, entries.map(([colour, text]) =>
  html('span', { class: 'key' }, html('i', { style: `background:${colour}` }), text)));

// groupColour is grey for the default, white for none, and darker the faster the group.
function groupColour(group, groups) {
  if (group === 0) return '#fff';
  if (group === groups) return '#d5d9df';
  return `hsl(${215 - 14 * ((group - 1) % 6)} 62% ${Math.min(82, 32 + 11 * (group - 1))}%)`;
}

// A page keeps its choices in the address, so that a view can be bookmarked or sent on.
const choices = {
  get: name => new URLSearchParams(location.hash.slice(1)).get(name),
  set: values => history.replaceState(null, '', '#' + new URLSearchParams(values)),
};
