// Looking back: a relay's group at a past time, and the events around it.

/** @type {{zone: string, answer: Child} | undefined} */
let lookedUp;

/**
 * @param {string} relay
 * @param {Stay} stay
 */
function stayText(relay, stay) {
  const c = stay.certificate;
  return [html('p', {}, `${relay} was ${stay.doubt ? 'PERHAPS ' : ''}on group ${stay.group}, since ${clock(stay.since)}.`,
    stay.mode && ` Its feeder's mode was ${stay.mode}.`, stay.held_unknown ? ' Whether it was held is not known.' : stay.held && ' It was held.'),
  stay.doubt && html('p', { class: 'verdict' }, `In doubt: ${stay.doubt}.`),
  html('p', { class: 'note' }, c ? `Under epoch ${c.epoch} of term ${c.term}, signed by agents ${Object.keys(c.signatures).join(' and ')}.` : 'The record has no certificate for that.')];
}

/** @type {(zone: string, at: string) => Promise<Child>} */
async function exportEvents(zone, at) {
  const file = URL.createObjectURL(await (await send(['events.csv'], { zone, around: at })).blob());
  /** @type {HTMLElement} */(html('a', { href: file, download: `events-${at.replaceAll(':', '')}.csv` })).click();
  setTimeout(() => URL.revokeObjectURL(file), orderTimeoutMs);
  return html('p', {}, 'The events of a minute to each side are downloaded.');
}

/** @param {Zone} zone */
function pastPanel(zone) {
  /** @param {SubmitEvent} event */
  const onsubmit = async event => {
    event.preventDefault();
    const form = new FormData(/** @type {HTMLFormElement} */(event.target)), relay = String(form.get('relay'));
    const text = String(form.get('at')).trim(), shown = lookedUp = { zone: zone.name, answer: /** @type {Child} */('Looking…') };
    // A time of day alone is today's. Browsers guess at any other spelling, so none is taken.
    const [, day, time] = /^(\d{4}-\d\d-\d\d[ T])?(\d\d:\d\d(?::\d\d(?:\.\d+)?)?(?:Z|[+-]\d\d:\d\d)?)$/.exec(text) ?? [];
    const at = new Date(`${day?.slice(0, 10) ?? new Date().toLocaleDateString('sv')}T${time}`);
    draw();
    try {
      if (Number.isNaN(at.getTime())) throw new Error('give a time such as 14:05:30.250, or 2030-05-01 14:05:30');
      shown.answer = event.submitter?.id === 'export' ? await exportEvents(zone.name, at.toISOString())
        : stayText(relay, await request(['relays', relay, 'record'], { at: at.toISOString(), wait: '3s' }));
    } catch (failure) {
      shown.answer = html('p', { class: 'verdict' }, `No answer: ${/** @type {Error} */(failure).message}`);
    }
    draw();
  };
  return panel(['At a past time', html('span', { class: 'note' }, 'in this browser\'s time zone')], html('form', { id: 'past', class: 'bar', onsubmit },
    html('select', { name: 'relay', 'aria-label': 'Relay' }, zone.relays.filter(r => !r.fuse).map(r => html('option', { value: r.name }, r.name))),
    html('input', { name: 'at', 'aria-label': 'Time', placeholder: '14:05:30.250', required: '' }),
    html('button', {}, 'Which group?'), html('button', { id: 'export' }, 'Events as CSV')),
  html('div', { id: 'stay', role: 'status' }, lookedUp?.zone === zone.name && lookedUp.answer));
}
