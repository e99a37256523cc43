// For an auditor: who did what, and how long some feeders were in fast trip.

const auditLink = '#record', listedActions = 500, auditPatienceMs = 30 * 60000;

/** @type {{actions: {answer: Child}, totals: {answer: Child}}} */
const audited = { actions: { answer: undefined }, totals: { answer: undefined } };

/** @type {(action: Action) => string} */
const deedText = ({ did, of }) => ({ declaration: 'end the declaration', choice: 'put back', position: `give the position ${did === 'transfer' ? 'away' : 'home'} of`, '': did })[of ?? ''];

/** @param {Action} a */
const actionText = a => [deedText(a), a.mode, a.to, a.id && `(${a.id})`, a.did === 'order' && a.id && windowText({ mode: '', at: a.starts, until: a.ends })].filter(part => part).join(' ');

/** @param {Record<string, string>} query */
async function actionTable(query) {
  /** @type {Actions} */
  const { actions, doubts } = await request(['actions'], query, 'GET', undefined, auditPatienceMs);
  /** @param {string[]} names */
  const some = names => shorten(names.join(', '), 80) + (names.length > 5 ? ` (${feeders(names.length)})` : '');
  return [doubts.map(d => html('p', { class: 'verdict' }, `Some may be missing in ${some(d.feeders)}: ${d.text}.`)),
    html('p', { class: 'note' }, actions.length > listedActions ? `These are the last ${listedActions} of ${number(actions.length)}. The CSV has them all.` : `The record has ${actions.length}, newest first.`),
    table(['Time', 'By', 'Did', 'Feeders', 'Reason'], actions.slice(-listedActions).reverse().map(a =>
      [clock(a.at).slice(0, -4), a.by || 'no name', [actionText(a), a.unsigned && chip('warning', 'not signed')], some(a.feeders), a.reason]))];
}

/** @type {(name: string, query: Record<string, string>, method?: string, body?: object) => Promise<Child>} */
async function exportRecord(name, query, method = 'GET', body = undefined) {
  const answer = await send([`${name}.csv`], query, method, body, auditPatienceMs);
  downloadTable(name, query.from, await answer.text());
  return html('p', {}, 'The table is downloaded, with times in UTC.');
}

/**
 * A form for a span of time, and below it what its question has brought.
 * @type {(id: 'actions' | 'totals', fields: Child, ask: (span: Record<string, string>, typed: (name: string) => string, button?: string) => Promise<Child>) => Child}
 */
function spanForm(id, fields, ask) {
  /** @param {SubmitEvent} event */
  const onsubmit = event => {
    event.preventDefault();
    const form = new FormData(/** @type {HTMLFormElement} */(event.target)), button = event.submitter?.id;
    /** @param {string} name */
    const typed = name => String(form.get(name)).trim();
    showAnswer(audited[id] = { answer: 'Reading the record…' }, () => ask(historySpan(typed('from'), typed('to')), typed, button));
  };
  return [html('form', { id: `ask-${id}`, class: 'bar', onsubmit }, html('input', { name: 'from', 'aria-label': `From, for ${id}`, placeholder: 'from a day ago' }),
    html('input', { name: 'to', 'aria-label': `To, for ${id}`, placeholder: 'to now' }), fields), html('div', { id, role: 'status' }, audited[id].answer)];
}

const auditView = () => html('div', { class: 'spaced' },
  panel(['Time in fast trip', html('span', { class: 'note' }, 'each feeder\'s periods and totals, as one file; dates include both days')],
    spanForm('totals', [html('textarea', { name: 'list', rows: 2, 'aria-label': 'Feeders, for totals', placeholder: `${listHint}. Leave it empty for every feeder` }), html('button', {}, 'Totals as CSV')],
      async (span, typed) => exportRecord('totals', span, 'POST', typed('list') ? { zones: await pastedNames(typed('list')) } : undefined))),
  panel(['Who did what', html('span', { class: 'note' }, 'from the agents\' signed record; give a time, such as 2026-05-01 06:00 or -2h, or dates')],
    spanForm('actions', [html('input', { name: 'person', 'aria-label': 'Person', placeholder: 'by anyone' }), html('input', { name: 'feeder', 'aria-label': 'Feeder', placeholder: 'on any feeder' }),
      html('button', {}, 'Show actions'), html('button', { id: 'export-actions' }, 'Actions as CSV')], (span, typed, button) => {
      const query = { ...span, ...typed('person') && { person: typed('person') }, ...typed('feeder') && { zone: typed('feeder') } };
      return button === 'export-actions' ? exportRecord('actions', query) : actionTable(query);
    })));
