// A feeder in a mode: the relays that trip in it, what it achieves, and each relay's groups on the way there.

/**
 * The states in which a mode can be. One that is ordered needs the normal topology.
 * @type {(feeder: Feeder, mode: Mode | undefined) => State[]}
 */
const statesOf = (feeder, mode) => feeder.states.filter(state => mode?.switched ? state.mode === mode.name : !state.mode && (!mode || state.closed < 0));

/** @type {(group: SettingGroup, reversed: boolean | undefined) => boolean} */
const tripsThatWay = (group, reversed) => Boolean(reversed && !group.fuse ? group.reverse_phase ?? group.reverse_ground : group.phase ?? group.ground);

/**
 * Restates a section's faults for the first two relays on their path that trip on some groups.
 * @type {(feeder: Feeder, mode: Mode | undefined, solved: PairCase, groups: number[]) => PairCase}
 */
function byTripping(feeder, mode, solved, groups) {
  const path = solved.faults.at(0)?.path;
  if (!path) return solved;
  const tripping = path.flatMap((p, i) => tripsThatWay(groupOf(feeder.relays[p.relay], groups[p.relay]), p.reversed) ? [i] : []).slice(0, 2);
  /** @type {(p: Passed | undefined, edge: 'slowest' | 'fastest') => Seen} */
  const seen = (p, edge) => p ? [p.amps, p[edge][groups[p.relay] - 1]] : [0, null];
  const [primary, backup] = tripping, ends = tripping.map(i => path[i].relay);
  const givenUp = mode?.beats_fuses && ends.length === 2 && feeder.relays[ends[0]].is_fuse && !feeder.relays[ends[1]].is_fuse;
  return {
    ...solved, ends, reversed: tripping.map(i => path[i].reversed ?? false), given_up: givenUp,
    resting: path.slice(0, backup).filter((_, i) => i !== primary).map(p => p.relay),
    faults: solved.faults.map(f => ({
      ...f, primary: seen(f.path[primary], 'slowest'), backup: seen(f.path[backup], 'fastest'),
      wait_s: feeder.relays[ends[1]]?.is_fuse ? undefined : feeder.relays[ends[0]]?.band?.wait_s,
      needed_s: givenUp ? -Infinity : f.path[primary]?.needed_s?.[backup - primary - 1] ?? 0,
    })),
  };
}

/**
 * A state with a mode's groups, and the pairs that those make.
 * @type {(feeder: Feeder, mode: Mode | undefined, state: State) => State}
 */
function inMode(feeder, mode, state) {
  if (!mode) return state;
  const groups = state.groups.map((group, r) => mode.paths[r]?.at(-1) ?? group);
  return { ...state, groups, cases: state.cases.filter(c => c.faults.length > 0).map(c => byTripping(feeder, mode, c, groups)) };
}

/**
 * @param {Feeder} feeder
 * @param {Mode | undefined} mode
 * @param {(mode: Mode | undefined) => void} choose
 */
function achievedTable(feeder, mode, choose) {
  const [headings, ...rows] = feeder.achieved, modes = [undefined, ...feeder.modes], lack = feeder.no_fast_trip;
  return html('div', { id: 'achieved' },
    table(headings, rows.map((row, i) => html('tr', { class: modes[i] === mode ? 'pick chosen' : 'pick', onclick: () => choose(modes[i]) }, row.map(text => html('td', {}, text))))),
    lack && html('p', { class: 'verdict' }, `This feeder has no fast trip: ${lack.cause}. Remedy: ${lack.remedy}.`));
}

/**
 * A relay and, if it is a primary in the state, its backup.
 * @type {(feeder: Feeder, state: State, relay: number) => PairCase}
 */
const withBackup = (feeder, state, relay) =>
  state.cases.find(c => c.relay === relay && endsOf(feeder, c)[0] === relay) ?? { relay, pair: -1, ends: [relay], reversed: [], faults: [] };

/**
 * A backup's element is the one that looks the same way along the fault's path.
 * @type {(feeder: Feeder, mode: Mode, state: State, shown: PairCase, key: ElementName) => Child}
 */
function modePlot(feeder, mode, state, shown, key) {
  const [own, backup] = endsOf(feeder, shown), ground = key.endsWith('ground');
  if (!mode.paths[own].some(group => groupOf(feeder.relays[own], group)[key])) return undefined;
  /** @type {(r: number, element: ElementName, colour: string) => Curves} */
  const curves = (r, element, colour) => curvesOf(feeder.relays[r], mode.paths[r] ?? [state.groups[r]], state.groups[r], element, colour);
  const relays = [curves(own, key, colours.primary)];
  if (backup !== undefined && key === elementFor(feeder.relays[own], shown.reversed[0], ground)) {
    relays.push(curves(backup, elementFor(feeder.relays[backup], shown.reversed[1], ground), colours.backup));
  }
  return timeCurrent(`${elementNames[key]} current (primary A)`, relays, feeder.shapes, []);
}

/**
 * Draws itself again when another relay is chosen.
 * @param {Feeder} feeder
 * @param {Mode} mode
 * @param {State} state
 * @param {number | undefined} first the relay to begin with
 */
function modeDetail(feeder, mode, state, first) {
  const root = html('div', { id: 'modes' }), own = feeder.relays.slice(0, feeder.own + feeder.on_ties.length);
  /** @param {number} relay */
  const groupIn = relay => groupOf(feeder.relays[relay], state.groups[relay]);
  /** @param {number} relay */
  const draw = relay => {
    const shown = withBackup(feeder, state, relay), columns = settingColumns(own.map((_, r) => groupIn(r)));
    const rows = own.map((r, i) => html('tr', { class: i === relay ? 'pick chosen' : 'pick', onclick: () => draw(i) },
      [r.name, mode.paths[i].join(' → '), ...columns.cells(r, groupIn(i))].map(text => html('td', {}, text))));
    refill(root, html('div', {},
      html('h3', {}, `Every relay in ${mode.name}`),
      html('p', {}, chooser('Relay', own.map(r => r.name), relay, draw)),
      legend(endsOf(feeder, shown).map((r, i) => [i ? colours.backup : colours.primary,
        `${i ? 'backup ' : ''}${feeder.relays[r].name} in ${mode.name}${trips(groupIn(r)) ? '' : ', where it does not trip'}`])),
      html('div', { class: 'row' }, elementKeys.map(key => modePlot(feeder, mode, state, shown, key))),
      html('p', { class: 'note' }, 'Bold curves are the mode\'s, dotted ones its fast shots, faint ones a bridge or a side step, and dashed ones normal\'s default.'),
      table(['Relay', 'Groups on the way', ...columns.headings], rows)));
  };
  draw(first !== undefined && first >= 0 && first < own.length ? first : 0);
  return root;
}
