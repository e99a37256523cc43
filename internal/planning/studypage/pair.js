// A pair of relays: its curves and its coordination table.

/** @param {number | null} value */
const seconds = value => value === null ? 'no pickup' : value.toFixed(3);
/** @type {Record<ElementName, string>} */
const elementNames = { phase: 'Phase', ground: 'Ground', reverse_phase: 'Reverse phase', reverse_ground: 'Reverse ground' };
/** @param {MarkedFault} f */
const marginOf = f => f.backup[1] === null ? Infinity : f.backup[1] - Math.min(f.primary[1] ?? Infinity, f.wait_s ?? Infinity);
/** @param {MarkedFault} f */
const inBand = f => f.wait_s !== undefined && (f.primary[1] ?? Infinity) > f.wait_s;
/** @param {PlannedRelay} relay */
const groupsOf = relay => [...relay.ladder, ...relay.others ?? []];
/** @type {(relay: PlannedRelay, group: number) => SettingGroup} */
const groupOf = (relay, group) => groupsOf(relay)[group - 1];
const elementKeys = /** @type {ElementName[]} */(Object.keys(elementNames));
/** @param {SettingGroup} group */
const trips = group => elementKeys.some(key => group[key]);
/** @type {(relay: PlannedRelay, group: number) => string} */
const groupName = (relay, group) => group < relay.ladder.length ? `${group}`
  : `${group} (${group === relay.ladder.length ? 'default' : relay.uses[group - relay.ladder.length - 1]}${trips(groupOf(relay, group)) ? '' : '; does not trip'})`;
/** @type {(pair: Pick<Pair, 'primary' | 'backup'> | undefined, relay: number) => string | undefined} */
const pairColour = (pair, relay) => relay === pair?.primary ? colours.primary : relay === pair?.backup ? colours.backup : undefined;

/**
 * The pair in which a relay is the primary, or else the backup, or else the first pair.
 * @type {(feeder: Feeder, state: State, relay: number | undefined) => PairCase | undefined}
 */
const caseOf = (feeder, { cases }, relay) =>
  cases.find(c => c.relay === relay) ?? cases.find(c => endsOf(feeder, c).some(r => r === relay)) ?? cases[0];

/**
 * The margin of the fault with the least to spare.
 * @param {MarkedFault[]} faults
 */
function marginCell(faults) {
  const spare = Math.min(...faults.map(f => marginOf(f) - f.needed_s));
  const tightest = faults.find(f => marginOf(f) - f.needed_s === spare), margin = tightest ? marginOf(tightest) : Infinity;
  const text = margin === Infinity ? '–' : margin === -Infinity ? 'none' : margin.toFixed(3);
  return html('td', { class: spare < -2e-4 && 'bad' }, text, tightest && inBand(tightest) && margin !== Infinity && ' after the wait');
}

/**
 * @param {Bounds} bounds those of the zone that has the conditions
 * @param {Conditions} conditions
 * @param {boolean} [chosen]
 */
function conditionsCell(bounds, conditions, chosen) {
  const never = (conditions ?? []).some(c => c.b < 0);
  const lines = (conditions ?? []).map(c => {
    const bound = bounds?.[c.b];
    return c.max <= 0 && bound?.transfer ? `not during ${bound.transfer}` : `${bound?.name} ≤ ${amps(c.max)}`;
  });
  return html('td', { class: chosen ? 'chosen' : never && 'never' }, never ? 'never' : [...new Set(lines)].join('\n') || 'always');
}

/**
 * Gives, for each group of the primary, what each group of the backup needs.
 * @param {Feeder} feeder
 * @param {Pair} pair
 * @param {number[]} groups
 */
function coordinationTable(feeder, pair, groups) {
  const primary = feeder.relays[pair.primary], backup = feeder.relays[pair.backup];
  return table([`${primary.name} ↓   ${backup.name} →`, ...backup.ladder.map((_, b) => groupName(backup, b + 1))],
    pair.compatible.map((row, p) => [groupName(primary, p + 1),
      ...row.map((conditions, b) => conditionsCell(feeder.bounds, conditions, p + 1 === groups[pair.primary] && b + 1 === groups[pair.backup]))]));
}

/**
 * The relays that a plot has: the primary and, if there is one, its backup.
 * @type {(feeder: Feeder, shown: PairCase) => number[]}
 */
const endsOf = (feeder, shown) => shown.ends ?? [feeder.pairs[shown.pair].primary, feeder.pairs[shown.pair].backup];

/**
 * @param {Feeder} feeder
 * @param {State} state
 * @param {PairCase} shown
 */
function pairLegend(feeder, state, shown) {
  /** @type {(relay: number, reversed: boolean) => string} */
  const on = (r, reversed) => `${feeder.relays[r].name}${reversed ? ' (reverse)' : ''} on group ${groupName(feeder.relays[r], state.groups[r])}`;
  return legend([...endsOf(feeder, shown).map((r, i) => [i ? colours.backup : colours.primary, `${i ? 'backup' : 'primary'} ${on(r, shown.reversed[i])}`]),
    ...(shown.resting ?? []).map(r => ['#fff', `switch ${on(r, false)}`])]);
}

/** @type {(relay: PlannedRelay, reversed: boolean, ground: boolean) => ElementName} */
const elementFor = (relay, reversed, ground) => `${reversed && !relay.ladder[0].fuse ? 'reverse_' : ''}${ground ? 'ground' : 'phase'}`;

/**
 * One element of some of a relay's groups, for a plot.
 * @type {(relay: PlannedRelay, groups: number[], active: number, key: ElementName, colour: string) => Curves}
 */
const curvesOf = (relay, groups, active, key, colour) => ({
  name: relay.name, key, colour, active, normal: relay.ladder.length, groups: groups.map(number => ({ number, element: groupOf(relay, number)[key] })),
  fast: (groupOf(relay, active).reclosing?.fast ?? []).map(shot => key === 'phase' || key === 'ground' ? shot[key] : undefined),
});

/**
 * @param {Feeder} feeder
 * @param {State} state
 * @param {PairCase} shown
 */
function plots(feeder, state, shown) {
  return [false, true].map(ground => {
    const relays = endsOf(feeder, shown).map((r, i) => {
      const relay = feeder.relays[r], active = state.groups[r], groups = [...new Set([active, ...relay.ladder.map((_, g) => g + 1)])];
      return curvesOf(relay, groups, active, elementFor(relay, shown.reversed[i], ground), i ? colours.backup : colours.primary);
    });
    return relays.some(r => r.groups.some(g => g.element)) &&
      timeCurrent(ground ? 'Residual current (primary A)' : 'Phase current (primary A)', relays, feeder.shapes, shown.faults.filter(f => f.ground === ground));
  });
}
