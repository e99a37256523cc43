// The sheets from which settings are entered. Every value is the plan's own, and none is rounded.

/** @param {number} value */
const exact = value => String(Number(value.toPrecision(12)));

/** @param {Overcurrent} e */
function describeShape(e) {
  /** @param {number[][]} points */
  const listed = points => points.map(([multiple, time]) => `${multiple}× ${time} s`).join(', ');
  return [
    e.adder_s && `adder ${e.adder_s} s`,
    e.flat_at && `flat from ${e.flat_at}× pickup${e.flat_up_to ? ` (or up to ${e.flat_up_to}×)` : ''}`,
    e.reset && `${e.reset} reset`,
    e.table && `points ${listed(e.table.points)}`,
    e.table?.clearing && `clearing ${listed(e.table.clearing)}`,
  ];
}

/**
 * @param {PlannedRelay} relay
 * @param {Overcurrent | undefined} e
 */
function describeElement(relay, e) {
  if (!e) return 'off';
  /** @param {number} primary */
  const setting = primary => `${exact(primary)} A` + (relay.ct_ratio ? ` (${exact(Number((primary / relay.ct_ratio).toFixed(6)))} A sec.)` : '');
  const time = e.curve === 'definite' ? `delay ${e.tms} s` : `${/^(u\d|ieee-..)$/.test(e.curve) ? 'dial' : 'TMS'} ${e.tms}`;
  return [
    [`${e.curve}, ${setting(e.pickup_a)}, ${time}`],
    [...(e.stages ?? []).map(stage => `≥ ${setting(stage.pickup_a)}: ${stage.delay_s} s`), e.backstop_s && `backstop ${e.backstop_s} s`],
    describeShape(e),
  ].map(line => line.filter(text => text).join('; ')).filter(line => line).join('\n');
}

/** @type {(relay: PlannedRelay, group: SettingGroup) => string} */
function describeShots(relay, { reclosing }) {
  /** @param {Overcurrent | undefined} e */
  const describe = e => e ? describeElement(relay, e) : 'as the later shots';
  return [reclosing?.open_s?.length ? `Recloses after ${reclosing.open_s.join(' s, ')} s` : 'Does not reclose',
    ...(reclosing?.fast ?? []).map((shot, i) => `Fast shot ${i + 1}, phase: ${describe(shot.phase)}\nFast shot ${i + 1}, ground: ${describe(shot.ground)}`)].join('\n');
}

/**
 * The columns for some groups: their headings, and how each group fills them.
 * @param {SettingGroup[]} groups
 */
function settingColumns(groups) {
  const used = elementKeys.filter(key => groups.some(group => group[key]));
  return {
    headings: [...used.map(key => elementNames[key]), 'Direction', 'Shots'],
    /** @type {(relay: PlannedRelay, group: SettingGroup) => string[]} */
    cells: (relay, group) => trips(group)
      ? [...used.map(key => describeElement(relay, group[key])), group.fuse ? 'Not directional' : 'Directional', describeShots(relay, group)]
      : [...used.map(() => 'does not trip'), '', 'Does not reclose'],
  };
}

/**
 * @param {Feeder} feeder
 * @param {PlannedRelay} relay
 * @param {number} active
 */
function settingsTable(feeder, relay, active) {
  const columns = settingColumns(groupsOf(relay));
  const fallback = relay.timeout_ns ? `To group ${relay.ladder.length}: timeout ${relay.timeout_ns / 1e9} s, fallback delay ${relay.stagger_ns / 1e9} s` : 'Never leased';
  return html('div', { class: 'settings' }, html('h3', {}, `Settings of ${relay.name}`),
    html('p', { class: 'note' }, [
      relay.link && `Fuse link ${relay.link}.`, relay.ct_ratio > 0 && `Type ${relay.type}, CT ratio ${relay.ct_ratio}.`,
      relay.stamp && `Stamp ${relay.stamp}: enter it in the same change as these settings.`,
      !relay.ladder[0].fuse && 'Forward is away from the substation in the normal topology.',
    ].filter(text => text).join(' ')),
    table(['Group', ...columns.headings, 'Falls back', 'Valid while'], groupsOf(relay).map((group, g) => html('tr', { class: g + 1 === active && 'chosen' },
      [groupName(relay, g + 1), ...columns.cells(relay, group), g + 1 < relay.ladder.length ? fallback : 'No'].map(text => html('td', {}, text)),
      !feeder.proven ? html('td', {}, 'not proven') : g < relay.ladder.length ? conditionsCell(relay.bounds ?? feeder.bounds, relay.valid[g]) : html('td', {}, 'its mode\'s order has it there')))));
}
