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

/** @param {ZonePreview} zone */
const previewNotes = zone => [zone.obstacles.map(text => chip('alarm', text)), zone.hold_list.map(h => chip('note', `${h.relay ?? h.site ?? 'feeder'} held by ${holder(h)}`))];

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
  const zones = preview.zones.filter(z => wanted.has(z.zone)), givesUp = [...new Set(zones.flatMap(z => z.gives_up))];
  const form = await confirmOrder(what, [
    html('p', {}, `${number(zones.reduce((sum, z) => sum + z.relays, 0))} relays move, in at most ${Math.max(...zones.map(z => z.waves))} waves.`,
      givesUp.length > 0 && ` It gives up: ${givesUp.join(', ')}.`),
    one ? [previewNotes(zones[0]), waveList(zones[0].moves ?? [])]
      // Those with something in their way come first.
      : table(['Feeder', 'Now', 'Relays', 'Waves', ''], zones.toSorted((a, b) => b.obstacles.length - a.obstacles.length).map(z => [
        html('label', {}, html('input', { type: 'checkbox', name: 'zone', value: z.zone, checked: '' }), z.zone), z.now ?? 'not known', z.relays, z.waves, previewNotes(z)])),
    preview.unproven.map(text => html('p', { class: 'note' }, `Left out: ${text}`))]);
  const ticked = one ? names : form?.getAll('zone').map(String) ?? [];
  if (!form || ticked.length === 0) return;
  order(`Order ${mode} for ${ticked.length === 1 ? ticked[0] : `${number(ticked.length)} feeders`}`,
    (/** @type {Ordering} */ answer) => [answer.zones.some(z => z.why) ? 'partly' : 'done', answer.message], modeFacts(mode, ticked), ['mode'], { ...signed(form), wait: orderWait }, 'PUT', { mode, zones: ticked });
}

/**
 * A button for each mode that any of some feeders has.
 * @param {Summary[]} zones
 */
function modeButtons(zones) {
  return [...new Set(zones.flatMap(z => z.modes ?? []))].map(mode =>
    orderButton(`${mode}…`, `Order ${mode}`, () => orderMode(mode, zones.filter(z => z.modes?.includes(mode)).map(z => z.name))));
}

/** @param {Summary} zone */
function modeText({ mode, change }) {
  if (!change) return mode ?? 'mode not known';
  if (change.step === 'reading') return 'mode not known: reading its relays';
  return `${change.stalled ? 'STALLED' : 'changing'} to ${change.to}: ${change.step === 'moving' ? `wave ${change.wave || change.waves} of ${change.waves}` : 'preparing'}`;
}

/**
 * How many of the feeders on show are in each mode.
 * @param {Summary[]} zones
 */
function modeSummary(zones) {
  if (!zones.some(z => z.modes || z.mode !== 'normal' && z.mode !== null)) return undefined;
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const z of zones) {
    const key = z.state !== 'live' || z.mode === null ? 'not known' : z.change ? `${z.change.stalled ? 'stalled' : 'changing'} to ${z.change.to}` : `in ${z.mode}`;
    counts.set(key, (counts.get(key) ?? 0) + 1);
  }
  return panel(['Modes', html('span', { class: 'note' }, 'an order is for the feeders on show, after a preview')],
    html('div', { id: 'modes', class: 'bar' }, html('span', {}, [...counts].sort().map(([key, count]) =>
      chip(key.startsWith('stalled') ? 'alarm' : key === 'not known' ? 'warning' : key === 'in normal' ? '' : 'note', `${number(count)} ${key}`))),
    html('span', { class: 'actions' }, modeButtons(zones))));
}

/** @param {Zone} zone */
function modePanel(zone) {
  const { change, mode_order: last } = zone;
  return (zone.modes || zone.mode !== 'normal' || change) && panel(['Mode', last && html('span', { class: 'note' },
    `last ordered by ${holder(last)}${last.at ? ` at ${clock(last.at).slice(0, -4)}` : ''}${last.reason && `: ${last.reason}`}`)],
  html('div', { id: 'modes', class: 'bar' }, chip(change?.stalled ? 'alarm' : 'note', modeText(zone)), html('span', { class: 'actions' }, modeButtons([zone]))),
  change && [change.waits_for.filter(w => w.why).map(w => html('p', {}, `It waits for ${w.name}, which ${w.why}: ${w.remedy}. `,
    w.may_bypass && declareOutButton(zone.name, w.name))),
    change.stalled && html('p', { class: 'note' }, 'The feeder stays coordinated meanwhile. An order for the mode that it came from takes it back.'),
    waveList(zone.moves, change)]);
}
