// A saved page's long tables, of which it opens with only the first rows.

/** @param {HTMLElement} box */
function offerSearch(box) {
  const note = box.children[0], shown = box.children[1], most = shown.querySelectorAll('tbody tr').length;
  /** @type {Promise<string[][]> | undefined} */
  let stored;
  let words = '';
  /** @param {number} count */
  const draw = async count => {
    stored ??= load(box.dataset.rows ?? '');
    /** @type {string[][]} */
    const [headings, ...rows] = await stored;
    const found = rows.filter(row => row.some(cell => cell.toLowerCase().includes(words)));
    const cut = found.length > count && `These are the first ${count} of ${found.length} rows.`;
    note.textContent = words ? `Rows that match: ${found.length} of ${rows.length}. ${cut || ''}`.trim() : cut || `These are all ${rows.length} rows.`;
    refill(shown, table(headings, found.slice(0, count)));
  };
  box.prepend(html('p', {},
    html('label', {}, 'Find', html('input', { oninput: e => { words = e.target.value.trim().toLowerCase(); return draw(most); } })),
    html('button', { onclick: () => draw(Infinity) }, 'Show all')));
}

for (const box of document.querySelectorAll('div.long')) offerSearch(/** @type {HTMLElement} */(box));
