// A pair of relays: its curves, its settings and its coordination table.

/** @param {number | null} value */
const seconds = value => value === null ? 'no pickup' : value.toFixed(3);
/** @type {Record<ElementName, string>} */
const elementNames = { phase: 'Phase', ground: 'Ground', reverse_phase: 'Reverse phase', reverse_ground: 'Reverse ground' };
/** @param {MarkedFault} f */
const marginOf = f => f.backup[1] === null ? Infinity : f.backup[1] - (f.primary[1] ?? Infinity);
/** @param {PlannedRelay} relay */
const groupsOf = relay => [...relay.ladder, ...relay.others ?? []];
/** @type {(relay: PlannedRelay, group: number) => PlannedRelay['ladder'][number]} */
const groupOf = (relay, group) => groupsOf(relay)[group - 1];
/** @type {(relay: PlannedRelay, group: number) => string} */
const groupName = (relay, group) => group < relay.ladder.length ? `${group}`
  : `${group} (${group === relay.ladder.length ? 'default' : relay.uses[group - relay.ladder.length - 1]})`;
/** @type {(pair: Pair | undefined, relay: number) => string | undefined} */
const pairColour = (pair, relay) => relay === pair?.primary ? colours.primary : relay === pair?.backup ? colours.backup : undefined;

/**
 * The pair in which a relay is the primary, or else the backup, or else the first pair.
 * @type {(feeder: Feeder, state: State, relay: number | undefined) => PairCase | undefined}
 */
const caseOf = (feeder, { cases }, relay) =>
  cases.find(c => feeder.pairs[c.pair].primary === relay) ?? cases.find(c => feeder.pairs[c.pair].backup === relay) ?? cases[0];

/**
 * The margin of the fault with the least to spare.
 * @param {MarkedFault[]} faults
 */
function marginCell(faults) {
  const spare = Math.min(...faults.map(f => marginOf(f) - f.needed_s));
  const tightest = faults.find(f => marginOf(f) - f.needed_s === spare), margin = tightest ? marginOf(tightest) : Infinity;
  const text = margin === Infinity ? '–' : margin === -Infinity ? 'none' : margin.toFixed(3);
  return html('td', { class: spare < -2e-4 && 'bad' }, text);
}

/**
 * @param {Feeder} feeder
 * @param {Conditions} conditions
 * @param {boolean} [chosen]
 */
function conditionsCell(feeder, conditions, chosen) {
  const never = (conditions ?? []).some(c => c.b < 0);
  const lines = (conditions ?? []).map(c => {
    const bound = feeder.bounds?.[c.b];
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
      ...row.map((conditions, b) => conditionsCell(feeder, conditions, p + 1 === groups[pair.primary] && b + 1 === groups[pair.backup]))]));
}

/**
 * @param {PlannedRelay} relay
 * @param {Overcurrent | undefined} e
 */
function describeElement(relay, e) {
  /** @param {number} primary */
  const setting = primary => amps(primary) + (relay.ct_ratio ? ` (${Number((primary / relay.ct_ratio).toFixed(3))} A sec.)` : '');
  return !e ? 'off' : [
    `${e.curve}, ${setting(e.pickup_a)}, ${/^(u\d|ieee-)/.test(e.curve) ? 'dial' : 'TMS'} ${e.tms}`,
    [...(e.stages ?? []).map(stage => `≥ ${setting(stage.pickup_a)}: ${stage.delay_s} s`), e.backstop_s && `backstop ${e.backstop_s} s`].filter(text => text).join('; '),
  ].join('\n');
}

/**
 * @param {Feeder} feeder
 * @param {PlannedRelay} relay
 * @param {number} active
 */
function settingsTable(feeder, relay, active) {
  const used = /** @type {ElementName[]} */(Object.keys(elementNames)).filter(key => groupsOf(relay).some(group => group[key]));
  const { fuse, reclosing } = relay.ladder[0];
  /** @param {Overcurrent | undefined} e */
  const describe = e => describeElement(relay, e);
  return [html('h3', {}, `Settings of ${relay.name}`),
    html('p', { class: 'note' }, [
      relay.ct_ratio > 0 && `Type ${relay.type}, CT ratio ${relay.ct_ratio}.`, fuse && 'Not directional.',
      reclosing && `Recloses after ${reclosing.open_s.join(' s, ')} s.`,
      ...(reclosing?.fast ?? []).map((shot, i) => `Fast shot ${i + 1}: phase ${describe(shot.phase)}; ground ${describe(shot.ground)}.`),
      relay.timeout_ns && `Heartbeat timeout ${relay.timeout_ns / 1e9} s, fallback delay ${relay.stagger_ns / 1e9} s.`,
    ].filter(text => text).join(' ')),
    table(['Group', ...used.map(key => elementNames[key]), 'Valid while'], groupsOf(relay).map((group, g) => html('tr', { class: g + 1 === active && 'chosen' },
      [groupName(relay, g + 1), ...used.map(key => describe(group[key]))].map(text => html('td', {}, text)),
      g < relay.ladder.length ? conditionsCell(feeder, relay.valid[g]) : html('td', {}, 'its mode\'s order has it there'))))];
}

/**
 * @param {Feeder} feeder
 * @param {State} state
 * @param {PairCase} shown
 */
function pairLegend(feeder, state, shown) {
  const pair = feeder.pairs[shown.pair];
  const [primary, backup] = [pair.primary, pair.backup].map((r, i) => `${feeder.relays[r].name}${shown.reversed[i] ? ' (reverse)' : ''} on group ${groupName(feeder.relays[r], state.groups[r])}`);
  return legend([[colours.primary, `primary ${primary}`], [colours.backup, `backup ${backup}`]]);
}

/**
 * @param {Feeder} feeder
 * @param {Pair} pair
 * @param {State} state
 * @param {PairCase} shown
 */
function plots(feeder, pair, state, shown) {
  return [false, true].map(ground => {
    const relays = [pair.primary, pair.backup].map((r, i) => {
      // A group of another mode goes first, since the plot dashes the last as the default.
      const { ladder } = feeder.relays[r], active = groupOf(feeder.relays[r], state.groups[r]), drawn = ladder.includes(active) ? ladder : [active, ...ladder];
      return {
        colour: i ? colours.backup : colours.primary, group: drawn.indexOf(active) + 1,
        fast: (active.reclosing?.fast ?? []).flatMap(shot => shot[ground ? 'ground' : 'phase'] ?? []),
        ladder: drawn.map(group => group[`${shown.reversed[i] && !group.fuse ? 'reverse_' : ''}${ground ? 'ground' : 'phase'}`]),
      };
    });
    return relays.some(r => r.ladder.some(e => e)) &&
      timeCurrent(ground ? 'Residual current (primary A)' : 'Phase current (primary A)', relays, feeder.shapes, shown.faults.filter(f => f.ground === ground));
  });
}
