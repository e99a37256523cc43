// Standing orders: giving one, how each stands, and cancelling it.

const ordersLink = '#orders';
/** The gravest comes first. */
const orderStates = { unmet: 'alarm', overdue: 'warning', 'met with exceptions': 'warning', scheduled: 'note', met: 'good' };

/**
 * The API gives a reason beside met only for an exception.
 * @type {(part: ZoneOrder) => keyof typeof orderStates}
 */
const shownState = part => part.state === 'met' && part.why ? 'met with exceptions' : part.state;

/** What was wrong with the last order that was filled in. */
let draftProblem = '';
/** What the form held when it was last changed. */
let drafted = new FormData();

/**
 * Reads the start or the end of an order. A time with no date is today's, or is on the day of the start.
 * @type {(what: string, text: string, start?: string) => string | undefined}
 */
function comingTime(what, text, start) {
  if (text === '') return undefined;
  const [, count, unit] = /^\+(\d{1,6}(?:\.\d+)?) ?([smh])$/.exec(text) ?? [];
  if (unit) return new Date(Date.now() + Number(count) * 1000 * 60 ** 'smh'.indexOf(unit)).toISOString();
  try {
    return writtenTime(text, '06:00, 2030-05-01 06:00 or +90m', [new Date(start ?? Date.now()).toLocaleDateString('sv')], ([at], dated) => {
      if (!dated && /[Z+-]/.test(text)) throw new Error('it may be another day in that zone, so give the date too');
      if (start && at.getTime() <= Date.parse(start)) throw new Error(`it must come after the start${dated ? '' : ', so give its date too'}`);
      if (!dated && at.getTime() < Date.now()) throw new Error('that time has passed today, so give its date too');
      return at;
    }).toISOString();
  } catch (cause) {
    throw new Error(`${what}: ${/** @type {Error} */(cause).message}`, { cause });
  }
}

/** @param {string} at */
const zonedTime = at => `${new Date(at).toLocaleString('sv')} ${new Date(at).toLocaleTimeString('en', { timeZoneName: 'short' }).split(' ').at(-1)}`;

/**
 * The API's sentences give times in UTC, and the page gives all others in the browser's zone.
 * @param {string} text
 */
const inLocalTime = text => text.replace(/\d{4}-\d\d-\d\dT[\d:.]+Z/g, zonedTime);

/** @param {OrderTerms & {for_rollout?: boolean}} terms */
const windowText = ({ at, until, for_rollout: waiver }) =>
  `${at ? `from ${zonedTime(at)} ` : ''}until ${until ? zonedTime(until) : waiver ? 'the change of plan is over' : 'it is cancelled'}`;

/** @param {ZoneOrder[]} parts */
const stateCounts = parts => Object.entries(orderStates).map(([state, kind]) => ({ state, kind, count: parts.filter(p => shownState(p) === state).length })).filter(s => s.count > 0);

/** @param {ZoneOrder[]} parts */
const partsText = parts => [`it is ${stateCounts(parts).map(s => `${s.state} in ${feeders(s.count)}`).join(', and ')}`, ...parts.filter(p => p.why).map(p => `${p.zone}: ${p.why}`)].join('. ');

/**
 * Reads how an order stands in each feeder. That it stands in none is known only if all that it named are heard.
 * @type {(id: string, names: string[]) => Promise<ZoneOrder[]>}
 */
async function partsOf(id, names) {
  const { zones } = await currentUtility(), parts = zones.flatMap(z => z.orders ?? []).filter(p => p.id === id), named = new Set(names);
  if (parts.length === 0) zones.filter(z => named.has(z.name)).forEach(current);
  return parts;
}

/**
 * Says which of some feeders an order's end does not return to normal, for an order that no list shows.
 * @param {string[]} names
 */
async function keptAfterEnd(names) {
  const named = new Set(names), kept = (await currentUtility()).zones.filter(z => z.plain_order && named.has(z.name));
  return kept.length > 0 && `An order with no id keeps these beyond the end, until normal is ordered: ${kept.map(z => `${z.name} in ${z.plain_order}`).join(', ')}`;
}

/** @type {(id: string, terms: OrderTerms, names: string[]) => Facts} */
const standingFacts = (id, terms, names) => async answer => {
  /** @param {OrderTerms} t */
  const gist = t => String([t.mode, Date.parse(t.at ?? ''), Date.parse(t.until ?? '')]);
  const parts = (await partsOf(id, names)).filter(p => gist(p) === gist(terms));
  const listed = new Set(parts.map(p => p.zone)), unlisted = names.filter(name => !listed.has(name));
  if (answer && Date.parse(terms.until ?? '') <= Date.now()) {
    const kept = await keptAfterEnd(names);
    const text = parts.length === 0 ? `its time is up, and the order has ended${kept ? `. ${kept}` : ''}` : `its time is up, but it still stands: ${partsText(parts)}`;
    return { contradict: true, detail: text, present: { met: parts.length === 0, text } };
  }
  const met = unlisted.length === 0 && parts.every(p => !p.unsaved && (p.state === 'met' || p.state === 'scheduled' && !p.why));
  const text = parts.length === 0 ? 'the order does NOT stand' : partsText(parts) + (unlisted.length > 0 ? `. It is NOT for ${unlisted.join(', ')}` : '');
  return { contradict: answer ? !met : met, detail: text, present: { met, text } };
};

/**
 * Other orders may have had its id, or get it while a dialog is open. Only the one that was shown is meant.
 * @type {(terms: ZoneOrder, names: string[]) => Promise<ZoneOrder[]>}
 */
const partsToCancel = async (terms, names) => (await partsOf(terms.id, names)).filter(p => p.given_at === terms.given_at);

/** @type {(terms: ZoneOrder, names: string[]) => Facts} */
const cancellingFacts = (terms, names) => async answer => {
  const parts = await partsToCancel(terms, names), met = parts.length === 0, named = new Set(names);
  const modes = [...modeCounts((await currentUtility()).zones.filter(z => named.has(z.name)))].map(([mode, count]) => `${number(count)} ${mode}`);
  const text = met ? `the order has ended; its feeders: ${modes.join(', ')}` : `the order ${parts.every(p => p.ended) ? 'is cancelled, and holds keep its mode' : 'still stands'}: ${partsText(parts)}`;
  return { contradict: Boolean(answer) && !met, detail: text, present: { met: met && !modes.some(mode => mode.includes('stalled')), text } };
};

/** @param {HTMLFormElement} draft */
async function giveStanding(draft) {
  const filled = new FormData(draft), [mode, id, start, end] = ['mode', 'order', 'at', 'until'].map(name => String(filled.get(name)).trim());
  const at = start === 'now' ? undefined : comingTime('the start', start), terms = { mode, at, until: comingTime('the end', end, at) };
  const names = await pastedNames(String(filled.get('list')));
  /** @type {Preview} */
  const preview = await request(['preview'], look, 'POST', { ...terms, id, zones: names });
  const taking = new Set(preview.zones.map(z => z.zone)), kept = terms.until && await keptAfterEnd(names);
  const form = await confirmOrder(`Give the standing order ${id}`, [
    html('p', { id: 'window' }, `It orders ${mode} for the feeders that are ticked, ${terms.at ? '' : 'from now '}${windowText(terms)}.`),
    kept && html('p', { class: 'verdict' }, kept),
    previewTable(preview.zones, names.filter(name => !taking.has(name)), [...preview.unproven, ...preview.bad_names ?? []])]);
  if (!form) return;
  const zones = form.getAll('zone').map(String);
  order(`Give the standing order ${id}`, modeOrdered, standingFacts(id, terms, zones), ['orders', id], { ...signed(form), wait: orderWait }, 'PUT', { ...terms, zones });
}

/**
 * The form keeps what was filled in, so that an order can be mended or repeated.
 * @param {Summary[]} zones
 */
function standingForm(zones) {
  const modes = [...new Set(zones.flatMap(z => z.modes ?? []))].sort((a, b) => Number(a === 'normal') - Number(b === 'normal'));
  /** @param {SubmitEvent} event */
  const onsubmit = event => {
    event.preventDefault();
    oneAtATime(async () => {
      draftProblem = '';
      await giveStanding(/** @type {HTMLFormElement} */(event.target)).catch(failure => draftProblem = failure.message);
      draw();
    });
  };
  const oninput = () => drafted = new FormData(/** @type {HTMLFormElement} */(slot('give')));
  const listAll = () => {
    const { mode, list } = /** @type {HTMLFormElement} */(slot('give'));
    // The modes of a feeder that has not been heard are not known, so the preview decides on it.
    list.value = zones.filter(z => (concerns(z, mode.value) || z.epoch === null) && isOwn(z.name)).map(z => /[",;\t|]/.test(z.name) ? `"${z.name.replaceAll('"', '""')}"` : z.name).reduce((text, name) => `${text}\n${name}`, 'Feeder');
    oninput();
  };
  /** @type {(text: string, name: string, placeholder: string) => Element} */
  const field = (text, name, placeholder) => html('label', {}, text, html('input', { name, placeholder, value: String(drafted.get(name) ?? ''), autocomplete: 'off' }));
  return panel('Give a standing order', html('form', { id: 'give', onsubmit, oninput },
    html('label', {}, 'Mode', html('select', { name: 'mode' }, (modes.length > 0 ? modes : ['fast-trip']).map(mode => html('option', { 'data-key': mode, selected: mode === drafted.get('mode') && '' }, mode)))),
    field('Id', 'order', 'such as red-flag'), field('Start', 'at', 'now'), field('End', 'until', 'when it is cancelled'),
    html('p', { class: 'note' }, `Write 06:00, 2030-05-01 06:00 or +90m. Times are in this browser's zone, ${Intl.DateTimeFormat().resolvedOptions().timeZone}.`),
    html('label', {}, 'Feeders', html('textarea', { name: 'list', rows: 8, spellcheck: 'false', placeholder: listHint }, String(drafted.get('list') ?? ''))),
    html('div', { role: 'status' }, draftProblem && html('p', { class: 'verdict' }, `Nothing is ordered: ${inLocalTime(draftProblem.replace(/^nothing is ordered, since /, ''))}`)),
    html('p', { class: 'actions' }, html('button', { type: 'button', onclick: listAll }, 'List every feeder that has the mode'), html('button', { class: 'confirm' }, 'Preview…'))));
}

/**
 * Names what keeps some feeders from going back to normal: each hold with its owner, each tag, and each order with no id.
 * @type {(names: string[], id: string) => Promise<string[]>}
 */
async function keptAmong(names, id) {
  /** @type {[Preview, Utility] | undefined} */
  const read = await Promise.all([request(['preview'], look, 'POST', { mode: 'normal', zones: names }), currentUtility()]).catch(() => undefined);
  if (!read) return ['It is not known which of its feeders are held.'];
  const zones = read[1].zones.filter(z => names.includes(z.name));
  const crews = [...read[0].zones.flatMap(z => z.hold_list.filter(h => !h.site).map(h => `${h.relay ?? z.zone} is held by ${holder(h)}${h.reason && `: ${h.reason}`} (id ${h.id})`)),
    ...zones.flatMap(z => z.tagged ?? []).map(relay => `${relay} has a hot-line tag`)];
  return [...crews, ...crews.length > 0 ? [`The console cannot override those. A supervisor can, with: ctl cancel ${id} --despite-holds`] : [],
    ...zones.filter(z => z.plain_order).map(z => `${z.name} stays in ${z.plain_order}, for an order with no id`)];
}

/** @param {ZoneOrder} standing */
const cancelButton = standing => orderButton(standing.cancelled_by === undefined ? 'Cancel…' : 'Cancel again…', `Cancel the order ${standing.id}`, async () => {
  const { id, by: owner, mode, reason } = standing, what = `Cancel the order ${id}`;
  const names = (await partsToCancel(standing, []).catch(() => [])).map(p => p.zone);
  const held = await keptAmong(names.length > 0 ? names : [standing.zone], id);
  const form = await confirmOrder(what, [html('p', {}, `It orders ${mode} ${windowText(standing)}.${reason && ` Its reason: ${reason}`}`),
    html('p', {}, `It ends on its whole list. Each feeder goes back to normal, unless another order keeps it. One that is held restores no reclosing until it is released. ${
      names.length > 0 ? `The list has ${feeders(names.length)}: ${names.join(', ')}` : ''}`), held.map(text => html('p', { class: 'verdict' }, text))],
  anothers('order', owner), 'End the order');
  if (form) order(what, modeOrdered, cancellingFacts(standing, [standing.zone, ...names]), ['orders', id], { ...signed(form), given_at: standing.given_at, wait: orderWait, anyones: String(form.has('warned')) }, 'DELETE');
});

/**
 * @param {ZoneOrder[]} parts
 * @param {boolean} whole whether they are all of its feeders
 * @param {number} most how many remarks to list
 */
function standingEntry(parts, whole, most) {
  const [o] = parts, rank = Object.keys(orderStates), remarked = parts.filter(p => p.why).sort((a, b) => rank.indexOf(shownState(a)) - rank.indexOf(shownState(b)));
  return html('div', { class: 'standing', 'data-key': o.id },
    html('div', { class: 'bar' }, html('b', {}, `${o.id}: ${o.mode}`),
      html('span', {}, stateCounts(parts).map(s => chip(s.kind, whole ? `${s.state} in ${number(s.count)} of ${number(parts.length)}` : `${s.state} here`))),
      o.unsaved && chip('alarm', 'in NO zone\'s log yet: it is lost if this API stops'), html('span', { class: 'actions' },
        isForFire(o.mode) && whole && parts.some(p => p.state !== 'scheduled') && html('a', { href: `${unprotectedLink}=${o.id}` }, 'Lines not in fast trip'),
        mayEnd(o.by) && parts.every(p => isOwn(p.zone)) && cancelButton(o))),
    html('p', { class: 'note' }, `${parts.some(p => p.state === 'overdue') ? 'It was to stand' : 'It stands'} ${windowText(o)}. Given by ${holder(o)} at ${clock(o.given_at).slice(0, -4)}${o.reason && `: ${o.reason}`}${
      o.cancelled_by === undefined ? '' : `. It is cancelled, by ${o.cancelled_by || 'someone who gave no name'}`}`),
    whole && html('p', { class: 'note list' }, `Feeders: ${parts.map(p => p.zone).join(', ')}`),
    remarked.length > 0 && html('div', { class: 'scroll' }, html('table', {}, remarked.slice(0, most).map(p => html('tr', { 'data-key': p.zone },
      [chip(orderStates[shownState(p)], shownState(p)), html('a', { href: linkTo(p.zone) }, p.zone), p.why].map(cell => html('td', {}, cell)))))),
    remarked.length > most && html('p', {}, html('a', { href: ordersLink }, `${number(remarked.length - most)} more`)));
}

/**
 * Lists the orders of some feeders, with those that are not met first.
 * @type {(zones: Summary[], whole: boolean, most?: number) => Child}
 */
function standingPanel(zones, whole, most = Infinity) {
  /** @type {Record<string, ZoneOrder[]>} */
  const editions = {};
  for (const part of zones.flatMap(z => z.orders ?? [])) (editions[String([part.id, part.given_at, part.by, part.mode, part.at, part.until])] ??= []).push(part);
  /** @param {ZoneOrder[]} parts */
  const troubled = parts => Number(parts.some(p => p.state === 'unmet' || p.state === 'overdue'));
  const orders = Object.values(editions).sort((a, b) => troubled(b) - troubled(a));
  return orders.length > 0 && panel(`Standing orders (${orders.length})`, html('div', { id: 'orders' }, orders.map(parts => standingEntry(parts, whole, most))));
}

/** @param {Utility} utility */
function ordersView({ zones, access }) {
  const unheard = zones.filter(z => z.state !== 'live').map(z => z.name);
  return html('div', { class: 'columns spaced' },
    html('div', {}, html('div', {}, unheard.length > 0 && html('p', { class: 'verdict' }, `No log can be read in ${feeders(unheard.length)}, so other orders may stand there: ${shorten(unheard.join(', '), 200)}`)),
      standingPanel(zones, true) || panel('Standing orders', html('p', { class: 'note' }, 'No feeder that is heard has a standing order.'))),
    access === 'operate' && standingForm(zones));
}
