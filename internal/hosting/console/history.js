// A feeder's history: what was ordered and by whom, what it had, and where the record is in doubt.

/** @typedef {{id?: string, given: {by?: string, reason?: string}, cancelled?: {by?: string}}} PastOrder */
/** @typedef {{from: string, to: string, ordered: string, achieved: string, orders?: PastOrder[], exceptions?: Shortfall[], doubt?: string}} Period */

/** @type {{zone: string, answer: Child} | undefined} */
let shownHistory;

const mostPeriods = 500, historyPatienceMs = 60000, recordLagMs = 10000;

/**
 * A date alone stands for the start of that day.
 * @param {string} text
 */
const withTime = text => /^\d{4}-\d\d-\d\d$/.test(text) ? `${text} 00:00` : text;

/**
 * Reads the ends of a span. It includes the whole of a last day that is given with no time. One that has yet to end is cut short by the API.
 * @param {string} fromText
 * @param {string} toText
 * @returns {Record<string, string>}
 */
function historySpan(fromText, toText) {
  const from = (fromText ? pastTime(withTime(fromText)) : new Date(Date.now() - dayMs)).toISOString(), start = Date.parse(from);
  if (!toText || toText === 'now') return { from };
  if (toText.startsWith('-')) return { from, to: pastTime(toText).toISOString() };
  // A time with no date is the first such after the start or, if no start was given, the nearest.
  const after = fromText ? start : Date.now() - dayMs / 2, days = [-1, 0, 1, 2].map(ahead => new Date(after + ahead * dayMs).toISOString().slice(0, 10));
  const to = writtenTime(withTime(toText), '14:05, or 2026-05-01 14:05', days, times => times.find(at => at.getTime() > after) ?? times[0]);
  if (withTime(toText) !== toText) to.setDate(to.getDate() + 1);
  return { from, to: to.toISOString() };
}

/** @param {number} seconds */
function lengthText(seconds) {
  const whole = Math.round(seconds), parts = { h: Math.floor(whole / 3600), min: Math.floor(whole / 60) % 60, s: whole % 60 };
  return seconds < 10 ? `${seconds} s` : Object.entries(parts).filter(([, count]) => count > 0).map(([unit, count]) => `${count} ${unit}`).join(' ');
}

/** @param {PastOrder} order */
const pastOrderText = ({ id, given, cancelled }) =>
  `${id ?? 'an order'}${given.by ? ` by ${given.by}` : ''}${given.reason ? ` (${given.reason})` : ''}${cancelled ? `, later cancelled${cancelled.by ? ` by ${cancelled.by}` : ''}` : ''}`;

/** @param {Period} p */
function periodRow(p) {
  const seconds = (Date.parse(p.to) - Date.parse(p.from)) / 1000;
  const remarks = [...(p.exceptions ?? []).map(e => e.text), ...p.doubt ? [`In doubt: ${p.doubt}`] : []];
  const cells = [clock(p.from), lengthText(seconds),
    [p.ordered, p.orders?.map(order => html('div', { class: 'note' }, pastOrderText(order)))],
    [p.achieved, remarks.map(text => html('div', { class: 'note' }, text))]];
  return html('tr', { class: (remarks.length > 0 || p.achieved !== p.ordered) && 'lost' }, cells.map(cell => html('td', {}, cell)));
}

/** @param {Record<string, string>} query */
async function periodTable(query) {
  /** @type {{feeders: {periods: Period[], unread?: string[]}[], to: string}} */
  const { feeders: named, to } = await request(['history'], query, 'GET', undefined, historyPatienceMs);
  return named.map((feeder, i) => [i > 0 && html('p', {}, 'A feeder of this name that has been removed:'), feederPeriods(feeder, to)]);
}

/** @type {(feeder: {periods: Period[], unread?: string[]}, to: string) => Child} */
function feederPeriods({ periods: all, unread }, to) {
  /** @param {(period: Period) => boolean} fits */
  const total = fits => lengthText(all.filter(fits).reduce((ms, p) => ms + Date.parse(p.to) - Date.parse(p.from), 0) / 1000);
  // The record is always a moment behind, which is no news.
  const periods = all.slice(0, all.findLastIndex(p => p.achieved !== 'unknown' || Date.parse(p.from) < Date.now() - recordLagMs) + 1);
  return [html('p', {}, `In fast trip for ${total(p => ['fast-trip', 'fast-trip-head'].includes(p.achieved))}, and not known for ${total(p => p.achieved === 'unknown')}.`),
  html('p', { class: 'note' }, `Until ${clock(periods.at(-1)?.to ?? to)}, newest first.`,
    periods.length > mostPeriods && ` These are the last ${mostPeriods} of ${number(periods.length)} periods. The CSV has them all.`,
    unread && ` The records of ${unread.join(' and ')} could not be read.`),
  html('div', { class: 'events' }, table(['From', 'For', 'Ordered', 'Achieved'], periods.slice(-mostPeriods).reverse().map(periodRow)))];
}

/** @param {Record<string, string>} query */
async function exportHistory(query) {
  const answer = await send(['history.csv'], query, 'GET', undefined, historyPatienceMs);
  downloadTable(`history-${query.zone}`, query.from, await answer.text());
  return html('p', {}, 'The history is downloaded, with times in UTC.');
}

/** @param {string} zone */
function historyPanel(zone) {
  /** @param {SubmitEvent} event */
  const onsubmit = async event => {
    event.preventDefault();
    const [from, to] = [...new FormData(/** @type {HTMLFormElement} */(event.target)).values()].map(text => String(text).trim());
    const shown = shownHistory = { zone, answer: /** @type {Child} */('Looking…') };
    await showAnswer(shown, () => {
      const query = { zone, ...historySpan(from, to) };
      return event.submitter?.id === 'export-history' ? exportHistory(query) : periodTable(query);
    });
  };
  return panel(['History', html('span', { class: 'note' }, 'give a time, such as 2026-05-01 06:00 or -2h, or dates, which include both days')], html('form', { id: 'history', class: 'bar', onsubmit },
    html('input', { name: 'from', 'aria-label': 'History from', placeholder: 'from a day ago' }), html('input', { name: 'to', 'aria-label': 'History to', placeholder: 'to now' }),
    html('button', {}, 'Show history'), html('button', { id: 'export-history' }, 'History as CSV')),
  html('div', { id: 'periods', role: 'status' }, shownHistory?.zone === zone && shownHistory.answer));
}
