// The coordination study.

/**
 * The sets of groups that have a name, and the one that a pair is on, if any.
 * @param {Feeder} feeder
 * @param {State} state
 * @param {number[]} ends
 * @param {number[]} groups
 */
function namedSets(feeder, state, ends, groups) {
  const sets = [{ name: 'normal', isolated: false, groups: state.groups }, ...feeder.modes.filter(mode => ends.every(r => mode.paths[r]))
    .map(mode => ({ name: mode.name, isolated: mode.isolated, groups: state.groups.map((group, r) => mode.paths[r]?.slice(-1)[0] ?? group) }))];
  const same = sets.filter(set => ends.every((r, end) => set.groups[r] === groups[end]));
  return { sets, named: same.find(set => set.name === choices.get('pair_mode')) ?? same.at(0) };
}

/**
 * Chooses any two groups of a pair, or those that it has in a mode.
 * @param {Feeder} feeder
 * @param {State} state
 * @param {number[]} ends
 * @param {number[]} groups
 * @param {(groups: number[]) => void} regroup
 */
function groupChoosers(feeder, state, ends, groups, regroup) {
  const { sets, named } = namedSets(feeder, state, ends, groups);
  /** @param {number} i */
  const chooseSet = i => {
    choices.set({ ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))), pair_mode: sets[i].name });
    regroup(ends.map(r => sets[i].groups[r]));
  };
  return [html('p', { id: 'groups' },
    chooser('Groups of', [...sets.map(set => set.name), ...named ? [] : ['my own choice']], named ? sets.indexOf(named) : sets.length, chooseSet),
    ends.map((r, end) => chooser(end ? 'Backup on' : 'Primary on', groupsOf(feeder.relays[r]).map((_, g) => groupName(feeder.relays[r], g + 1)),
      groups[end] - 1, g => regroup(groups.with(end, g + 1))))),
  named !== sets[0] && html('p', { class: 'note' }, `These are not the groups of this state. The faults have the currents of "${state.name}", so they judge these groups only there. ` +
    'The coordination table below says when two groups of normal may meet. Those of another mode are proven in that mode\'s own topology and order.')];
}

/**
 * Restates a pair's faults for the first two relays on their path that trip on some groups.
 * @type {(feeder: Feeder, solved: PairCase, groups: number[]) => PairCase}
 */
function byTripping(feeder, solved, groups) {
  const path = solved.faults.at(0)?.path;
  if (!path) return solved;
  const tripping = path.flatMap((p, i) => trips(groupOf(feeder.relays[p.relay], groups[p.relay])) ? [i] : []).slice(0, 2);
  /** @type {(p: Passed | undefined, edge: 'slowest' | 'fastest') => Seen} */
  const seen = (p, edge) => p ? [p.amps, p[edge][groups[p.relay] - 1]] : [0, null];
  const [primary, backup] = tripping;
  return {
    pair: solved.pair, ends: tripping.map(i => path[i].relay), reversed: tripping.map(i => path[i].reversed ?? false),
    resting: path.slice(0, backup).filter((_, i) => i !== primary).map(p => p.relay),
    faults: solved.faults.map(f => ({
      ...f, primary: seen(f.path[primary], 'slowest'), backup: seen(f.path[backup], 'fastest'), needed_s: f.path[primary]?.needed_s?.[backup - primary - 1] ?? 0,
    })),
  };
}

/**
 * @param {Feeder} feeder
 * @param {PairCase} shown
 * @param {boolean} judged is false if these groups never meet these currents
 */
function faultTable(feeder, shown, judged) {
  const [primary, backup] = endsOf(feeder, shown).map(r => feeder.relays[r].name), resting = (shown.resting ?? []).map(r => feeder.relays[r].name);
  return html('div', { id: 'faults' },
    resting.map(name => html('p', {}, `${name} does not trip in this mode.`)),
    !judged ? html('p', {}, 'In this mode the feeder is fed in another way, so the faults of this state are not shown. The mode is proven on its own currents.')
      : primary && table(['Fault', `${primary} sees`, 'Operates (s)', ...backup ? [`${backup} sees`, 'Operates (s)'] : [], 'Margin (s)'],
        shown.faults.map(f => [f.where, amps(f.primary[0]), seconds(f.primary[1]),
          ...backup ? [amps(f.backup[0]), seconds(f.backup[1]), marginCell([f])] : ['no other relay trips']])));
}

/**
 * @param {Feeder} feeder
 * @param {State} assigned
 * @param {PairCase} solved
 * @param {number[]} groups the primary's and the backup's
 * @param {(groups: number[]) => void} regroup
 */
function pairDetail(feeder, assigned, solved, groups, regroup) {
  const pair = feeder.pairs[solved.pair], ends = [pair.primary, pair.backup], { sets, named } = namedSets(feeder, assigned, ends, groups);
  const state = { ...assigned, groups: (named ?? assigned).groups.with(pair.primary, groups[0]).with(pair.backup, groups[1]) };
  const judged = !named || named === sets[0] || !named.isolated && assigned.closed < 0;
  const shown = judged ? byTripping(feeder, solved, state.groups) : { ...solved, faults: [] };
  return [
    html('h3', {}, 'Time-current curves'),
    groupChoosers(feeder, assigned, ends, groups, regroup),
    pairLegend(feeder, state, shown),
    html('div', { class: 'row' }, plots(feeder, state, shown)),
    html('p', { class: 'note' }, 'Bold curves are the primary\'s slowest edge and the backup\'s fastest, and thin ones their other edges. ' +
      'Dotted curves are fast shots, faint ones the other groups, and dashed ones the defaults. A dot is the time of the relay\'s fastest element, ' +
      'at the current that it sees with peak load and the highest source voltage. Currents above that of the close-in fault are shaded.'),
    faultTable(feeder, shown, judged),
    html('h3', {}, 'Coordination table: when each two groups keep the margin'),
    html('p', { class: 'note' }, pair.ordered ? 'An ordered pair: the backup slows down first, and falls back first.'
      : 'An independent pair: every valid group of the backup suits the primary\'s default.'),
    html('div', { class: 'scroll' }, coordinationTable(feeder, pair, state.groups)),
    ends.map(r => settingsTable(feeder, feeder.relays[r], state.groups[r])),
  ];
}

/**
 * @param {Feeder} feeder
 * @param {State} state
 * @param {PairCase} shown
 * @param {(relay: number) => void} choose
 */
function pairList(feeder, state, shown, choose) {
  return table(['Primary', 'Group', 'Backup', 'Group', 'Switching', 'Highest current', 'Slowest primary (s)', 'Least margin (s)'], state.cases.map(c => {
    const pair = feeder.pairs[c.pair];
    /** @param {number} r */
    const named = r => [feeder.relays[r].name, groupName(feeder.relays[r], state.groups[r])];
    const cells = [...named(pair.primary), ...named(pair.backup), pair.ordered ? 'ordered' : 'independent',
      amps(Math.max(0, ...c.faults.map(f => f.primary[0]))), Math.max(0, ...c.faults.map(f => f.primary[1] ?? 0)).toFixed(3)];
    return html('tr', { class: c === shown ? 'pick chosen' : 'pick', onclick: () => choose(pair.primary) },
      cells.map(text => html('td', {}, text)), marginCell(c.faults));
  }));
}

/**
 * @param {string[]} names
 * @param {number} number
 * @param {string | null} stateName
 * @param {string | null} [relayName]
 * @param {number[]} [firstGroups]
 */
async function showFeeder(names, number, stateName, relayName, firstGroups) {
  /** @type {Feeder} */
  const feeder = await load(`zone${number}`);
  /** @type {(state: State, relay: number | undefined, wanted?: number[]) => void} */
  const draw = (state, relay, wanted) => {
    const shown = caseOf(feeder, state, relay), pair = shown && feeder.pairs[shown.pair];
    /** @param {number} other */
    const choose = other => draw(state, other);
    const pairNames = state.cases.map(c => feeder.pairs[c.pair]).map(p => `${feeder.relays[p.primary].name} / ${feeder.relays[p.backup].name}`);
    const groups = (pair ? [pair.primary, pair.backup] : []).map((r, end) => wanted && groupOf(feeder.relays[r], wanted[end]) ? wanted[end] : state.groups[r]);
    const modeName = choices.get('mode'), view = {
      feeder: names[number], state: state.name, relay: pair ? feeder.relays[pair.primary].name : '',
      ...wanted && { groups: String(groups), pair_mode: choices.get('pair_mode') ?? '' },
    };
    choices.set(view);
    const drawn = feeder.relays.slice(0, feeder.own).map((r, i) => ({
      ...r, group: state.groups[i], groups: r.ladder.length, open: i === state.opened,
      ties: r.ties.map(tie => ({ ...tie, state: tie.line === state.closed ? 'closed' : 'open' })),
      colour: pairColour(pair, i),
    }));
    const scrolled = document.getElementById('diagram')?.scrollTop ?? 0;
    show('feeder',
      html('div', { class: 'controls' },
        chooser('Feeder', names, number, other => showFeeder(names, other, state.name)),
        chooser('State', feeder.states.map(s => s.name), feeder.states.indexOf(state), i => draw(feeder.states[i], pair?.primary)),
        chooser('Primary / backup', pairNames, shown ? state.cases.indexOf(shown) : 0, i => choose(feeder.pairs[state.cases[i].pair].primary))),
      html('p', { class: 'note' }, 'Each square is a relay, with its group in this state; grey is the default. Click one to see it with its backup.'),
      html('div', { class: 'scroll', id: 'diagram' }, oneLine(feeder.busbar, drawn, choose)),
      shown ? pairDetail(feeder, state, shown, groups, other => draw(state, relay, other)) : drawn.map((r, i) => settingsTable(feeder, r, state.groups[i])),
      shown && [html('h3', {}, 'Every pair in this state'), pairList(feeder, state, shown, choose)],
      feeder.on_ties.map(r => settingsTable(feeder, feeder.relays[r], state.groups[r])),
      feeder.modes.length > 0 && modeDetail(feeder, modeName, relay, mode => choices.set({ ...view, mode })));
    slot('diagram').scrollTop = scrolled;
  };
  draw(feeder.states.find(s => s.name === stateName) ?? feeder.states[0], feeder.relays.findIndex(r => r.name === relayName), firstGroups);
}

load('index').then(names => showFeeder(names, Math.max(0, names.indexOf(choices.get('feeder'))), choices.get('state'), choices.get('relay'),
  choices.get('groups')?.split(',').map(Number)));
