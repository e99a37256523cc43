// The report of a run.

const listedMarks = 200, violationsOnPage = 20;

/**
 * @param {ReportIndex} index
 * @param {number} number
 * @param {number[]} span
 */
async function showZone(index, number, span) {
  /** @type {ReportZone} */
  const zone = await load(`zone${number}`);
  const marks = zone.marks ?? [];
  const tracks = zone.relays.map(track => ({ moves: [], ...track }));
  // The controls are made once, so that a field keeps the focus when the view is drawn again.
  const [fromField, toField] = [0, 1].map(end => /** @type {HTMLInputElement} */ (
    html('input', { type: 'number', step: 'any', onchange: event => draw(...span.map((at, i) => i === end ? Number(event.target.value) : at)) })));
  const draw = (from = 0, to = zone.until) => {
    if (!(to > from)) [from, to] = [0, Math.max(zone.until, 1)];
    span = [from, to];
    choices.set({ feeder: zone.zone, from: `${from}`, to: `${to}` });
    const readout = html('p', { class: 'note' }, 'Drag to zoom in. Point at a bar or a mark to read it.');
    [fromField.value, toField.value] = [from, to].map(at => `${Number(at.toFixed(4))}`);
    const seen = marks.filter(m => m.to >= from && m.from <= to);
    show('timeline-view',
      zone.until < index.duration - 0.1 && html('p', {}, `This feeder's timeline was too long to keep, and stops at ${zone.until.toFixed(1)} s. The history has the rest.`),
      legend([...roleColours(tracks)].map(([role, colour]) => [colour, role])),
      readout,
      html('div', { style: 'overflow-x:auto' }, timeline(tracks, marks, from, Math.min(to, zone.until), draw, text => { readout.textContent = text; })),
      seen.length > 0 && html('div', { class: 'scroll', style: 'max-height:300px' },
        table(['From (s)', 'To (s)', 'Kind', 'Relay', 'What'], seen.slice(0, listedMarks).map(m => html('tr',
          { class: 'pick', onclick: () => draw(Math.max(0, m.from - 0.5), m.to + 0.5) },
          [m.from.toFixed(3), m.to.toFixed(3), m.kind, tracks[m.relay]?.name ?? '', m.text].map(text => html('td', {}, text)))))),
      seen.length > listedMarks && html('p', { class: 'note' }, `Zoom in to list the other ${seen.length - listedMarks}.`));
  };
  show('timeline',
    html('div', { class: 'controls' }, chooser('Feeder', index.zones ?? [], number, other => showZone(index, other, span)),
      html('label', {}, 'From (s)', fromField), html('label', {}, 'To (s)', toField), html('button', { onclick: () => draw() }, 'Whole run')),
    html('div', { id: 'timeline-view' }));
  draw(...span);
}

/**
 * A button that takes the timeline to a violation.
 * @param {ReportIndex} index
 * @param {Violation} v
 * @param {string} label
 */
function locate(index, v, label) {
  return index.zones?.includes(v.zone) && html('button', {
    onclick: () => showZone(index, index.zones?.indexOf(v.zone) ?? 0, [Math.max(0, v.at_s - 0.5), v.at_s + (v.for_s ?? 0) + 0.5]).then(() => slot('timeline').scrollIntoView()),
  }, label);
}

/**
 * Lists a page of the violations of one promise and feeder, or of all.
 * @param {ReportIndex} index
 * @param {Violation[]} all
 */
function showViolations(index, all, promise = '', zone = '', page = 0) {
  const chosen = all.filter(v => (!promise || v.promise === promise) && (!zone || v.zone === zone));
  const pages = Math.max(1, Math.ceil(chosen.length / violationsOnPage)), first = page * violationsOnPage;
  /** @type {(name: string, key: 'promise' | 'zone', now: string, choose: (value: string) => void) => Element} */
  const filter = (name, key, now, choose) => {
    const values = [...new Set(all.map(v => v[key]))].sort((a, b) => a.localeCompare(b, 'en', { numeric: true }));
    return chooser(name, ['all', ...values], values.indexOf(now) + 1, i => choose(values[i - 1] ?? ''));
  };
  /** @param {number} other */
  const turn = other => showViolations(index, all, promise, zone, Math.min(pages - 1, Math.max(0, Math.floor(other) || 0)));
  show('violations',
    html('p', {}, filter('Promise', 'promise', promise, other => showViolations(index, all, other, zone)),
      filter('Feeder', 'zone', zone, other => showViolations(index, all, promise, other)),
      html('button', { onclick: () => turn(page - 1) }, 'Earlier'), html('button', { onclick: () => turn(page + 1) }, 'Later'),
      html('label', {}, 'Page', html('input', { type: 'number', min: 1, max: pages, value: page + 1, onchange: event => turn(Number(event.target.value) - 1) })),
      `of ${pages}: ${Math.min(first + 1, chosen.length)} to ${Math.min(first + violationsOnPage, chosen.length)} of ${chosen.length}`),
    table(['Promise', 'Time (s)', 'For (s)', 'Feeder', 'What happened', ''],
      chosen.slice(first, first + violationsOnPage).map(v => [v.promise, v.at_s.toFixed(3), v.for_s?.toFixed(3) ?? '', v.zone, v.what, locate(index, v, 'Show')])));
}

window.onhashchange = () => location.reload();

load('index').then((/** @type {ReportIndex} */ index) => {
  const paints = [colours.primary, colours.backup, colours.good, '#7b3fb0'];
  const series = (index.series ?? []).map((s, i) => ({ ...s, colour: paints[i] }));
  if (series.length > 0) show('settle', tailPlot(series, 500), legend(series.map(s => [s.colour, `until ${s.name}`])));
  if (index.violations) showViolations(index, index.violations);
  const { worst } = index;
  if (worst) show('worst', html('p', {}, `The worst violation was of ${worst.promise}, at ${worst.at_s.toFixed(3)} s in ${worst.zone}: ${worst.what}. `, locate(index, worst, 'Show it on the timeline')));
  if (!index.zones) return;
  const number = Math.max(0, index.zones.indexOf(choices.get('feeder') ?? index.first));
  return showZone(index, number, choices.get('to') ? [Number(choices.get('from')), Number(choices.get('to'))] : []);
});
