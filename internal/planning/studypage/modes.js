// A feeder's other modes: each relay's groups on the way there, as curves and as settings.

/** @type {(feeder: Feeder, mode: Mode, relay: number) => SettingGroup} */
const groupIn = (feeder, mode, relay) => groupOf(feeder.relays[relay], mode.paths[relay].slice(-1)[0]);

/**
 * A relay, and the next towards the head that trips in a mode. An isolated feeder is not fed that way.
 * @type {(feeder: Feeder, mode: Mode, relay: number) => number[]}
 */
function withBackup(feeder, mode, relay) {
  let backup = feeder.relays[relay].parent;
  while (backup >= 0 && !trips(groupIn(feeder, mode, backup))) backup = feeder.relays[backup].parent;
  return backup < 0 || mode.isolated ? [relay] : [relay, backup];
}

/** @type {(feeder: Feeder, mode: Mode, ends: number[], key: ElementName) => Child} */
function modePlot(feeder, mode, ends, key) {
  const relays = ends.map((r, i) => curvesOf(feeder.relays[r], mode.paths[r], mode.paths[r].slice(-1)[0], key, i ? colours.backup : colours.primary));
  return ends.some(r => groupIn(feeder, mode, r)[key]) && timeCurrent(`${elementNames[key]} current (primary A)`, relays, feeder.shapes, []);
}

/**
 * Draws itself again when another mode or relay is chosen.
 * @param {Feeder} feeder
 * @param {string | null} modeName
 * @param {number | undefined} first the relay to begin with
 * @param {(name: string) => void} chosen
 */
function modeDetail(feeder, modeName, first, chosen) {
  const root = html('div', { id: 'modes' }), own = feeder.relays.slice(0, feeder.own + feeder.on_ties.length);
  /** @type {(mode: Mode, relay: number) => void} */
  const draw = (mode, relay) => {
    const ends = withBackup(feeder, mode, relay), columns = settingColumns(own.map((_, r) => groupIn(feeder, mode, r)));
    const rows = own.map((r, i) => html('tr', { class: i === relay ? 'pick chosen' : 'pick', onclick: () => draw(mode, i) },
      [r.name, mode.paths[i].join(' → '), ...columns.cells(r, groupIn(feeder, mode, i))].map(text => html('td', {}, text))));
    chosen(mode.name);
    refill(root, html('div', {},
      html('h3', {}, 'Other modes'),
      html('div', { class: 'controls' },
        chooser('Mode', feeder.modes.map(m => m.name), feeder.modes.indexOf(mode), i => draw(feeder.modes[i], relay)),
        chooser('Relay', own.map(r => r.name), relay, i => draw(mode, i))),
      legend(ends.map((r, i) => [i ? colours.backup : colours.primary,
        `${own[r].name} in ${mode.name}${trips(groupIn(feeder, mode, r)) ? '' : ', where it does not trip'}`])),
      html('div', { class: 'row' }, elementKeys.map(key => modePlot(feeder, mode, ends, key))),
      html('p', { class: 'note' }, 'Bold curves are the mode\'s, dotted ones its fast shots, faint ones a bridge, and dashed ones normal\'s default.'),
      table(['Relay', 'Groups on the way', ...columns.headings], rows)));
  };
  draw(feeder.modes.find(m => m.name === modeName) ?? feeder.modes[0], first !== undefined && first >= 0 && first < feeder.own ? first : 0);
  return root;
}
