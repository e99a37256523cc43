// The lines that are ordered into fast trip, and do not have it.

const unprotectedLink = '#unprotected', listedSections = 400;

/** @param {string | null | undefined} mode */
const isForFire = mode => ['fast-trip', 'fast-trip-head', 'no-reclose'].includes(mode ?? '');
/** @param {number} length */
const km = length => `${length.toLocaleString('en', { minimumFractionDigits: 1, maximumFractionDigits: 1 })} km`;
/** @param {LineSection} section */
const lacking = section => [section.slow && 'may be slow', section.recloses && 'may reclose'].filter(word => word).join(', and ');

const sectionHeadings = ['From relay', 'Length', 'Its faults', 'Opening it cuts off', 'The relay'];

/** @type {(feeder: string, section: LineSection) => Child[]} */
const sectionCells = (feeder, section) => [html('a', { href: linkTo(section.feeder ?? feeder, { relay: section.relay }) }, section.relay), km(section.km),
  chip(section.recloses ? 'alarm' : 'warning', lacking(section)), km(section.beyond_km), section.trouble ?? ''];

/**
 * What the lines that a relay normally feeds lack. Other relays feed them while they are rerouted, so the feeder's worst section then stands for them.
 * @type {(zone: Zone, relay: string, rerouted: boolean) => string | undefined}
 */
function lackAt({ unprotected: lines }, relay, rerouted) {
  const section = lines?.sections.find(s => rerouted ? s.recloses : s.relay === relay) ?? (rerouted ? lines?.sections[0] : undefined);
  return section && `${rerouted ? '' : `${km(section.km)}, `}${lacking(section)}`;
}

/** @param {Zone} zone */
const unprotectedPanel = ({ unprotected: lines }) => lines && panel(`${km(lines.km)} not in fast trip`, html('p', {}, `Because ${lines.why}.`),
  html('div', { class: 'scroll', id: 'unprotected' }, table(sectionHeadings, lines.sections.map(section => sectionCells(lines.zone, section)))));

/** @returns {Record<string, string>} */
const unprotectedChoice = () => choices.get('unprotected') ? { id: choices.get('unprotected') ?? '' } : {};

/** An order that has ended has no lines, which is no failure of the API. */
const readLines = () => request(['unprotected'], { ...glance, ...unprotectedChoice() })
  .catch(failure => failure instanceof Refusal && failure.code === 'not_found' ? failure : Promise.reject(failure));

/** @param {Refusal} refusal */
const noLinesView = refusal => html('div', { class: 'spaced' }, panel('Lines not in fast trip',
  html('p', { id: 'lines', class: 'verdict' }, `Nothing is listed, since ${refusal.message}.`), html('a', { href: unprotectedLink }, 'Lines of all orders')));

/** @type {{answer: Child}} */
const linesExport = { answer: undefined };

/** @param {UnprotectedLines} all */
function unprotectedView({ ordered, unknown, no_fast_trip: without = [], bypassed = [], km: length, zones }) {
  const { id } = unprotectedChoice();
  const download = () => showAnswer(linesExport, async () => {
    downloadTable('unprotected', new Date().toISOString(), await (await send(['unprotected.csv'], { ...look, ...unprotectedChoice() })).text());
    return undefined;
  });
  const count = zones.reduce((sum, z) => sum + z.sections.length, 0);
  let room = listedSections;
  const rows = zones.filter(z => (room -= z.sections.length) + z.sections.length > 0).map(z => [
    html('tr', { class: 'feeder', 'data-key': z.zone }, html('td', { colspan: sectionHeadings.length }, html('a', { href: linkTo(z.zone) }, z.zone), `: ${km(z.km)}, because ${z.why}.`)),
    z.sections.map(section => row(sectionCells(z.zone, section), false))]);
  return html('div', { class: 'spaced' }, panel([`Lines not in fast trip${id ? `, of the order ${id}` : ''}`, html('span', { class: 'actions' }, html('button', { onclick: download }, 'Lines as CSV'))],
    html('div', {}, linesExport.answer),
    html('div', {}, unknown.length > 0 && html('p', { class: 'verdict' }, `No leader answers, or the log was lost, in ${feeders(unknown.length)} that may be under an order too: ${shorten(unknown.join(', '), 200)}`)),
    html('div', {}, without.length > 0 && html('p', { class: 'verdict' }, `There is fire risk and no fast trip in ${feeders(without.length)}, which an order with no id leaves out: ${shorten(without.join(', '), 200)}`)),
    html('p', { id: 'lines', class: `verdict ${zones.length + unknown.length + without.length + bypassed.length === 0}` }, ordered === 0 ? 'No feeder that is heard is ordered into fast trip.'
      : zones.length === 0 ? `Every line of the ${feeders(ordered)} ordered is ${bypassed.length > 0 ? 'covered by a relay that is ' : ''}in fast trip.` : `${km(length)} on ${number(zones.length)} of the ${feeders(ordered)} ordered.`),
    html('div', { id: 'bypassed' }, bypassed.length > 0 && html('p', { class: 'verdict' },
      `Bypassed: ${shorten(bypassed.join(', '), 200)}. The lines of each are left to the next relay towards the source, with no proven clearing time.`)),
    zones.length > 0 && html('table', { id: 'unprotected' }, html('tr', {}, sectionHeadings.map(text => html('th', {}, text))), rows),
    room < 0 && html('p', { class: 'note' }, `These are the feeders with the most such line. The CSV has all ${number(count)} sections.`)));
}
