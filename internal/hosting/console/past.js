// Looking back: a relay's group at a past time, and the events around it.

/** @type {{zone: string, answer: Child} | undefined} */
let lookedUp;

const dayMs = 86400000;

/**
 * Reads a time. Browsers guess at other spellings, and take 31 February for a day in March, so each part is checked.
 * @param {string} text
 * @param {string} examples
 * @param {string[]} days those on which a time with no date may be
 * @param {(times: Date[], dated: boolean) => Date} choose
 */
function writtenTime(text, examples, days, choose) {
  const parts = /^(?:(\d{4}-\d\d-\d\d)[ T])?(\d\d?)(:\d\d)(:\d\d(?:\.\d+)?)?(Z|[+-]\d\d:\d\d)?$/.exec(text.trim());
  if (!parts) throw new Error(`give a time such as ${examples}`);
  const [, day, hour, minute, second = ':00', zone = ''] = parts, time = hour.padStart(2, '0') + minute + second;
  /** @type {(day: string) => Date | undefined} */
  const on = day => {
    const at = new Date(`${day}T${time}${zone}`), written = `${day} ${time.slice(0, 5)}`;
    // The hour that is skipped when summer time starts does not read back either.
    const readBack = zone ? new Date(`${day}T${time}Z`).toLocaleString('sv', { timeZone: 'UTC' }) : at.toLocaleString('sv');
    return readBack.startsWith(written) && !Number.isNaN(at.getTime()) ? at : undefined;
  };
  const real = (day ? [day] : days).flatMap(day => on(day) ?? []);
  if (real.length === 0) throw new Error('there is no such date or time');
  const at = choose(real, day !== undefined);
  const again = [1800000, 3600000].some(ms => new Date(at.getTime() + ms).toLocaleString('sv') === at.toLocaleString('sv'));
  if (again && !zone) throw new Error(`that time ${at.getTime() > Date.now() ? 'comes twice, as summer time ends' : 'came twice, as summer time ended'}; add its offset, such as +02:00`);
  return at;
}

/**
 * Reads a time that has been. One with no date is the last such, and -2h or -1h30m is so long ago.
 * @param {string} text
 */
function pastTime(text) {
  const ago = /^-(?=\d)(?:(\d+)h)?(?:(\d+)m)?(?:(\d+)s)?$/.exec(text.trim());
  if (ago) return new Date(Date.now() - 1000 * ago.slice(1).reduce((seconds, count) => 60 * seconds + Number(count ?? 0), 0));
  const days = [1, 0, -1, -2].map(ahead => new Date(Date.now() + ahead * dayMs).toISOString().slice(0, 10));
  return writtenTime(text, '14:05:30.250, or 2026-05-01 14:05:30', days, times => {
    const at = times.find(at => at.getTime() <= Date.now());
    if (!at) throw new Error('that time is in the future');
    return at;
  });
}

/** @param {Stay} stay */
function moverText({ moved_by: mover, epoch: movedUnder, certificate: c }) {
  const epoch = c && `epoch ${c.epoch} of term ${c.term}, signed by agents ${Object.keys(c.signatures).join(' and ')}`;
  switch (mover) {
    case 'fallback': return 'It fell back there by itself, when its lease ran out.';
    case 'person': return 'A person chose that group at the relay.';
    case 'outside': return 'Its node did not move it: a person, another client or a restart of the relay did.';
    case 'grant':
      if (c && movedUnder && movedUnder !== c.epoch) return `Its leader moved it, under epoch ${movedUnder}, which is not recorded. That group was also named by ${epoch}.`;
      return epoch ? `Its leader moved it, under ${epoch}.` : 'Its leader moved it. The record has no certificate for that.';
    default: return `The record does not say who moved it.${epoch ? ` That group was named by ${epoch}.` : ''}`;
  }
}

/** @type {(relay: string, at: string, stay: Stay) => Child} */
const stayText = (relay, at, stay) => [
  html('p', {}, `At ${clock(at)}, ${relay} was ${stay.doubt ? 'PERHAPS ' : ''}on group ${stay.group}, since ${clock(stay.since)}.`,
    (stay.mode || stay.ordered_mode) && ` Its feeder's mode was ${stay.mode ?? 'normal'}.`,
    stay.ordered_mode && stay.ordered_mode !== stay.mode && ` The order was ${stay.ordered_mode}.`, stay.shortfalls && ` Short of it: ${stay.shortfalls.map(s => s.text).join('; ')}.`,
    stay.held_unknown ? ' Whether it was held is not known.' : stay.held && ' It was held.', !stay.held_unknown && stay.tagged && ' It showed a hot-line tag.'),
  stay.doubt && html('p', { class: 'verdict' }, `In doubt: ${stay.doubt}.`),
  stay.unsigned && html('p', { class: 'verdict' }, 'This part of the record is not signed, so an edit may not show.'),
  html('p', { class: 'note' }, moverText(stay))];

/** @type {(name: string, at: string, text: string) => void} */
function downloadTable(name, at, text) {
  // Without the byte-order mark, Excel takes the text for its own code page.
  const file = URL.createObjectURL(new Blob(['\ufeff', text], { type: 'text/csv' }));
  /** @type {HTMLElement} */(html('a', { href: file, download: `${name}-${at.replaceAll(':', '')}.csv` })).click();
  setTimeout(() => URL.revokeObjectURL(file), orderTimeoutMs);
}

/** @type {(shown: {answer: Child}, look: () => Promise<Child>) => Promise<void>} */
async function showAnswer(shown, look) {
  draw();
  try {
    shown.answer = await look();
  } catch (failure) {
    shown.answer = html('p', { class: 'verdict' }, `No answer: ${/** @type {Error} */(failure).message}`);
  }
  draw();
}

/** @type {(zone: string, at: string) => Promise<Child>} */
async function exportEvents(zone, at) {
  const text = await (await send(['events.csv'], { zone, around: at })).text(), [, ...rows] = text.trim().split('\n');
  const gap = /^([^,]+),,gap,/.exec(rows[0] ?? '')?.[1], span = `within a minute of ${clock(at)}`;
  const missing = gap && `events before ${clock(gap)} may be missing. The record has each relay's group.`;
  if (rows.length === (gap ? 1 : 0)) {
    return html('p', { class: 'verdict' }, missing ? `No events are known ${span}, so nothing is downloaded: ${missing}` : `There are no events ${span}, so nothing is downloaded.`);
  }
  downloadTable(`events-${zone}`, at, text);
  return html('p', {}, `The events ${span} are downloaded, with times in UTC`, missing ? `, but ${missing}` : '.');
}

/** @param {{name: string, relays: {name: string, fuse: boolean}[]}} zone */
function pastPanel(zone) {
  /** @param {SubmitEvent} event */
  const onsubmit = async event => {
    event.preventDefault();
    const form = new FormData(/** @type {HTMLFormElement} */(event.target)), relay = String(form.get('relay'));
    const shown = lookedUp = { zone: zone.name, answer: /** @type {Child} */('Looking…') };
    await showAnswer(shown, async () => {
      const at = pastTime(String(form.get('at'))).toISOString();
      return event.submitter?.id === 'export' ? exportEvents(zone.name, at) : stayText(relay, at, await request(['relays', relay, 'record'], { at, wait: '3s' }));
    });
  };
  const found = new URLSearchParams(location.hash.slice(1)).get('relay');
  return panel(['At a past time', html('span', { class: 'note' }, 'in this browser\'s time zone')], html('form', { id: 'past', class: 'bar', onsubmit },
    html('select', { name: 'relay', 'aria-label': 'Relay', 'data-key': found ?? '' },
      zone.relays.filter(r => !r.fuse).map(r => html('option', { value: r.name, selected: r.name === found && '' }, r.name))),
    html('input', { name: 'at', 'aria-label': 'Time', placeholder: '14:05:30.250', required: '' }),
    html('button', {}, 'Which group?'), html('button', { id: 'export' }, 'Events as CSV')),
  html('div', { id: 'stay', role: 'status' }, lookedUp?.zone === zone.name && lookedUp.answer));
}
