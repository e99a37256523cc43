// The coordination study.

/** @type {(name: string, feeder: Feeder, choice: Choice, draw: (choice: Choice) => void) => Element} */
function modeChooser(name, feeder, choice, draw) {
  const modes = [undefined, ...feeder.modes], names = modes.map(mode => mode?.name ?? 'normal'), own = name === 'Groups of' && choice.wanted;
  return chooser(name, own ? [...names, 'my own choice'] : names, own ? names.length : modes.indexOf(choice.mode), i => draw({ ...choice, mode: modes[i], wanted: undefined }));
}

/**
 * Chooses a mode, or any two groups of a pair.
 * @param {Feeder} feeder
 * @param {Choice} choice
 * @param {number[]} ends
 * @param {number[]} groups every relay's
 * @param {(choice: Choice) => void} draw
 */
function groupChoosers(feeder, choice, ends, groups, draw) {
  return [html('p', { id: 'groups' }, modeChooser('Groups of', feeder, choice, draw),
    ends.map((r, end) => chooser(end ? 'Backup on' : 'Primary on', groupsOf(feeder.relays[r]).map((_, g) => groupName(feeder.relays[r], g + 1)),
      groups[r] - 1, g => draw({ ...choice, wanted: ends.map(each => each === r ? g + 1 : groups[each]) })))),
  choice.wanted && html('p', { class: 'note' }, `These are not the groups of this state. The faults have the currents of "${choice.state.name}", so they judge these groups only there. ` +
    'The coordination table says when two groups of normal may meet. To see those of another mode in its own topology, choose that mode.')];
}

/** @type {(shown: PairCase, faults: MarkedFault[]) => Element} */
const gradedCell = (shown, faults) => shown.given_up ? html('td', {}, 'fuse given up') : marginCell(faults);

/**
 * @param {Feeder} feeder
 * @param {PairCase} shown
 */
function faultTable(feeder, shown) {
  const [primary, backup] = endsOf(feeder, shown).map(r => feeder.relays[r].name), resting = (shown.resting ?? []).map(r => feeder.relays[r].name);
  const band = feeder.relays[endsOf(feeder, shown)[0]]?.band;
  return html('div', { id: 'faults' },
    resting.map(name => html('p', {}, `${name} does not trip in this mode.`)),
    shown.given_up && html('p', {}, `This mode gives up line fuses, so ${backup} may trip before ${primary} has cleared.`),
    band && html('p', {}, `Below ${amps(band.below_a)}, ${primary} can take over ${band.wait_s} s. The relay before it waits only that long and the margin, and so may trip first.`),
    primary && table(['Fault', `${primary} sees`, 'Operates (s)', ...backup ? [`${backup} sees`, 'Operates (s)'] : [], 'Margin (s)'],
      shown.faults.map(f => [f.where, amps(f.primary[0]), seconds(f.primary[1]),
        ...backup ? [amps(f.backup[0]), seconds(f.backup[1]), gradedCell(shown, [f])] : ['no other relay trips']])));
}

/**
 * @param {Feeder} feeder
 * @param {Pair} pair
 * @param {number[]} groups
 */
function tableOfPair(feeder, pair, groups) {
  return [
    html('h3', {}, 'Coordination table: when each two groups keep the margin'),
    html('p', { class: 'note' }, pair.ordered ? 'An ordered pair: the backup slows down first, and falls back first.'
      : 'An independent pair: every valid group of the backup suits the primary\'s default.'),
    html('div', { class: 'scroll' }, coordinationTable(feeder, pair, groups)),
  ];
}

/**
 * @param {Feeder} feeder
 * @param {Choice} choice
 * @param {State} assigned has the groups of the mode
 * @param {PairCase} solved
 * @param {(choice: Choice) => void} draw
 */
function pairDetail(feeder, choice, assigned, solved, draw) {
  const ends = endsOf(feeder, solved), state = { ...assigned, groups: assigned.groups.map((group, r) => choice.wanted?.[ends.indexOf(r)] ?? group) };
  const shown = byTripping(feeder, choice.mode, solved, state.groups);
  return [
    html('h3', {}, 'Time-current curves'),
    groupChoosers(feeder, choice, ends, state.groups, draw),
    pairLegend(feeder, state, shown),
    html('div', { class: 'row' }, plots(feeder, state, shown)),
    html('p', { class: 'note' }, 'Bold curves are the primary\'s slowest edge and the backup\'s fastest, and thin ones their other edges. ' +
      'Dotted curves are fast shots, faint ones the other groups, and dashed ones the defaults. A dot is the time of the relay\'s fastest element, ' +
      'at the current that it sees with the highest source voltage, and peak load unless the state says otherwise. Currents above that of the close-in fault are shaded.'),
    faultTable(feeder, shown),
    !choice.mode && feeder.proven && tableOfPair(feeder, feeder.pairs[solved.pair], state.groups),
    ends.map(r => settingsTable(feeder, feeder.relays[r], state.groups[r])),
  ];
}

/** @type {(feeder: Feeder, c: PairCase) => string} */
function pairName(feeder, c) {
  const ends = endsOf(feeder, c), names = [0, 1].map(end => feeder.relays[ends[end]]?.name ?? 'none').join(' / ');
  return ends[0] === c.relay ? names : `${names}, for faults beyond ${feeder.relays[c.relay].name}`;
}

/**
 * How long a fault waits for its trip. Where a fuse is given up or in its band, the relay may be first.
 * @type {(c: PairCase, f: MarkedFault) => number}
 */
const waitOf = (c, f) => Math.min(f.primary[1] ?? Infinity, (c.given_up || inBand(f)) && f.backup[1] || Infinity);

/**
 * @param {Feeder} feeder
 * @param {Mode | undefined} mode
 * @param {State} state
 * @param {PairCase} shown
 * @param {(relay: number) => void} choose
 */
function pairList(feeder, mode, state, shown, choose) {
  const headings = [...mode ? ['Faults beyond'] : [], 'Primary', 'Group', 'Backup', 'Group', ...mode ? [] : ['Switching'], 'Highest current', 'Slowest trip (s)', 'Least margin (s)'];
  return html('div', { id: 'pairs' }, table(headings, state.cases.map(c => {
    const [primary, backup] = endsOf(feeder, c), waits = c.faults.map(f => waitOf(c, f)).filter(Number.isFinite);
    /** @param {number | undefined} r */
    const named = r => r === undefined ? ['none', ''] : [feeder.relays[r].name, groupName(feeder.relays[r], state.groups[r])];
    const cells = [...mode ? [feeder.relays[c.relay].name] : [], ...named(primary), ...named(backup), ...mode ? [] : [feeder.pairs[c.pair].ordered ? 'ordered' : 'independent'],
      ...waits.length > 0 ? [amps(Math.max(...c.faults.map(f => f.primary[0]))), Math.max(...waits).toFixed(3)] : ['–', '–']];
    return html('tr', { class: c === shown ? 'pick chosen' : 'pick', onclick: () => choose(c.relay) },
      cells.map(text => html('td', {}, text)), gradedCell(c, c.faults));
  })));
}

/**
 * @param {Feeder} feeder
 * @param {State} state
 * @param {PairCase | undefined} shown
 * @returns {DrawnRelay[]}
 */
function drawnRelays(feeder, state, shown) {
  const [primary, backup] = shown ? endsOf(feeder, shown) : [];
  return feeder.relays.slice(0, feeder.own).map((r, i) => ({
    ...r, group: state.groups[i], groups: groupsOf(r).length, normal: r.ladder.length, open: i === state.opened,
    ties: r.ties.map(tie => ({ ...tie, state: tie.line === state.closed ? 'closed' : 'open' })),
    colour: pairColour({ primary, backup }, i),
  }));
}

/**
 * The other groups that the reader wants for a pair, if they are other.
 * @type {(feeder: Feeder, state: State, ends: number[], wanted: number[] | undefined) => number[] | undefined}
 */
function ownGroups(feeder, state, ends, wanted) {
  const groups = ends.map((r, end) => wanted && groupOf(feeder.relays[r], wanted[end]) ? wanted[end] : state.groups[r]);
  return groups.some((group, end) => group !== state.groups[ends[end]]) ? groups : undefined;
}

/**
 * @param {string[]} names
 * @param {number} number
 * @param {Partial<Record<'state' | 'mode' | 'relay' | 'groups', string | null>>} first what to begin with, by name
 */
async function showFeeder(names, number, first) {
  /** @type {Feeder} */
  const feeder = await load(`zone${number}`);
  /** @param {Choice} asked */
  const draw = asked => {
    const { mode } = asked, states = statesOf(feeder, mode), base = states.includes(asked.state) ? asked.state : states[0];
    const state = inMode(feeder, mode, base), shown = caseOf(feeder, state, asked.relay);
    const choice = { mode, state: base, relay: shown?.relay, wanted: ownGroups(feeder, state, shown ? endsOf(feeder, shown) : [], asked.wanted) };
    /** @param {number} relay */
    const choose = relay => draw({ mode, state: base, relay });
    choices.set({
      feeder: names[number], state: base.name, relay: shown ? feeder.relays[shown.relay].name : '',
      ...mode && { mode: mode.name }, ...choice.wanted && { groups: String(choice.wanted) },
    });
    const scrolled = document.getElementById('diagram')?.scrollTop ?? 0, where = mode ? `in ${mode.name}` : 'in this state';
    show('feeder',
      html('div', { class: 'controls' },
        chooser('Feeder', names, number, other => showFeeder(names, other, { state: base.name, mode: mode?.name })),
        feeder.modes.length > 0 && modeChooser('Mode', feeder, choice, draw),
        chooser('State', states.map(s => s.name), states.indexOf(base), i => draw({ mode, state: states[i], relay: choice.relay })),
        chooser('Primary / backup', state.cases.map(c => pairName(feeder, c)), shown ? state.cases.indexOf(shown) : 0, i => choose(state.cases[i].relay)),
        shown && html('button', { onclick: printPair }, 'Print this pair')),
      achievedTable(feeder, mode, other => draw({ ...choice, mode: other, wanted: undefined })),
      html('p', { class: 'note' }, `Each square is a relay, with its group ${where}; grey is normal's default. Click one to see it with its backup.`),
      html('div', { class: 'scroll', id: 'diagram' }, oneLine(feeder.busbar, drawnRelays(feeder, state, shown), choose)),
      shown ? html('div', { id: 'pair' }, pairDetail(feeder, choice, state, shown, draw)) : feeder.relays.slice(0, feeder.own).map((r, i) => settingsTable(feeder, r, state.groups[i])),
      shown && [html('h3', {}, `Every pair ${where}`), pairList(feeder, mode, state, shown, choose)],
      feeder.on_ties.filter(r => !shown || !endsOf(feeder, shown).includes(r)).map(r => settingsTable(feeder, feeder.relays[r], state.groups[r])),
      mode && modeDetail(feeder, mode, state, asked.relay));
    slot('diagram').scrollTop = scrolled;
  };
  draw({
    mode: feeder.modes.find(m => m.name === first.mode), state: feeder.states.find(s => s.name === first.state) ?? feeder.states[0],
    relay: feeder.relays.findIndex(r => r.name === first.relay), wanted: first.groups?.split(',').map(Number),
  });
}

/** Prints the pair with the title, the verdict and the block for signatures. */
function printPair() {
  document.body.classList.add('pair-alone');
  print();
}

window.onafterprint = () => document.body.classList.remove('pair-alone');
window.onhashchange = () => location.reload();

load('index').then(names => showFeeder(names, Math.max(0, names.indexOf(choices.get('feeder'))),
  { state: choices.get('state'), mode: choices.get('mode'), relay: choices.get('relay'), groups: choices.get('groups') }));
