// The coordination study.

/**
 * Chooses any two groups of a pair, or those that it has in a mode.
 * @param {Feeder} feeder
 * @param {State} state
 * @param {number[]} ends
 * @param {number[]} groups
 * @param {(groups: number[]) => void} regroup
 */
function groupChoosers(feeder, state, ends, groups, regroup) {
  const sets = [{ name: 'normal', groups: ends.map(r => state.groups[r]) },
    ...feeder.modes.filter(mode => ends.every(r => mode.paths[r])).map(mode => ({ name: mode.name, groups: ends.map(r => mode.paths[r].slice(-1)[0]) }))];
  const same = sets.filter(set => String(set.groups) === String(groups)), named = same.find(set => set.name === choices.get('pair_mode')) ?? same[0];
  /** @param {number} i */
  const chooseSet = i => {
    choices.set({ ...Object.fromEntries(new URLSearchParams(location.hash.slice(1))), pair_mode: sets[i].name });
    regroup(sets[i].groups);
  };
  return [html('p', { id: 'groups' },
    chooser('Groups of', [...sets.map(set => set.name), ...named ? [] : ['my own choice']], named ? sets.indexOf(named) : sets.length, chooseSet),
    ends.map((r, end) => chooser(end ? 'Backup on' : 'Primary on', groupsOf(feeder.relays[r]).map((_, g) => groupName(feeder.relays[r], g + 1)),
      groups[end] - 1, g => regroup(groups.with(end, g + 1))))),
  named !== sets[0] && html('p', { class: 'note' }, `These are not the groups of this state. The faults have the currents of "${state.name}", so they judge these groups only there. ` +
    'The coordination table below says when two groups of normal may meet. Those of another mode are proven in that mode\'s own topology and order.')];
}

/**
 * @param {Feeder} feeder
 * @param {State} assigned
 * @param {PairCase} solved
 * @param {number[]} groups the primary's and the backup's
 * @param {(groups: number[]) => void} regroup
 */
function pairDetail(feeder, assigned, solved, groups, regroup) {
  const pair = feeder.pairs[solved.pair], ends = [pair.primary, pair.backup];
  const state = { ...assigned, groups: assigned.groups.with(pair.primary, groups[0]).with(pair.backup, groups[1]) };
  /** @type {PairCase} */
  const shown = {
    ...solved,
    faults: solved.faults.map(f => ({ ...f, primary: [f.primary[0], f.by_group[0][groups[0] - 1]], backup: [f.backup[0], f.by_group[1][groups[1] - 1]] })),
  };
  return [
    html('h3', {}, 'Time-current curves'),
    groupChoosers(feeder, assigned, ends, groups, regroup),
    pairLegend(feeder, state, shown),
    html('div', { class: 'row' }, plots(feeder, pair, state, shown)),
    html('p', { class: 'note' }, 'Bold curves are the primary\'s slowest edge and the backup\'s fastest, and thin ones their other edges. ' +
      'Dotted curves are fast shots, faint ones the other groups, and dashed ones the defaults. A dot is the time of the relay\'s fastest element, ' +
      'at the current that it sees with peak load and the highest source voltage. Currents above that of the close-in fault are shaded.'),
    table(['Fault', 'Primary sees', 'Operates (s)', 'Backup sees', 'Operates (s)', 'Margin (s)'],
      shown.faults.map(f => [f.where, amps(f.primary[0]), seconds(f.primary[1]), amps(f.backup[0]), seconds(f.backup[1]), marginCell([f])])),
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
