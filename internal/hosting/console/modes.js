// Modes: the preview of an order, and a change as it goes.

/**
 * Lists moves wave by wave.
 * @param {ModeMove[]} moves
 * @param {Change} [change]
 */
function waveList(moves, change) {
  const awaited = new Set(change?.waits_for.map(w => w.name));
  return html('table', { class: 'waves' }, [...new Set(moves.map(m => m.wave))].map(wave => html('tr', {},
    html('td', {}, `Wave ${wave}`),
    html('td', {}, moves.filter(m => m.wave === wave).map(m =>
      chip(m.made ? 'good' : change?.stalled && awaited.has(m.relay) ? 'alarm' : '', `${m.made ? '✓ ' : ''}${m.relay} ${m.from}→${m.to}`))))));
}

/** @param {Shortfall} shortfall */
const shortfallChip = ({ code, text, remedy }) => chip(code === 'recloses' ? 'warning' : 'alarm', remedy ? `${text} (remedy: ${remedy})` : text);

/** @param {ZonePreview} zone */
const previewNotes = zone => [zone.obstacles.map(text => chip('alarm', text)), zone.shortfalls?.map(shortfallChip),
  zone.hold_list.map(h => chip('note', `${h.relay ?? h.site ?? 'feeder'} held by ${holder(h)}`))];

/** @param {ZonePreview[]} zones */
function previewTotal(zones) {
  const givesUp = [...new Set(zones.flatMap(z => z.gives_up))], relays = zones.reduce((sum, z) => sum + z.relays, 0);
  if (zones.length === 0) return 'No feeder that can take it is ticked.';
  return (relays === 0 ? 'No relay moves.' : `${number(relays)} relays move, in at most ${Math.max(...zones.map(z => z.waves))} waves.`) +
    (givesUp.length > 0 ? ` It gives up: ${givesUp.join(', ')}.` : '');
}

const listHint = 'Paste a name on each line, or a table with a column headed feeder, circuit or zone';

/** @type {(text: string) => Promise<string[]>} */
const pastedNames = async text => (await request(['list'], {}, 'POST', { text })).zones;

/**
 * Buttons that tick all of some boxes, none, or those of a pasted list.
 * @type {(boxes: HTMLInputElement[], changed: () => void) => Child}
 */
function tickers(boxes, changed) {
  const list = /** @type {HTMLTextAreaElement} */(html('textarea', { rows: 1, 'aria-label': 'A list of feeders', placeholder: listHint })), said = html('div', { id: 'pasted', role: 'status' });
  /** @type {(names: string[], problem?: string | false) => void} */
  const tickOnly = (names, problem) => {
    for (const box of boxes) box.checked = names.includes(box.value);
    refill(said, problem && html('p', { class: 'verdict' }, problem));
    changed();
  };
  const all = boxes.map(box => box.value);
  // The ticks follow the text at once, so that a list can never be pasted and then passed over.
  list.oninput = async () => {
    const text = list.value;
    tickOnly([]);
    const names = await pastedNames(text).catch((/** @type {Error} */ failure) => failure);
    if (text !== list.value) return;
    if (names instanceof Error) return tickOnly([], names.message);
    const strangers = names.filter(name => !all.includes(name));
    tickOnly(names, strangers.length > 0 && `Not among the feeders below, so NOT ordered: ${strangers.join(', ')}`);
  };
  return [html('div', { class: 'bar' }, html('button', { type: 'button', onclick: () => tickOnly(all) }, 'Tick all'), html('button', { type: 'button', onclick: () => tickOnly([]) }, 'Tick none'), list), said];
}

/**
 * Lists the feeders of an order, each with a tick, under a total that follows the ticks. Those with something in their way come first.
 * @param {ZonePreview[]} zones
 * @param {string[]} leftOut the feeders that cannot take it
 * @param {string[]} reasons theirs, each of which starts with its feeder's name
 */
function previewTable(zones, leftOut, reasons) {
  const boxes = new Map([...leftOut, ...zones.map(z => z.zone)].map(name =>
    [name, /** @type {HTMLInputElement} */(html('input', { type: 'checkbox', name: 'zone', value: name, checked: '' }))]));
  /** @param {string} name */
  const tick = name => html('label', {}, boxes.get(name), name);
  /** @param {ZonePreview} z */
  const troubles = z => z.obstacles.length + (z.shortfalls?.length ?? 0);
  /** @param {string} name */
  const reasonOf = name => reasons.find(text => [': ', ' has no ', ' goes into '].some(next => text.startsWith(name + next))) ?? 'the plan has no such feeder with that mode';
  const total = html('p', { id: 'total', role: 'status' }, previewTotal(zones));
  const oninput = () => total.textContent = previewTotal(zones.filter(z => boxes.get(z.zone)?.checked));
  return html('div', { oninput }, total, tickers([...boxes.values()], oninput), table(['Feeder', 'Now', 'Relays', 'Waves', ''], [
    ...leftOut.map(name => [tick(name), '', '', '', chip('alarm', `Left out: ${reasonOf(name)}`)]),
    ...zones.toSorted((a, b) => troubles(b) - troubles(a)).map(z => [tick(z.zone), z.now ?? 'not known', z.relays, z.waves, previewNotes(z)])]));
}

const namedInOutcome = 12;

/** @type {(answer: Ordering) => [Outcome['state'], string]} */
const modeOrdered = answer => [answer.zones.some(z => z.why) ? 'partly' : 'done', answer.message];

/**
 * Previews an order for some feeders, and gives it to those that stay ticked.
 * @param {string} mode
 * @param {string[]} names
 */
async function orderMode(mode, names) {
  const one = names.length === 1, what = `Order ${mode} for ${one ? names[0] : 'the feeders that are ticked'}`, wanted = new Set(names);
  /** @type {Preview} */
  let preview;
  try {
    preview = await request(one ? ['zones', names[0], 'mode'] : ['mode'], { mode, ...look });
  } catch (failure) {
    setOutcomes([...outcomes, newOutcome(what, { state: 'failed', verdict: 'NOT GIVEN', text: `there is no preview (${/** @type {Error} */(failure).message})` })]);
    return;
  }
  const zones = preview.zones.filter(z => wanted.has(z.zone)), taking = new Set(zones.map(z => z.zone));
  const form = await confirmOrder(what, one ? [html('p', {}, previewTotal(zones)), previewNotes(zones[0]), waveList(zones[0].moves ?? [])]
    : previewTable(zones, names.filter(name => !taking.has(name)), preview.unproven));
  const ticked = one ? names : form?.getAll('zone').map(String) ?? [];
  if (!form || ticked.length === 0) return;
  order(`Order ${mode} for ${ticked.length <= namedInOutcome ? ticked.join(', ') : `${number(ticked.length)} feeders`}`,
    modeOrdered, modeFacts(mode, ticked), ['mode'], { ...signed(form), wait: orderWait }, 'PUT', { mode, zones: ticked });
}

/**
 * An order for a day of fire risk is for every feeder with such risk, so that it names those that cannot take it.
 * @type {(zone: Summary, mode: string) => boolean | undefined}
 */
const concerns = (zone, mode) => zone.modes?.includes(mode) ||
  ['fast-trip', 'fast-trip-head'].includes(mode) && (zone.no_fast_trip !== undefined || zone.modes?.includes('fast-trip'));

/**
 * A button for each mode that any of some feeders has.
 * @param {Summary[]} zones
 */
function modeButtons(zones) {
  return [...new Set(zones.flatMap(z => z.modes ?? []))].map(mode =>
    orderButton(`${mode}…`, `Order ${mode}`, () => orderMode(mode, zones.filter(z => concerns(z, mode) && isOwn(z.name)).map(z => z.name))));
}

/** @param {Summary} zone */
const modeText = zone => plannedModeText(zone) + (zone.abnormal ? ' (abnormal)' : '');

/** @param {Summary} zone */
function plannedModeText({ mode, ordered_mode: ordered, change, pending }) {
  // A switch's mode has its name, and only says that this feeder's relays are ready for it.
  const awaited = !change && pending?.find(p => !p.withdrawn && [p.name, `${p.name}+fast-trip`].includes(mode ?? ''));
  if (awaited) return `ready for ${mode}, NOT in force yet`;
  if (!change && mode && ordered && ordered !== 'normal' && mode !== ordered) return `${mode}, NOT ${ordered}`;
  if (!change) return mode ?? 'mode not known';
  if (change.step === 'reading') return 'mode not known: reading its relays';
  return `${change.stalled ? 'STALLED' : 'changing'} to ${change.to}: ${change.step === 'moving' ? `wave ${change.wave || change.waves} of ${change.waves}` : 'preparing'}`;
}

/**
 * Says that a feeder whose change to a mode for fire is held up does not have that mode, though it may have stopped reclosing.
 * @param {Change | undefined} change
 */
function heldUpText(change) {
  if (!change?.reclosing) return undefined;
  const troubled = change.waits_for.filter(w => w.why).map(w => `${w.name} ${w.why}`);
  return `NOT in ${change.to}${troubled.length > 0 ? `, since ${troubled.join(', and ')}` : ''}. ` +
    (change.reclosing.length > 0 ? `${change.reclosing.join(', ')} may still reclose.` : 'It has only stopped reclosing.');
}

/** @param {Summary[]} zones */
function modeCounts(zones) {
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const z of zones) {
    const key = z.state !== 'live' || z.mode === null ? 'not known' : z.change ? `${z.change.stalled ? 'stalled' : 'changing'} to ${z.change.to}` : z.shortfalls || modeText(z) !== z.mode ? modeText(z) : `in ${z.mode}`;
    counts.set(key, (counts.get(key) ?? 0) + 1);
  }
  return counts;
}

/**
 * How many of the feeders on show are in each mode.
 * @param {Summary[]} zones
 */
function modeSummary(zones) {
  if (!zones.some(z => z.modes || z.mode !== 'normal' && z.mode !== null)) return undefined;
  const heldUp = zones.filter(z => z.state === 'live' && z.change?.reclosing).sort((a, b) => Number(b.change?.reclosing?.length) - Number(a.change?.reclosing?.length));
  return panel(['Modes', html('span', { class: 'note' }, 'an order is for the feeders on show, after a preview')],
    html('div', { id: 'modes', class: 'bar' }, html('span', {}, [...modeCounts(zones)].sort().map(([key, count]) =>
      chip(key.startsWith('stalled') || key.includes(', NOT ') ? 'alarm' : key === 'not known' ? 'warning' : key === 'in normal' ? '' : 'note', `${number(count)} ${key}`))),
    html('span', { class: 'actions' }, zones.some(z => isForFire(z.ordered_mode)) && html('a', { href: unprotectedLink }, 'Lines not in fast trip'), modeButtons(zones), now.utility?.access === 'operate' && html('a', { href: ordersLink }, 'Give a standing order'))),
    html('div', { id: 'held-up' }, heldUp.slice(0, listedNotices).map(z =>
      html('p', { 'data-key': z.name }, html('a', { href: linkTo(z.name) }, z.name), ` is ${heldUpText(z.change)}`)),
    heldUp.length > listedNotices && html('p', {}, html('a', { href: unprotectedLink }, `${number(heldUp.length - listedNotices)} more are held up`))));
}

/** @param {Zone} zone */
function modePanel(zone) {
  const { change, mode_orders: orders = [] } = zone;
  const ordered = orders.map(o => `${holder(o)}${sinceText(o) && ` at ${sinceText(o)}`}${o.reason && `: ${o.reason}`}`).join('; and again by ');
  return (zone.modes || zone.mode !== 'normal' || change || zone.pending) && panel(['Mode', ordered && html('span', { class: 'note' }, `last ordered by ${ordered}`)],
  html('div', { id: 'modes', class: 'bar' }, chip(change?.stalled || zone.shortfalls ? 'alarm' : 'note', modeText(zone)), html('span', { class: 'actions' }, modeButtons([zone]))),
  zone.shortfalls?.map(s => html('p', {}, shortfallChip(s))),
  zone.pending?.map(p => p.waits_for.map(w => html('p', { class: 'pending' }, `${p.name} waits for `,
    html('a', { href: linkTo(w.zone, w.name === w.zone ? {} : { relay: w.name }) }, w.name), `, which ${w.why}${w.remedy ? `: ${w.remedy}` : ''}.`))),
  change && [change.waits_for.filter(w => w.why).map(w => html('p', {}, `It waits for ${w.name}, which ${w.why}: ${w.remedy}. `,
    w.may_bypass && declareOutButton(zone.name, w.name))),
    change.reclosing && html('p', { class: 'verdict' }, `It is ${heldUpText(change)}`),
    change.stalled && html('p', { class: 'note' }, 'The feeder stays coordinated meanwhile. ', zone.orders?.some(o => o.state !== 'scheduled')
      ? 'It is taken back only once no standing order asks for this.' : 'An order for the mode that it came from takes it back.'),
    waveList(zone.moves, change)]);
}
