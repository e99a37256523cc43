// A feeder's other modes: each relay's groups on the way there, as curves and as settings.

/** @type {(feeder: Feeder, mode: Mode, relay: number) => ElementName[]} */
const elementsIn = (feeder, mode, relay) => /** @type {ElementName[]} */(Object.keys(elementNames))
  .filter(key => groupOf(feeder.relays[relay], mode.paths[relay].slice(-1)[0])[key]);

/**
 * A relay, and the next towards the head that trips in a mode. An isolated feeder is not fed that way.
 * @type {(feeder: Feeder, mode: Mode, relay: number) => number[]}
 */
function withBackup(feeder, mode, relay) {
  let backup = feeder.relays[relay].parent;
  while (backup >= 0 && elementsIn(feeder, mode, backup).length === 0) backup = feeder.relays[backup].parent;
  return backup < 0 || mode.isolated ? [relay] : [relay, backup];
}

/** @type {(feeder: Feeder, mode: Mode, ends: number[], key: ElementName) => Child} */
function modePlot(feeder, mode, ends, key) {
  // The plot dashes the last of a ladder, which is to be normal's default.
  const relays = ends.map((r, i) => ({
    colour: i ? colours.backup : colours.primary, group: 1, fast: [],
    ladder: mode.paths[r].map(group => groupOf(feeder.relays[r], group)[key]).reverse(),
  }));
  return relays.some(r => r.ladder[0]) && timeCurrent(`${elementNames[key]} current (primary A)`, relays, feeder.shapes, []);
}

/**
 * Draws itself again when another mode or relay is chosen.
 * @param {Feeder} feeder
 * @param {string | null} modeName
 * @param {number | undefined} first the relay to begin with
 * @param {(name: string) => void} chosen
 */
function modeDetail(feeder, modeName, first, chosen) {
  const root = html('div', {}), own = feeder.relays.slice(0, feeder.own);
  /** @type {(mode: Mode, relay: number) => void} */
  const draw = (mode, relay) => {
    const ends = withBackup(feeder, mode, relay), keys = /** @type {ElementName[]} */(Object.keys(elementNames));
    const used = keys.filter(key => own.some((_, r) => elementsIn(feeder, mode, r).includes(key)));
    const rows = own.map((r, i) => {
      const path = mode.paths[i], group = groupOf(r, path[path.length - 1]);
      const settings = used.map(key => elementsIn(feeder, mode, i).length > 0 ? describeElement(r, group[key]) : 'does not trip');
      return html('tr', { class: i === relay ? 'pick chosen' : 'pick', onclick: () => draw(mode, i) },
        [r.name, path.join(' → '), ...settings].map(text => html('td', {}, text)));
    });
    chosen(mode.name);
    refill(root, html('div', {},
      html('h3', {}, 'Other modes'),
      html('div', { class: 'controls' },
        chooser('Mode', feeder.modes.map(m => m.name), feeder.modes.indexOf(mode), i => draw(feeder.modes[i], relay)),
        chooser('Relay', own.map(r => r.name), relay, i => draw(mode, i))),
      legend(ends.map((r, i) => [i ? colours.backup : colours.primary,
        `${own[r].name} in ${mode.name}${elementsIn(feeder, mode, r).length > 0 ? '' : ', where it does not trip'}`])),
      html('div', { class: 'row' }, keys.map(key => modePlot(feeder, mode, ends, key))),
      html('p', { class: 'note' }, 'Bold curves are the mode\'s, faint ones a bridge, and dashed ones normal\'s default.'),
      table(['Relay', 'Groups on the way', ...used.map(key => elementNames[key])], rows)));
  };
  draw(feeder.modes.find(m => m.name === modeName) ?? feeder.modes[0], first !== undefined && first >= 0 && first < feeder.own ? first : 0);
  return root;
}
