// The coordination study.

/**
 * @param {Feeder} feeder
 * @param {State} state
 * @param {PairCase} shown
 */
function pairDetail(feeder, state, shown) {
  const pair = feeder.pairs[shown.pair], ends = [pair.primary, pair.backup];
  return [
    html('h3', {}, 'Time-current curves'),
    pairLegend(feeder, state, shown),
    html('div', { class: 'row' }, plots(feeder, pair, state, shown)),
    html('p', { class: 'note' }, 'Faint curves are the other groups, and dashed ones the defaults. A dot is the time of the relay\'s fastest element, ' +
      'at the current that it sees with peak load and the highest source voltage. Currents above that of the close-in fault are shaded.'),
    table(['Fault', 'Primary sees', 'Operates (s)', 'Backup sees', 'Operates (s)', 'Margin (s)'],
      shown.faults.map(f => [f.where, amps(f.primary[0]), seconds(f.primary[1]), amps(f.backup[0]), seconds(f.backup[1]), marginCell(marginOf(f))])),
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
      cells.map(text => html('td', {}, text)), marginCell(Math.min(...c.faults.map(marginOf))));
  }));
}

/**
 * @param {string[]} names
 * @param {number} number
 * @param {string | null} stateName
 * @param {string | null} [relayName]
 */
async function showFeeder(names, number, stateName, relayName) {
  /** @type {Feeder} */
  const feeder = await load(`zone${number}`);
  /** @type {(state: State, relay: number | undefined) => void} */
  const draw = (state, relay) => {
    const shown = caseOf(feeder, state, relay), pair = shown && feeder.pairs[shown.pair];
    /** @param {number} other */
    const choose = other => draw(state, other);
    const pairNames = state.cases.map(c => feeder.pairs[c.pair]).map(p => `${feeder.relays[p.primary].name} / ${feeder.relays[p.backup].name}`);
    choices.set({ feeder: names[number], state: state.name, relay: pair ? feeder.relays[pair.primary].name : '' });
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
      shown ? pairDetail(feeder, state, shown) : drawn.map((r, i) => settingsTable(feeder, r, state.groups[i])),
      shown && [html('h3', {}, 'Every pair in this state'), pairList(feeder, state, shown, choose)]);
    slot('diagram').scrollTop = scrolled;
  };
  draw(feeder.states.find(s => s.name === stateName) ?? feeder.states[0], feeder.relays.findIndex(r => r.name === relayName));
}

load('index').then(names => showFeeder(names, Math.max(0, names.indexOf(choices.get('feeder'))), choices.get('state'), choices.get('relay')));
