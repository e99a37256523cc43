// Events. The tab keeps those that it has seen, so they outlast a restart of the API.

const polledEvents = 100, keptEvents = 5000, moreEvents = 400;

/**
 * There is one for each choice of a feeder and of notable events, oldest first. deep asks the next poll for all that the API has.
 * @type {Map<string, {events: ZoneEvent[], deep: boolean, shown: number}>}
 */
const eventLogs = new Map();
let eventFilter = '';

/** @param {string | null} feeder */
const eventChoice = feeder => ({ ...feeder !== null && { zone: feeder }, notable: String(now.notableOnly[feeder === null ? 'overview' : 'feeder']) });

/** @param {string | null} feeder */
function eventLog(feeder) {
  const key = JSON.stringify(eventChoice(feeder)), log = eventLogs.get(key) ?? { events: [], deep: false, shown: polledEvents };
  eventLogs.set(key, log);
  return log;
}

/**
 * Joins the API's newest events to those seen before. Unless the two overlap, a gap goes between.
 * @type {(seen: ZoneEvent[], page: {events: ZoneEvent[], last: number, since: string}) => ZoneEvent[]}
 */
function joined(seen, { events, last, since }) {
  const first = events[0]?.id ?? last + 1, overlap = seen.find(e => e.id === first);
  const older = seen.filter(e => e.id < first || e.id > last);
  // A doubt that comes later is about the API's clock, so it holds for all earlier events too.
  if (overlap) return [...overlap.doubt === events[0].doubt ? older : older.map(e => ({ doubt: events[0].doubt, ...e })), ...events];
  const gap = { id: first - 0.5, at: since, kind: 'gap', notable: false, zone: '', text: 'Earlier events may be missing here. A feeder\'s History has its modes and orders.' };
  return [...older.slice(0, older.findLastIndex(e => e.kind !== 'gap') + 1), gap, ...events];
}

/**
 * Reads the newest events, and returns what takes them in.
 * @param {string | null} feeder
 */
async function readEvents(feeder) {
  const log = eventLog(feeder), { deep } = log;
  const page = await request(['events'], { ...eventChoice(feeder), limit: String(deep ? keptEvents : polledEvents) }).catch(failure => {
    log.deep = false; // or an API that is too busy for so many would fail every poll
    throw failure;
  });
  return () => Object.assign(log, { events: joined(log.events, page).slice(-keptEvents), deep: log.deep && !deep });
}

/** @param {ZoneEvent} e */
const eventText = e => `${inLocalTime(e.text)}${e.doubt ? ` (${e.doubt})` : ''}${e.by || e.reason ? ` (${[e.by, e.reason].filter(part => part).join(': ')})` : ''}`;

/** @type {(e: ZoneEvent, named: boolean) => Element} */
const eventRow = (e, named) => html('tr', { class: e.kind === 'gap' ? 'note' : e.notable && `notable ${e.kind}` }, html('td', {}, clock(e.at)),
  named && html('td', {}, e.zone && html('a', { href: linkTo(e.zone) }, e.zone)),
  html('td', {}, e.kind === 'drill' && chip('drill', 'drill'), eventText(e), e.epoch ? html('span', { class: 'note', title: e.epoch }, ` · epoch ${brief(e.epoch)}`) : ''));

/** @param {string | null} feeder */
function eventPanel(feeder) {
  const view = feeder === null ? 'overview' : 'feeder', log = eventLog(feeder), words = eventFilter.toLowerCase().split(' ');
  const found = log.events.filter(e => !eventFilter || e.kind === 'gap' || words.every(word => `${e.zone} ${e.kind} ${eventText(e)}`.toLowerCase().includes(word)));
  const toggle = () => {
    now.notableOnly[view] = !now.notableOnly[view];
    eventLog(feeder).deep = eventFilter !== '';
    poll();
  };
  /** @param {Event} event */
  const oninput = event => {
    log.deep ||= eventFilter === '';
    eventFilter = /** @type {HTMLInputElement} */(event.target).value;
    draw();
  };
  const showMore = () => {
    Object.assign(log, { deep: true, shown: log.shown + moreEvents });
    poll();
  };
  const newest = found.slice(-log.shown).sort((a, b) => Date.parse(b.at) - Date.parse(a.at) || b.id - a.id);
  return panel(['Events', html('input', { id: 'filter', placeholder: 'Filter', 'aria-label': 'Filter the events', value: eventFilter, oninput }),
    html('label', {}, html('input', { type: 'checkbox', checked: now.notableOnly[view] && '', onclick: toggle }), 'notable only')],
  html('div', { class: 'events', id: 'events' }, table(['Time', ...feeder === null ? ['Feeder'] : [], 'Event'], newest.map(e => eventRow(e, feeder === null))),
    found.length > log.shown && html('p', {}, html('button', { onclick: showMore }, 'Show earlier events'))));
}
